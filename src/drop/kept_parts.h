#pragma once

#include <sodium.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "crypto/hash.h"

namespace lh::drop {

// The messages and files that have been stored from each copy of the form, so that sending it again
// stores none of them twice. Any thread may use it. It forgets the oldest past kMost, and all at a
// restart: a repeat is then stored, under the same tag.
class KeptParts {
 public:
  static constexpr std::size_t kMost = 16'384;

  // Stands for one part of one form. It says nothing to anybody who lacks the form's ticket.
  class Mark {
   public:
    Mark(std::string_view ticket, std::string_view name);
    void add(ByteSpan content);
    Digest finish();

   private:
    crypto_generichash_state state_{};
  };

  // Runs `store` unless it has already returned for that part. A twin that comes meanwhile waits.
  void once(const Digest& part, const std::function<void()>& store);

 private:
  struct Entry {
    std::mutex mutex;
    bool stored = false;
  };

  std::mutex mutex_;
  std::map<Digest, std::shared_ptr<Entry>> entries_;
  std::deque<Digest> order_;
};

}  // namespace lh::drop
