#pragma once

#include <map>

#include "client/client_key.h"
#include "runtime/loop.h"

namespace lh {

// Reads a client's key for each visit, since keys are made and removed while it runs. It has a
// thread of its own, so that neither a stream nor a visit waits behind the disk. While the disk
// hangs or fails, it gives the key that it read last, or at the start.
class KeyReader {
 public:
  using Found = std::function<void(const std::optional<DhKey>&)>;

  KeyReader(Loop& loop, Path state);

  // `found` may run at once.
  void find(const ServiceKey& service, const Found& found);

 private:
  void note(const ServiceKey& service, const KeyReading& reading);
  std::optional<DhKey> last_read(const ServiceKey& service) const;

  Loop& loop_;
  const Path state_;
  std::map<ServiceKey, DhKey> keys_;
  // Reads that were given up on, and have not ended.
  std::size_t overdue_ = 0;
  Workers thread_;
  Lifetime lifetime_;
};

}  // namespace lh
