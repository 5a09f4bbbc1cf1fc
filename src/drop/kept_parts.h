#pragma once

#include <sodium.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/files.h"
#include "crypto/hash.h"

namespace lh::drop {

// The messages and files that have been stored from each copy of the form, so that sending it again
// stores none of them twice. Any thread may use it. It forgets the oldest past kMost, and all at a
// restart.
class KeptParts {
 public:
  using Clock = std::chrono::steady_clock;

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

  // Runs `store`, unless the file that it last gave for that part is still there as it was. A twin
  // that comes meanwhile waits.
  void once(const Digest& part, const std::function<Path()>& store,
            Clock::time_point began = Clock::time_point::max());
  // That part is not stored for any try that `began` before now.
  void forbid(const Digest& part);

 private:
  struct Entry {
    std::mutex mutex;
    Path file;
    std::filesystem::file_time_type written;
    Clock::time_point forbidden = Clock::time_point::min();
  };

  std::shared_ptr<Entry> entry_of(const Digest& part);

  std::mutex mutex_;
  std::map<Digest, std::shared_ptr<Entry>> entries_;
  std::deque<Digest> order_;
};

}  // namespace lh::drop
