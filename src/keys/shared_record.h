#pragma once

#include <functional>

#include "keys/revocations.h"

namespace lh {

// By InstanceId::host.
using Hosts = std::vector<std::uint32_t>;

// What a service's other hosts may learn from one host's record of clients, and add to it. Through
// this they can revoke a client, and can let none in.
class SharedRecord {
 public:
  virtual ~SharedRecord() = default;

  // It rises with any change.
  virtual std::uint64_t version() const = 0;
  virtual Readers admitted() const = 0;
  // If not, it admits a client whatever has been revoked.
  virtual bool has_list() const = 0;
  virtual const Revocations& revocations() const = 0;
  virtual void merge(const Revocations::List& revocations) = 0;
  // From a descriptor that lists only this host's earlier runs, and so is older than any `allow` of
  // this one. A service that stores nothing has no other record of them.
  virtual void merge_earlier(Revocations::List revocations) = 0;

  // This host, and all that it has ever met or heard of.
  virtual const Hosts& hosts() const = 0;
  virtual void note_host(std::uint32_t host) = 0;
  // On another host's word, which brings back none that the operator has given up here.
  virtual void note_hearsay(std::uint32_t host) = 0;
  virtual void forget_host(std::uint32_t host) = 0;
  virtual void set_given_up(const InstanceId& run, bool given_up) = 0;
  virtual bool is_given_up(const InstanceId& run) const = 0;
  // Clients that have left this host's lists with no `revoke`. They may be forgotten if no other
  // host could admit them.
  virtual bool has_missing() const = 0;
  virtual void forget_missing() = 0;

  // Whether this version would outlast the process, as far as its service stores anything.
  std::function<bool()> is_stored = [] { return true; };
};

}  // namespace lh
