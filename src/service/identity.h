#pragma once

#include "service/config.h"

namespace lh {

// What lets a host speak for one address.
class Identity {
 public:
  // From the configuration, or from STATE/keys/NAME.key. Nothing if the key has yet to be made.
  // Throws UsageError if it does not match the address that the configuration expects.
  static std::optional<Identity> find(const Path& state, const ServiceConfig& config);
  static Identity create(const Path& state, const ServiceConfig& config);

  const ServiceKey& key() const { return key_.public_key(); }
  // Nothing if the host cannot sign for that period.
  std::optional<Delegation> delegation(Period period, std::chrono::seconds period_length) const {
    return delegate(key_, period, period_length);
  }

 private:
  explicit Identity(const Secret& seed) : key_(seed) {}

  IdentityKey key_;
};

}  // namespace lh
