#include "session/line.h"

#include "wire/codec.h"

namespace lh::session {
namespace {

using Kind = wire::SessionHeader::Kind;

// An acknowledgement wakes every relay on the path.
constexpr std::uint32_t kRecordsForEachAck = 512;
// An application's next write or its end often comes within a moment, and would take another cell
// on every link. So a record with room waits this part of the round trip, but in a conversation.
constexpr int kWaitsInRoundTrip = 128;
constexpr std::size_t kMostOffered = 8;
// What a second circuit is given, to show what it can carry.
constexpr std::size_t kTrial = 64;
// Of two circuits, one may run this many windows ahead of a record that the other holds. If they
// share a full line, more would only take the place of that record.
constexpr std::size_t kWindowsAhead = 4;
// A burst may be what breaks the path, and it leaves before the far side has said what it already
// has. So if circuits follow each other this closely, each starts with a few records.
constexpr Duration kShortLived = 30s;
constexpr std::size_t kFirstFlight = 8;

// A path is slow if it keeps a record in a long queue, and meanwhile carries some others, but under
// about 5 Mbit/s. A slow application builds no queue, and a broken path carries nothing.
constexpr std::uint32_t kSomeRecords = 32;
constexpr double kSlowRecordsPerSecond = 700;

// Each acknowledgement takes a cell, so those of a hundred slow transfers fill a home's uplink.
// While that is full they wait. The sender's window comes to allow for that.
constexpr std::uint32_t kRecordsForHeldAck = 24;
constexpr Duration kLongestAckHold = 4s;
// Afterwards they wait too, or they would keep the modem's queue full, which slows TCP the other
// way. That wait is well within a client's patience.
constexpr Duration kSparingLasts = 20s;
constexpr Duration kSparingAckHold = 300ms;
constexpr Duration kHeldAckPoll = 100ms;
// Less than the gap between pings.
constexpr Duration kPauseInTransfer = 1500ms;

// Only in a transfer. A request or a ping would be taken for lost.
bool ack_can_wait(Leg& leg, Time now) {
  const bool full = leg.carrier->should_yield();
  if (full) leg.sparing_until = now + kSparingLasts;
  if (now >= leg.sparing_until) return false;
  const Duration longest = full ? kLongestAckHold : kSparingAckHold;
  return leg.received > kFirstFlight && leg.unanswered_since < leg.answered_at + kPauseInTransfer &&
         leg.unanswered < kRecordsForHeldAck && now < leg.unanswered_since + longest;
}

// For counts that wrap.
bool before(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::int32_t>(first - second) < 0;
}

}  // namespace

Line::Line(Scheduler& scheduler, SessionBudget& budget, Owner& owner, Duration round_trip)
    : scheduler_(scheduler),
      budget_(budget),
      owner_(owner),
      outbox_(budget, [&owner] { owner.wake(); }),
      delay_(scheduler),
      late_(scheduler),
      round_trip_(round_trip) {}

std::unique_ptr<Leg> Line::make_leg(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  auto owned = std::make_unique<Leg>(Leg{std::move(carrier), std::move(ciphers)});
  Leg* leg = owned.get();
  leg->carrier->on_payload = [this, leg](MutableBytes payload) { receive(*leg, payload); };
  leg->carrier->on_writable = [this] { owner_.wake(); };
  leg->carrier->on_closed = [this, leg] { drop(*leg); };
  return owned;
}

void Line::start(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (over() || epoch_ != 0 || connected()) return;
  legs_.use_only(make_leg(std::move(carrier), std::move(ciphers)));
  start_window(*legs_.first(), SendWindow(guess_));
}

void Line::start_window(Leg& leg, SendWindow window) const {
  leg.window = std::move(window);
  leg.window.set_gentle(gentle_);
}

void Line::move_to(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (over()) return;
  ++epoch_;
  if (ahead_ && !legacy_) ahead_->clear();
  use(make_leg(std::move(carrier), std::move(ciphers)));
  // The host moves on the first payload, and its answer proves the circuit.
  send(wire::frame::Ping{});
}

void Line::add(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (over() || !can_pair()) return;
  offer(std::move(carrier), std::move(ciphers));
  propose(*offered_.back());
}

void Line::offer(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (over()) return;
  if (offered_.size() == kMostOffered) offered_.erase(offered_.begin());
  offered_.push_back(make_leg(std::move(carrier), std::move(ciphers)));
}

void Line::count_as_sent() {
  if (outbox_.next(true) != nullptr) outbox_.mark_sent();
  outbox_.rewind();
}

bool Line::take_early() {
  if (over() || received_ != 0 || epoch_ != 0) return false;
  received_ = 1;
  heard_ = owed_repeat_ = true;
  owner_.wake();
  return true;
}

void Line::use(std::unique_ptr<Leg> leg) {
  start_window(*leg, SendWindow(connected() ? legs_.first()->window.guess() : guess_));
  legs_.use_only(std::move(leg));
  send_again();
  round_trip_.forget();
  const Time now = scheduler_.now();
  const auto previous = std::exchange(last_move_, now);
  slow_start_ =
      previous && now - *previous < kShortLived ? std::optional(kFirstFlight) : std::nullopt;
}

void Line::send_again() {
  outbox_.rewind();
  timed_.reset();
  legs_.first()->window.forget_flight(legs_.first()->sent);
  if (legacy_) legacy_->forget_flight();
  due_ = true;
}

// Each end begins to stripe when it hears this on the new circuit, and so only once the other is
// ready for records out of order.
void Line::propose(Leg& leg) {
  if (!ahead_) {
    ahead_ = std::make_unique<ReorderBuffer>(budget_, [this] {
      over_ = true;
      owner_.wake();
    });
  }
  legs_.first()->was_paired = leg.was_paired = true;
  Outbox::Record nothing;
  emit(leg, Kind::kStripeAck, 0, nothing);
}

void Line::use_too(std::unique_ptr<Leg> leg) {
  propose(*leg);
  Leg& first = *legs_.first();
  first.carried = 0;
  start_window(*leg, SendWindow::second(kTrial));
  legs_.use_too(Stripe(round_trip_.least(), first.sent, outbox_.first_number(),
                       outbox_.next_number(), scheduler_.now()),
                {std::move(leg), Stripe(round_trip_.least())});
  if (!legacy_) return;
  for (Legs::Striped& each : *legs_.pair()) each.legacy.emplace(kLongQueue);
}

void Line::drop(const Leg& leg) {
  owner_.wake();
  if (!legs_.contains(leg)) {
    std::erase_if(offered_, [gone = &leg](const auto& other) { return other.get() == gone; });
    return;
  }
  guess_ = leg.window.guess();
  legs_.remove(leg);
  if (!connected()) return;
  send_again();
  // The last acknowledgement may have been lost with the other.
  legs_.first()->unanswered = 1;
}

// The first payload on a circuit that the client has since left may arrive late, hence the epoch.
bool Line::follow(const Leg& leg, const wire::SessionHeader& header) {
  const bool beside = header.kind == Kind::kStripeAck;
  if (beside ? header.epoch != epoch_ || !can_pair() : header.epoch <= epoch_) return false;
  epoch_ = header.epoch;
  const auto place = std::ranges::find(offered_, &leg, &std::unique_ptr<Leg>::get);
  beside ? use_too(std::move(*place)) : use(std::move(*place));
  offered_.erase(place);
  return true;
}

void Line::receive(Leg& leg, MutableBytes payload) {
  if (over()) return;
  if (leg.carrier->sift && std::exchange(leg.carrier->sift, nullptr)(payload)) return;
  if (payload.size() != kPayloadSize) return drop(leg);
  const MutableBytes plain = payload.first(kPayloadSize - kTagSize);
  if (!leg.ciphers.receive.open(payload, plain)) return drop(leg);

  wire::Reader reader(plain);
  wire::SessionHeader header;
  const bool parsed = reader.get(header);
  const std::uint32_t epoch = epoch_;
  if (!legs_.contains(leg) && !(parsed && follow(leg, header))) return drop(leg);
  heard_ = true;
  if (!parsed || !accept(leg, header, reader.rest())) over_ = true;
  // The client closed its old circuits before it sent that count.
  if (purges_ && epoch_ != epoch && !over())
    outbox_.purge(std::bind_front(&Owner::may_purge, &owner_));
  owner_.wake();
}

bool Line::acknowledge(std::uint32_t received) {
  // A later count has come by the other circuit.
  if (ahead_ && before(received, outbox_.first_number())) return true;
  const std::size_t held = outbox_.size();
  const std::size_t in_flight = outbox_.in_flight();
  if (!outbox_.acknowledge(received)) return false;
  const Time now = scheduler_.now();
  if (timed_ && before(timed_->number, received)) {
    round_trip_.add(now - timed_->sent);
    timed_.reset();
  }
  // The rest came by an earlier circuit.
  const std::size_t freed = std::min(held - outbox_.size(), in_flight);
  if (freed == 0) return true;
  moved_ += freed;
  if (slow_start_) *slow_start_ += freed;
  if (legacy_) legacy_->acknowledged(now, freed, round_trip_.least());
  Leg& leg = *legs_.first();
  if (legs_.pair() != nullptr) return true;
  crossed_ += freed;
  leg.window.acknowledged(now, leg.sent - outbox_.in_flight());
  return true;
}

bool Line::acknowledge_stripe(Leg& leg, std::uint32_t count) {
  Legs::Pair* pair = legs_.pair();
  if (pair == nullptr) return true;
  auto& [own, stripe, legacy] = pair->front().leg.get() == &leg ? pair->front() : pair->back();
  const Time now = scheduler_.now();
  const std::size_t in_flight = stripe.in_flight();
  if (!stripe.arrived(count, now)) return false;
  crossed_ += in_flight - stripe.in_flight();
  own->window.acknowledged(now, count);
  if (legacy) legacy->acknowledged(now, in_flight - stripe.in_flight(), round_trip_.least());
  return true;
}

bool Line::accept(Leg& leg, const wire::SessionHeader& header, ByteSpan frames) {
  if (header.kind == Kind::kGoodbye) {
    // Nothing reads `frames` after this, and no goodbye goes back.
    hang_up();
    return false;
  }
  if (header.epoch != epoch_ || !acknowledge(header.received)) return false;
  if (header.kind == Kind::kAck) return header.number == 0 && all_zero(frames);
  if (header.kind == Kind::kStripeAck)
    return all_zero(frames) && acknowledge_stripe(leg, header.number);

  ++leg.received, ++leg.carried;
  if (++leg.unanswered == 1) {
    leg.unanswered_since = scheduler_.now();
    send_within(kAckDelay);
  }
  if (leg.unanswered == kRecordsForEachAck) send_within(kBusyAckDelay);
  // A client that has moved does not yet know how far the host got.
  const bool repeat_owed = std::exchange(owed_repeat_, false) && header.number == 0;
  if (before(header.number, received_)) return epoch_ > 0 || repeat_owed || ahead_;
  if (ahead_ && header.number != received_ && header.number - received_ < kMostReordered) {
    ahead_->add(header.number, frames);
    return true;
  }
  if (header.number != received_) return false;
  return take_in_order(frames);
}

bool Line::take_in_order(ByteSpan frames) {
  for (std::optional<Bytes> next;; frames = *next) {
    ++received_, ++moved_;
    if (!owner_.take_record(frames)) return false;
    next = ahead_ ? ahead_->take(received_) : std::nullopt;
    if (!next) return true;
  }
}

void Line::send(const wire::Frame& frame, Duration delay) {
  outbox_.add(frame);
  send_within(delay);
  owner_.wake();
}

void Line::send_data(wire::StreamId stream, ByteSpan data) {
  if (data.empty()) return;
  outbox_.add_data(stream, data);
  const auto wait =
      std::chrono::floor<std::chrono::milliseconds>(round_trip_.least() / kWaitsInRoundTrip);
  send_within(gentle_ || legacy_ ? 0ms : wait);
}

void Line::send_within(Duration delay) {
  if (delay == Duration::zero()) due_ = true;
  if (due_) return;
  const Time deadline = scheduler_.now() + delay;
  if (delay_.deadline() <= deadline) return;
  delay_.start_at(deadline, [this] {
    due_ = true;
    owner_.wake();
  });
}

std::size_t Line::most_held() const {
  if (legs_.pair() == nullptr) return connected() ? legs_.first()->window.size() : kFirstFlight;
  const auto& [first, second] = *legs_.pair();
  const std::size_t with_room = outbox_.in_flight() + first.room() + second.room();
  if (second.leg->sent < kTrial) return with_room;
  const std::size_t windows = first.leg->window.size() + second.leg->window.size();
  return std::min(with_room, kWindowsAhead * windows);
}

std::size_t Line::room(Lane lane) const {
  const std::size_t memory = outbox_.room();
  if (legacy_) {
    const bool has_room = legs_.pair() != nullptr || outbox_.size() < legacy_->size();
    return memory > 0 && has_room ? std::max(memory, kLeastRead) : 0;
  }
  const std::size_t most = most_held();
  const std::size_t more = lane == Lane::kQuiet ? std::max(most / 4, kFirstFlight) : 0;
  // When memory is short, a share may be less than a record.
  return std::min(memory > 0 ? memory + wire::kRecordSize : 0, outbox_.data_that_fits(most + more));
}

void Line::set_gentle(bool gentle) {
  gentle_ = gentle;
  legs_.for_each([gentle](Leg& leg) { leg.window.set_gentle(gentle); });
}

bool Line::wants_data(Lane lane) {
  return connected() && !over() && room(lane) > 0 && outbox_.next(false) == nullptr &&
         leg_for_record() != nullptr;
}

Leg* Line::leg_for_record() {
  if (legs_.pair() == nullptr) return legs_.first()->carrier->writable() ? legs_.first() : nullptr;
  const auto& [first, second] = *legs_.pair();
  if (outbox_.in_flight() >= kMostReordered) return nullptr;
  // Only quiet streams' records come while neither has room.
  const auto rank = [now = scheduler_.now()](const Legs::Striped& it) {
    return std::tuple(it.room() == 0, !it.leg->carrier->writable(), it.stripe.delay(now));
  };
  const Legs::Striped& best = rank(second) < rank(first) ? second : first;
  return best.leg->carrier->writable() && (!legacy_ || best.room() > 0) ? best.leg.get() : nullptr;
}

void Line::transmit(bool more) {
  if (!connected() || over()) return;
  // An acknowledgement of a repeat may be for the copy that went by an earlier circuit.
  const bool repeats = outbox_.is_repeating();
  send_queued(more);
  if (repeats) legs_.for_each([](Leg& leg) { leg.window.forget_flight(leg.sent); });
  if (more) return;
  if (legacy_) legacy_->sent(scheduler_.now(), outbox_.in_flight());
  if (Legs::Pair* pair = legs_.pair()) repeat_late(*pair);
  legs_.for_each([this](Leg& leg) {
    const Stripe* stripe = legs_.stripe_of(leg);
    leg.window.sent(scheduler_.now(), leg.sent,
                    stripe != nullptr ? stripe->in_flight() : outbox_.in_flight());
  });
}

void Line::send_queued(bool more) {
  const bool everything = due_ && !more;
  while (Outbox::Record* record = outbox_.next(everything)) {
    Leg* leg = leg_for_record();
    if (leg == nullptr || (slow_start_ && outbox_.in_flight() >= *slow_start_)) break;
    if (!timed_) timed_ = Timed{outbox_.next_number(), scheduler_.now(), moved_};
    send_record(*leg, outbox_.next_number(), *record);
    outbox_.mark_sent();
  }
  if (!everything) return;
  bool answered = true;
  legs_.for_each([&](Leg& leg) { answered = send_ack(leg) && answered; });
  if (!answered) return;
  due_ = outbox_.next(true) != nullptr;
  delay_.stop();
}

// A circuit that has nothing new to carry repeats what is late on the other.
void Line::repeat_late(Legs::Pair& pair) {
  const Time now = scheduler_.now();
  for (const auto& [one, other] : {std::tie(pair[1], pair[0]), std::tie(pair[0], pair[1])}) {
    const Time sent_by = now - one.stripe.delay(now) - kLongQueue;
    while (one.stripe.outruns(other.stripe, now) && one.room() > 0 &&
           one.leg->carrier->writable()) {
      const auto number = other.stripe.take_late(sent_by);
      if (!number) break;
      if (Outbox::Record* record = outbox_.find(*number)) send_record(*one.leg, *number, *record);
    }
    if (one.legacy) one.legacy->sent(now, one.stripe.in_flight());
  }
  if (!outbox_.empty() && !late_.running()) late_.start(kLongQueue / 2, [this] { owner_.wake(); });
}

// False if one is still owed.
bool Line::send_ack(Leg& leg) {
  if (leg.unanswered == 0) return true;
  if (!leg.carrier->writable()) return false;
  const Time now = scheduler_.now();
  // Hundreds would pile up on a full line, ahead of the next request.
  const bool behind = leg.ends_in_ack && leg.carrier->queued_since() < now - kHeldAckPoll;
  const auto is_rationed = [&] {
    return may_acknowledge && leg.unanswered < kRecordsForHeldAck &&
           !may_acknowledge(now - leg.unanswered_since);
  };
  if (behind || ack_can_wait(leg, now) || is_rationed()) {
    delay_.start(kHeldAckPoll, [this] { owner_.wake(); });
    return false;
  }
  leg.answered_at = now;
  leg.ends_in_ack = true;
  Outbox::Record nothing;
  leg.was_paired ? emit(leg, Kind::kStripeAck, leg.received, nothing)
                 : emit(leg, Kind::kAck, 0, nothing);
  leg.unanswered = 0;
  return true;
}

void Line::send_record(Leg& leg, std::uint32_t number, Outbox::Record& record) {
  emit(leg, Kind::kRecord, number, record);
  ++leg.sent, ++leg.carried;
  leg.ends_in_ack = false;
  if (Stripe* stripe = legs_.stripe_of(leg)) stripe->sent(number, scheduler_.now());
  // A record acknowledges what the session has received, but not what came by which circuit.
  if (!leg.was_paired) leg.unanswered = 0;
}

void Line::emit(Leg& leg, Kind kind, std::uint32_t number, Outbox::Record& record) {
  const MutableBytes plain(record.bytes);
  // Written in place, since this runs for every cell.
  plain[0] = static_cast<std::uint8_t>(kind);
  store(plain.subspan(1), epoch_);
  store(plain.subspan(5), received_);
  store(plain.subspan(9), number);
  std::ranges::fill(plain.subspan(wire::kSessionHeaderSize + record.size), 0);
  leg.ciphers.send.seal(plain, leg.carrier->next_payload());
  leg.carrier->send_payload();
}

bool Line::is_slow() const {
  // A conversation would wait for the slower of two.
  if (!timed_ || legs_.pair() != nullptr || gentle_) return false;
  const Duration age = scheduler_.now() - timed_->sent;
  const std::uint32_t moved = moved_ - timed_->moved;
  return age > round_trip_.least() + kLongQueue && moved >= kSomeRecords &&
         moved < kSlowRecordsPerSecond * in_seconds(age);
}

Duration Line::overdue() const {
  Duration most{};
  legs_.for_each([&](Leg& leg) { most = std::max(most, leg.window.overdue(scheduler_.now())); });
  return most;
}

bool Line::is_owed_little() const { return owed_an_answer() && outbox_.size() <= kFirstFlight; }

bool Line::needs_timing() const { return received_ >= kSomeRecords && outbox_.empty(); }

void Line::close() {
  Outbox::Record nothing;
  legs_.for_each([&](Leg& leg) { emit(leg, Kind::kGoodbye, 0, nothing); });
  hang_up();
  offered_.clear();
  outbox_.discard();
  delay_.stop();
}

void Line::keep_quicker() {
  if (legs_.pair() == nullptr) return;
  const auto& [first, second] = *legs_.pair();
  legs_.remove(second.leg->carried > first.leg->carried ? *first.leg : *second.leg);
  send_again();
  round_trip_.forget();
}

void Line::suspect() {
  // An answer that comes after all has timed an outage, and not the path.
  timed_.reset();
  if (legacy_) legacy_->forget_flight();
  if (connected()) legs_.first()->carrier->suspect();
}

void Line::rest() {
  round_trip_.rest();
  legs_.for_each([](Leg& leg) {
    leg.ciphers.rest();
    leg.carrier->rest();
  });
}

}  // namespace lh::session
