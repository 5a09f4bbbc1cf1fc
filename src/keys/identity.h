#pragma once

#include <memory>
#include <set>

#include "keys/config.h"
#include "keys/signing_keys.h"

namespace lh {

inline constexpr std::string_view kServiceKeyKind = "service";

// STATE/keys/NAME.key, or with another ending: ".signing", ".ledger" or ".clients".
Path service_file(const Path& state, const std::string& name, std::string_view ending = ".key");

// An identity key's seed. Throws UsageError if the file is missing.
Secret require_service_key(const Path& file);

// Before keys are made for these. Names are read in small letters, so a key saved under the name as
// it was typed would be passed over. Throws UsageError.
void refuse_other_spellings(const Path& state, const std::set<std::string>& names);

// Throws UsageError if that would take a running service back to earlier keys.
void check_generation(const std::string& name, std::uint32_t in_use, std::uint32_t on_disk);

// What lets a host speak for one address: its identity key, or signing keys for a limited time.
class Identity {
 public:
  // From the configuration, or else from the state folder. Nothing if the key has yet to be made.
  // Throws UsageError if the keys do not fit the configuration or the network, or if they are lost
  // or are not those of the address that was noted.
  static std::optional<Identity> find(const Path& state, const ServiceConfig& config,
                                      std::chrono::seconds period_length);
  // Makes the key if it is missing, unless it is lost. Throws UsageError or Error.
  static Identity create(const Path& state, const ServiceConfig& config);
  // Notes the address outside `keys/`, so that a key which is lost is not silently replaced.
  void note_address(const Path& state, const std::string& name) const;
  // Empties the note if it names `service`, so that erasing the key leaves no trace of the address.
  // The empty note still shows that the name has had one.
  static void forget_address(const Path& state, const std::string& name, const ServiceKey& service);
  // Does so for each service that has no key.
  static void forget_keyless_addresses(const Path& state);

  const ServiceKey& key() const { return key_ ? key_->public_key() : signing_->service; }
  // Nothing if the host cannot sign for that period.
  std::optional<Delegation> delegation(Period period, std::chrono::seconds period_length) const {
    return key_ ? delegate(*key_, period, period_length, terms_.generation)
                : signing_->find(period);
  }
  // Whether the owner has certified that key in place of this host's.
  bool is_superseded_by(const PublicKey<DescriptorRole>& signer, Period period,
                        std::chrono::seconds period_length) const;
  const KeyTerms& terms() const { return terms_; }
  bool can_sign_at(WallTime time) const {
    return key_ || (signing_->start() <= time && time < signing_->end());
  }
  // Nothing if the host has only signing keys.
  const std::optional<IdentityKey>& secret() const { return key_; }
  // Null if the host has the identity key.
  const SigningKeys* signing_keys() const { return signing_.get(); }

 private:
  explicit Identity(const Secret& seed) : key_(seed) {}
  explicit Identity(SigningKeys keys)
      : terms_(keys.terms), signing_(std::make_shared<const SigningKeys>(std::move(keys))) {}
  static std::optional<Identity> load(const Path& state, const std::string& name,
                                      std::chrono::seconds period_length);

  KeyTerms terms_;
  // Exactly one is set.
  std::optional<IdentityKey> key_;
  std::shared_ptr<const SigningKeys> signing_;
};

}  // namespace lh
