#pragma once

#include <deque>

#include "directory/seat_context.h"

namespace lh {

// Takes a descriptor to the seats that its service could not get to hold it. A service is
// anonymous, so its word alone must not mark a seat behind. But if a seat fails its peers too, they
// have cause.
class Forwarding {
 public:
  struct Outcome {
    // Those that vouched for it, and those that would not or did not answer.
    wire::SeatSet reached = 0;
    wire::SeatSet missed = 0;
    // A valid descriptor that one holds instead, and that the service must outbid.
    std::optional<wire::Shown> rival;
  };

  // `offer` is valid, and its `forward_to` names other seats of `seating`.
  Forwarding(const SeatContext& context, Seating seating, wire::PutDescriptor offer);

  // Once, within 2 s.
  Callback<const Outcome&> on_done;

 private:
  void send(std::size_t index);
  void take(std::size_t index, const std::optional<Bytes>& bytes);
  bool is_rival(const wire::Shown& shown) const;
  void finish();

  const SeatContext& context_;
  const Seating seating_;
  wire::PutDescriptor offer_;
  const Digest digest_;
  wire::SeatSet waiting_ = 0;
  Outcome outcome_;
  std::deque<Timer> retries_;
  Timer deadline_;
  Lifetime lifetime_;
};

}  // namespace lh
