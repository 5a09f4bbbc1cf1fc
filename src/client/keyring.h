#pragma once

#include "base/disk.h"
#include "client/client_key.h"
#include "runtime/loop.h"

namespace lh {

// A running client's keys: those in its folder, and those that it holds only in memory.
//
// A stored key is read for each visit, since other processes may change the folder. That has a
// thread of its own, so that neither a stream nor a visit waits behind the disk. While the disk
// hangs or fails, a visit gets the key that was read last, or at the start.
class Keyring {
 public:
  using Found = std::function<void(const std::optional<DhKey>&)>;
  using Added = std::function<void(const std::optional<std::string>& failure, const DhPublic&)>;
  struct Erasure {
    bool had_one = false;
    bool stored_left = false;
  };
  using Forgotten = std::function<void(const std::optional<std::string>& failure, Erasure)>;

  Keyring(Loop& loop, const Path& state);

  // `found` may run at once.
  void find(const ServiceKey& service, const Found& found);
  // As `store_client_key`, but a key that is held in memory stays there, and is the one given.
  void store(const ServiceKey& service, const std::optional<Secret>& wanted, const Added& done);
  // The same without the disk. The key comes before a stored one. Both throw Error if another
  // than `wanted` is held.
  DhPublic hold(const ServiceKey& service, const std::optional<Secret>& wanted);
  bool holds(const ServiceKey& service) const { return held_.contains(service); }
  // Only the key in use: one that is held, or else the stored one.
  void forget(const ServiceKey& service, const Forgotten& done);

  // Rises whenever one of those may have changed that service's key. A session that was opened
  // before speaks for the old one.
  std::uint64_t changes(const ServiceKey& service) const;

 private:
  Loop& loop_;
  const Path state_;
  RememberedKeys stored_;
  std::map<ServiceKey, DhKey> held_;
  std::map<ServiceKey, std::uint64_t> changes_;
  // Reads that were given up on, and have not ended.
  std::size_t overdue_ = 0;
  Workers thread_;
  Lifetime lifetime_;
};

}  // namespace lh
