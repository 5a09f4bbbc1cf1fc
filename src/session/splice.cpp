#include "session/splice.h"

#include "base/backoff.h"
#include "base/polling.h"

namespace lh {
namespace {

// More than a reader sends in acknowledgements and keep-alives.
constexpr std::uint64_t kMostDropped = 64 << 10;
// For a side that has written more than that in vain, to take the next of the last bytes. It may be
// blocked in a write, and then only the reset will wake it.
constexpr Duration kWriterPatience = 10s;

}  // namespace

Splice::Splice(Scheduler& scheduler, Task wake, KeepsEnd keeps_end)
    : scheduler_(scheduler), wake_(std::move(wake)), keeps_end_(keeps_end), next_poll_(scheduler) {}

void Splice::attach(End end, StreamSide& side, Confirms confirms) {
  halves_.at(end).side = &side;
  halves_.at(end).confirms = confirms;
  side.on_news = wake_;
}

void Splice::moved(End from, std::size_t size) {
  Half& in = halves_.at(from);
  in.passed += size;
  in.sending.stop_waiting();
}

bool Splice::writes_in_vain(End from) const { return dropped(from) >= kMostDropped; }

void Splice::take_end(End from) { halves_.at(from).receiving.take_end(); }

void Splice::drain(End from) {
  Receiving& state = halves_.at(from).receiving;
  if (state.is<receiving::Ending, receiving::Draining>()) poll_soon();
  state.drain();
}

void Splice::take_reset(End end) {
  if (!is_broken(end)) poll_soon();
  halves_.at(end).sending.take_reset();
  if (end != keeps_end_) halves_.at(end).receiving.take_reset();
}

void Splice::take_cut(End from) {
  take_reset(from);
  halves_.at(from).receiving.take_reset();
  drain(from);
}

void Splice::notice_reset(End end) {
  const Half& half = halves_.at(end);
  const bool has_everything = half.sending.has_ended() && half.side->delivery() == Delivery::kDone;
  if (!has_everything || (half.receiving.has_more() && end != keeps_end_)) take_reset(end);
}

void Splice::tell_loss(End broken) {
  const End rest = other(broken);
  look(rest);
  const Confirmed& last = confirmed(rest);
  if (!last.is_pending(passed(rest))) tell(rest, {last.read, last.unseen, true});
}

void Splice::look(End from) {
  const Half& in = halves_.at(from);
  StreamSide& reader = *halves_.at(other(from)).side;
  if (reader.passes_on()) return tell(from, reader.confirmed());
  // Only a reset can settle a doubt.
  const ReadState known = in.confirmed.up_to(in.passed);
  if (known != ReadState::kPending && (known != ReadState::kUnseen || !is_broken(other(from))))
    return;
  Confirmed confirmed = in.confirmed;
  const bool is_watched = halves_.at(other(from)).confirms == Confirms::kReading;
  confirmed.note(is_watched ? reader.reading() : unseen_reading(reader.delivery()), in.passed);
  tell(from, confirmed);
}

void Splice::tell(End from, const Confirmed& confirmed) {
  Half& in = halves_.at(from);
  if (std::exchange(in.confirmed, confirmed) == confirmed) return;
  // Word of a loss brings a reset, which would discard the receipt that the visitor waits for. Our
  // own reset follows that receipt, and says as much.
  const End to = other(from);
  const bool waits = to == keeps_end_ && !halves_.at(to).side->passes_on() && awaits_receipt(to);
  in.side->take_receipt({confirmed.read, confirmed.unseen, confirmed.lost && !waits});
}

Splice::Outcome Splice::settle() {
  for (const End from : {kNear, kFar}) {
    pass_question(from);
    pass_end(from);
  }
  if (finish()) return Outcome::kClean;
  for (const End end : {kNear, kFar}) {
    if (is_broken(end) && reset_is_due(end)) return Outcome::kReset;
  }
  // The kernel has no event for an acknowledgement or a read, so it is asked, ever more seldom.
  if (!next_poll_.running() && needs_polling()) {
    next_poll_.start(doubled(kFirstPoll, polls_++, kSlowestPoll), wake_);
  }
  return Outcome::kOpen;
}

void Splice::pass_question(End from) {
  Half& in = halves_.at(from);
  StreamSide& reader = *halves_.at(other(from)).side;
  const bool at_end = in.receiving.is<receiving::Ended>();
  const std::uint64_t reach = in.passed + (at_end ? 1 : 0);
  const std::uint64_t asked = at_end && in.side->wants_receipt() ? reach : in.side->question();
  if (asked > in.asked && asked <= reach) {
    in.asked = asked;
    reader.ask(asked);
    poll_soon();
  }
  if (reader.passes_on() || awaits_receipt(from)) look(from);
  if (!reader.passes_on() && in.confirmed.up_to(in.asked) == ReadState::kLost)
    take_reset(other(from));
}

// With a receipt owed, the end waits until the bytes before it have been read, since a socket that
// has ended both ways is out of sight. But a reader that has not ended its own direction may be
// waiting for this end before it reads.
void Splice::pass_end(End from) {
  Half& in = halves_.at(from);
  Half& out = halves_.at(other(from));
  if (!in.receiving.is<receiving::Ended>() || is_broken(other(from))) return;
  const bool owed = awaits_receipt(from) && !is_broken(from);
  if (owed && !out.side->passes_on() && in.confirmed.is_pending(in.passed)) {
    const Time now = scheduler_.now();
    out.sending.hold_end(now);
    if (!out.receiving.has_more() || out.sending.waited(now) < kLastBytesPatience) return;
  }
  out.side->shut_down_writing();
  out.sending.end();
  in.receiving.pass_end();
  ++in.passed;
  poll_soon();
  pass_question(from);
}

// True once each side has everything.
bool Splice::finish() {
  if (!halves_[kNear].sending.has_ended() || !halves_[kFar].sending.has_ended()) return false;
  bool over = true;
  for (const End from : {kNear, kFar}) {
    Half& in = halves_.at(from);
    const StreamSide& reader = *halves_.at(other(from)).side;
    const Delivery delivery = reader.delivery();
    if (delivery == Delivery::kLost) {
      take_reset(other(from));
      return false;
    }
    if (in.sending.is<sending::Ended>() && (delivery == Delivery::kDone || !reader.passes_on())) {
      in.sending.finish();
      in.side->finish();
    }
    over &= delivery == Delivery::kDone && !awaits_receipt(from);
  }
  return over;
}

bool Splice::reset_is_due(End broken) {
  const End rest = other(broken);
  Half& gone = halves_.at(broken);
  const Half& left = halves_.at(rest);
  const auto waited = [&] { return gone.sending.waited(scheduler_.now()); };
  const bool owes_bytes =
      !is_broken(rest) &&
      (!gone.receiving.is<receiving::Done, receiving::Cut>() || left.side->is_sending());
  if (owes_bytes ? writes_in_vain(rest) && waited() >= kWriterPatience
                 : gone.receipt_wait && waited() >= *gone.receipt_wait) {
    return true;
  }
  // An exit status may depend on it.
  const bool awaited = !gone.side->passes_on() && awaits_receipt(broken);
  // With both reset, the visitor's side decides: its receipt may be among the other's last bytes.
  if (is_broken(rest)) return rest != keeps_end_ && (!awaited || !left.receiving.has_more());
  if (gone.receiving.has_more()) return false;
  if (!gone.side->passes_on()) {
    // The other side is told what this one had read.
    look(rest);
    const ReadState last = left.confirmed.up_to(left.passed);
    if (last == ReadState::kPending) return !owes_bytes && waited() >= kLastBytesPatience;
    if (last == ReadState::kRead) tell_loss(broken);
  }
  return !owes_bytes && !awaited && left.side->delivery() != Delivery::kPending;
}

bool Splice::needs_polling() const {
  const bool ended = halves_[kNear].sending.has_ended() && halves_[kFar].sending.has_ended();
  return ended || std::ranges::any_of(std::array{kNear, kFar}, [this](End end) {
           return is_broken(end) ||
                  (awaits_receipt(end) && !halves_.at(other(end)).side->passes_on());
         });
}

void Splice::expect_reading() {
  if (next_poll_.running() && polls_ > 1) poll_soon();
}

// A poll that is due is brought forward, and never dropped: no `settle` may follow this event.
void Splice::poll_soon() {
  polls_ = next_poll_.running() ? 1 : 0;
  if (next_poll_.running()) next_poll_.start(kFirstPoll, wake_);
}

}  // namespace lh
