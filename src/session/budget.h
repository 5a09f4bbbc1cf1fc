#pragma once

#include <cstddef>
#include <cstdint>
#include <list>

#include "base/callback.h"

namespace lh {

// What any stream may have unread, and any session unacknowledged, without asking.
inline constexpr std::size_t kBaseWindow = (1024 + 64) << 10;
// What a sender leaves unused of a stream's credit, once its receiver is short of memory.
inline constexpr std::size_t kHeldBack = kBaseWindow - (128 << 10);
inline constexpr std::size_t kMostWindow = 24 << 20;

// The memory for buffered stream data, shared by the sessions of one thread, which it must outlive.
// Windows are not set aside, since nearly all stay empty. They grow only while half the budget is
// free, and shrink when it is not. If too many fill even so, the part that holds most loses its
// oldest data, so that one service or session cannot push out another's.
class SessionBudget {
 public:
  explicit SessionBudget(std::size_t limit = std::size_t{512} << 20) : limit_(limit) {}
  // One service's or one session's part of that.
  explicit SessionBudget(SessionBudget* parent);
  SessionBudget(const SessionBudget&) = delete;
  SessionBudget& operator=(const SessionBudget&) = delete;
  ~SessionBudget();

  std::size_t held() const { return held_; }
  // Of the whole.
  bool is_short() const { return whole_.held_ > limit_ / 2; }
  // As near to `wanted` as one buffer may have now, and at least kBaseWindow.
  std::size_t window(std::size_t wanted) const;

  // The most that one sender may have unacknowledged. A sender can always wait, so when memory is
  // short they share a small part of it, and leave the rest for what cannot be refused.
  std::size_t room_for_sender() const;

  // Brings the whole back within its limit. Call it soon after any `hold`, and only from the loop:
  // no buffer may be in use further up the stack.
  void evict_excess();

  // One buffer's part.
  class Share {
   public:
    enum class Use : std::uint8_t { kReceiving, kSending };

    // `evict` runs inside `evict_excess`. It must free the buffer, and destroy no share.
    Share(SessionBudget& budget, Task evict, Use use = Use::kReceiving)
        : budget_(budget), evict_(std::move(evict)), use_(use) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { release(held_); }

    // It only counts, and so may pass the limit.
    void hold(std::size_t bytes);
    void release(std::size_t bytes);
    std::size_t held() const { return held_; }
    SessionBudget& budget() const { return budget_; }

   private:
    friend class SessionBudget;

    SessionBudget& budget_;
    Task evict_;
    const Use use_;
    std::size_t held_ = 0;
    // What is left of the bytes that it held when it last went to the back of the list.
    std::size_t old_ = 0;
    std::list<Share*>::iterator place_;
  };

 private:
  Share& victim();

  SessionBudget* const parent_ = nullptr;
  SessionBudget& whole_ = *this;
  std::list<SessionBudget*> parts_;
  std::list<SessionBudget*>::iterator place_;
  std::size_t limit_;
  // With its parts.
  std::size_t held_ = 0;
  // Of the whole: the senders that hold anything.
  std::size_t senders_ = 0;
  // Those that hold anything. The front has gone longest without turning over, which a trickle
  // of reads or acknowledgements does not hide.
  std::list<Share*> holders_;
};

}  // namespace lh
