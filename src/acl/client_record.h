#pragma once

#include "crypto/key_generation.h"
#include "crypto/signing.h"
#include "keys/shared_record.h"

namespace lh {

using ClientKeys = std::vector<DhPublic>;

struct NamedClient {
  // One that has no other goes by its key, as `client key` prints it.
  std::string name;
  DhPublic key;
  LH_FIELDS(name, key)
  bool operator==(const NamedClient&) const = default;
};
using NamedClients = std::vector<NamedClient>;
NamedClients named_by_key(const ClientKeys& keys);

// All that a host has decided or heard about one service's clients, as it is stored and as it is
// handed to the host's next process.
struct ClientDecisions {
  // The `clients` setting and the list of names, as they were last applied, if that is known.
  std::optional<ClientKeys> setting;
  std::optional<NamedClients> named;
  // Those of them that have been revoked since. Only `allow` on this host lets them in again.
  ClientKeys struck;
  // Those that have left both with no `revoke`, so that other hosts may still admit them.
  NamedClients missing;
  // Each `revoke` that has not succeeded yet, and so can be repeated.
  NamedClients unfinished;
  Revocations::List revocations;
  // Of those: the ones that this host made, the ones that an `allow` here has lifted, and the ones
  // that came from others under earlier signing keys, and so may be a thief's.
  Revocations::List own;
  Revocations::List lifted;
  Revocations::List doubted;
  std::optional<KeyGeneration> generation;
  // This host, and all that it has ever heard of. Under another address they have other numbers.
  Digest service;
  Hosts hosts;
  // The runs that the operator has given up, which a descriptor may still list. Oldest first. Each
  // host that was given up has one, whose `start` is 0 if no run of it was known.
  std::vector<InstanceId> given_up;
  LH_FIELDS(setting, named, struck, missing, unfinished, revocations, own, lifted, doubted,
            generation, service, hosts, given_up)
};

// What a backup or a new host needs of those.
struct StoredHosts {
  static constexpr std::string_view kFormat = "hosts 1";

  Digest service;
  Hosts hosts;
  Revocations::List lifted;
  // So that a line which is deleted before the first start is missed.
  std::optional<ClientKeys> named;
  LH_FIELDS(service, hosts, lifted, named)
};

// Decides whom one host admits to one service: each key of its lists, unless that has a revocation
// which no `allow` on this host has lifted. Only `revoke` makes a revocation, and nothing else
// travels. It has no disk or network: AclStore gives it the operator's words and stores it, and
// Membership gives it the other hosts' revocations.
class ClientRecord final : public SharedRecord {
 public:
  enum class Mode : std::uint8_t { kOpen, kAnyKey, kListed };

  // From ServiceConfig::clients.
  void set_mode(const Readers& clients);
  // `copied` is from NAME.revoked, which a backup or another host may have supplied.
  void restore(ClientDecisions stored, const Revocations::List& copied);
  // An earlier run shut the client out, and may have lost the revocation. `revoke` can be repeated.
  void restore_refusal(const NamedClient& client);
  void set_service(const ServiceKey& service);
  void restore(const StoredHosts& copied);
  // A thief may have had the earlier keys, and forged stamps with them.
  void set_generation(const KeyGeneration& generation, WallTime now);
  // At a start NAME.revoked has the last word on the doubted, so a copy from before the theft ends
  // them, unless another host brings them back.
  void drop_doubted_except(const Revocations::List& copied);
  void follow(const ClientKeys& setting, const NamedClients& named);
  // The same, but only for a list that has never been applied.
  void follow_unknown(const ClientKeys& setting, const NamedClients& named);
  // From now on it admits none but these, which the process that has replaced it admits.
  void narrow(const ClientKeys& keys);

  // It lifts the revocations that it has, and no others.
  void allow(const DhPublic& key);
  // It is unfinished until `finish`.
  void revoke(const NamedClient& client, WallTime now, Random& random);
  void finish(const std::string& name);

  std::uint64_t version() const override { return version_; }
  Readers admitted() const override;
  bool has_list() const override { return mode_ == Mode::kListed; }
  const Revocations& revocations() const override { return revocations_; }
  void merge(const Revocations::List& revocations) override;
  void merge_earlier(Revocations::List revocations) override;
  const Hosts& hosts() const override { return kept_.hosts; }
  void note_host(std::uint32_t host) override;
  void note_hearsay(std::uint32_t host) override;
  void forget_host(std::uint32_t host) override;
  void set_given_up(const InstanceId& run, bool given_up) override;
  bool is_given_up(const InstanceId& run) const override;
  bool has_missing() const override { return !kept_.missing.empty(); }
  void forget_missing() override { version_ += std::exchange(kept_.missing, {}).size(); }

  Mode mode() const { return mode_; }
  bool is_revoked(const DhPublic& key) const;
  const std::optional<ClientKeys>& setting() const { return kept_.setting; }
  const ClientKeys& struck() const { return kept_.struck; }
  const NamedClients& missing() const { return kept_.missing; }
  // Of a client that is on no list, and is missing or has an unfinished `revoke`.
  std::optional<DhPublic> former_key(const std::string& name) const;
  ClientDecisions decisions() const;

 private:
  ClientKeys listed() const;
  void strike();

  Mode mode_ = Mode::kOpen;
  // But for the three lists that follow.
  ClientDecisions kept_;
  Revocations revocations_;
  Revocations own_;
  Revocations lifted_;
  ClientKeys allowed_in_this_run_;
  std::optional<ClientKeys> successors_keys_;
  std::uint64_t version_ = 0;
};

}  // namespace lh
