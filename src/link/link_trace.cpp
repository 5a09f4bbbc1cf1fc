// Tells a simulation's Tracer what each cell is for.
#include "link/link.h"
#include "link/links.h"
#include "wire/link.h"

namespace lh {
namespace {

// A circuit's cause is its origin's to give.
Cause cause_of(Topic topic) {
  switch (topic) {
    case Topic::kRoster:
      return Cause::kRoster;
    case Topic::kCheckIn:
      return Cause::kCheckIn;
    case Topic::kAgreement:
      return Cause::kAgreement;
    case Topic::kCatchUp:
      return Cause::kCatchUp;
    case Topic::kPressure:
      return Cause::kPing;
    default:
      return Cause::kUnknown;
  }
}

}  // namespace

Tracer* Link::tracer() const { return links_.loop_.tracer(); }

void Link::label_cell(Channel& channel) const {
  if (channel.opens_.value_or(Topic::kCircuit) != Topic::kCircuit) {
    channel.set_cause(cause_of(*channel.opens_));
  }
  const Tracer::Label current = tracer()->current;
  if (!channel.has_cause_ && current != Tracer::Label::kNone) channel.label_ = current;
  channel.queue_.back().label = channel.label_;
}

void Link::label_notices(Notice first) {
  const bool ends = first.cells == wire::kChannelEnded || first.cells == wire::kChannelRefused;
  const lh::Cause of_channel = ends ? lh::Cause::kClose : lh::Cause::kCredit;
  const Channel* channel = find(first.channel);
  notices_label_ = tracer()->label(first.channel == 0 ? lh::Cause::kPing : of_channel,
                                   channel != nullptr ? channel->label_ : tracer()->current);
}

bool Link::receive_traced(MutableBytes cell) {
  Tracer& trace = *tracer();
  const auto id = load<std::uint32_t>(cell);
  trace.current = trace.receiving(stream_->socket());
  const bool fine = receive(cell);
  const Tracer::Label label = std::exchange(trace.current, Tracer::Label::kNone);
  if (Channel* channel = find(id); channel != nullptr && !channel->has_cause_) {
    channel->label_ = label;
  }
  return fine;
}

}  // namespace lh
