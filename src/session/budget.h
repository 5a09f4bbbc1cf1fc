#pragma once

#include <cstddef>
#include <list>

#include "base/callback.h"

namespace lh {

// What any stream may have unread, and any session unacknowledged, without asking.
inline constexpr std::size_t kBaseWindow = (1024 + 64) << 10;
inline constexpr std::size_t kMostWindow = 24 << 20;

// The memory for buffered stream data, shared by the sessions of one thread, which it must outlive.
// A quarter of it is lent to windows that grow past kBaseWindow. Base windows are not set aside,
// since nearly all stay empty: if too many fill, the buffers that have been stuck longest go.
class SessionBudget {
 public:
  explicit SessionBudget(std::size_t limit = std::size_t{512} << 20) : limit_(limit) {}
  SessionBudget(const SessionBudget&) = delete;
  SessionBudget& operator=(const SessionBudget&) = delete;

  std::size_t held() const { return held_; }
  std::size_t lent() const { return lent_; }

  // One buffer's part.
  class Share {
   public:
    // `evict` must free the buffer, and do nothing else until later: it runs inside any `hold`.
    Share(SessionBudget& budget, Task evict) : budget_(budget), evict_(std::move(evict)) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    // Call it after adding to the buffer, which may be the one evicted.
    void hold(std::size_t bytes);
    void release(std::size_t bytes);
    std::size_t held() const { return held_; }

    // Moves the window as near to `wanted` as is fair, but not below `promised`.
    void resize(std::size_t wanted, std::size_t promised = 0);
    std::size_t window() const { return kBaseWindow + borrowed_; }

   private:
    SessionBudget& budget_;
    Task evict_;
    std::size_t held_ = 0;
    std::size_t borrowed_ = 0;
    std::list<Share*>::iterator place_;
  };

 private:
  std::size_t limit_;
  std::size_t held_ = 0;
  std::size_t lent_ = 0;
  // Those that hold anything. The front has gone longest without releasing.
  std::list<Share*> holders_;
};

}  // namespace lh
