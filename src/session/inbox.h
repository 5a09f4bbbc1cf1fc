#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "session/budget.h"

namespace lh::session {

// What a stream has received and its application has not read, and the window that bounds it. The
// window is four times what the application read in the last round trip, so only a reader that
// keeps up earns a large one, and one that slows down loses it by degrees. It holds memory only
// while it holds data.
class Inbox {
 public:
  // `evicted` runs once the budget has dropped the data.
  Inbox(SessionBudget& budget, Task evicted);

  // False if it overruns the window.
  [[nodiscard]] bool add(ByteSpan data);
  // Local bytes, which go first and earn no credit.
  void add_in_front(ByteSpan data);

  bool empty() const { return chunks_.empty(); }
  ByteSpan front() const { return ByteSpan(chunks_.front()).subspan(taken_); }
  // Returns how many of them came from the far side.
  std::size_t consume(std::size_t size);
  // Returns how many it held.
  std::size_t clear();

  // True once, when the far side is to be asked to leave kHeldBack of its credit unused.
  bool starts_holding_back();
  // The credit to give now, if it is enough to be worth a frame.
  // A legacy line's window shrinks `at_once`.
  std::uint32_t grant(Time now, Duration round_trip, bool at_once);

 private:
  std::list<Bytes> chunks_;
  // Of the front chunk.
  std::size_t taken_ = 0;
  std::size_t local_ = 0;
  // What the far side may still send.
  std::size_t credit_ = kBaseWindow;
  std::size_t read_since_grant_ = 0;
  std::size_t read_this_round_ = 0;
  std::size_t read_last_round_ = 0;
  Time round_began_;
  bool held_back_ = false;
  SessionBudget::Share share_;
};

}  // namespace lh::session
