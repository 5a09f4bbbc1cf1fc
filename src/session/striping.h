#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/rate.h"
#include "session/budget.h"

namespace lh::session {

// While a session has two circuits, neither end sends this many records past an unacknowledged one.
inline constexpr std::uint32_t kMostReordered = 4096;
// A record that is this much later than the round trip stands in a queue.
inline constexpr Duration kLongQueue = 300ms;

// What has been sent on one of a session's two circuits, and is not known to have arrived by it.
// Records are used in order, so one that stands in a slow circuit's queue holds up the quick
// circuit's too.
class Stripe {
 public:
  explicit Stripe(Duration round_trip) : delay_(round_trip) {}
  // For the circuit that was found slow. Of the `count` records that it has been given, those from
  // `first` to before `next` are unacknowledged.
  Stripe(Duration round_trip, std::uint32_t count, std::uint32_t first, std::uint32_t next,
         Time now);

  std::size_t in_flight() const { return flight_.size(); }
  // Whether it should repeat what is late on the other. A short queue does not show that: two
  // circuits behind one full link deliver at the same rate, and a repeat only takes a new record's
  // place.
  bool outruns(const Stripe& other, Time now) const;
  // How long a record that is sent now is likely to wait for its acknowledgement.
  Duration delay(Time now) const;

  void sent(std::uint32_t number, Time now);
  // `count` records in all have arrived by this circuit. False if that many were never sent.
  [[nodiscard]] bool arrived(std::uint32_t count, Time now);

  // A record that was sent by that time, for the other circuit to repeat. Each is given once. The
  // newest comes first, since this circuit is about to deliver the oldest.
  std::optional<std::uint32_t> take_late(Time sent_by);

 private:
  struct Sent {
    std::uint32_t number;
    Time at;
  };

  std::deque<Sent> flight_;
  // How many records it has been given, and how many of the last are not yet late.
  std::uint32_t count_ = 0;
  std::size_t timely_ = 0;
  // Those of the others that have not been taken, oldest first.
  std::deque<Sent> late_;
  // Of the last record to be acknowledged.
  Duration delay_;
  // In records. The second does not fade while the circuit has nothing to carry.
  Rate rate_{500ms};
  double last_rate_ = 0;
};

// Records that have overtaken an earlier one on the other circuit.
class ReorderBuffer {
 public:
  // `evicted` runs inside a call on any user of the budget, when the records have been dropped.
  ReorderBuffer(SessionBudget& budget, Task evicted);

  void add(std::uint32_t number, ByteSpan frames);
  std::optional<Bytes> take(std::uint32_t number);
  void clear();

 private:
  std::map<std::uint32_t, Bytes> records_;
  SessionBudget::Share share_;
};

}  // namespace lh::session
