#include "session/line.h"

#include "wire/codec.h"

namespace lh::session {
namespace {

using Kind = wire::SessionHeader::Kind;

// An acknowledgement wakes every relay on the path. The least window holds twice this and more.
constexpr std::uint32_t kRecordsForEachAck = 512;
constexpr std::size_t kMostOffered = 8;
// A burst may be what breaks the path, and it leaves before the far side has said what it already
// has. So if circuits follow each other this closely, each starts with a few records.
constexpr Duration kShortLived = 30s;
constexpr std::size_t kFirstFlight = 8;

// For counts that wrap.
bool before(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::int32_t>(first - second) < 0;
}

}  // namespace

Line::Line(Scheduler& scheduler, SessionBudget& budget, Owner& owner, Duration round_trip)
    : scheduler_(scheduler),
      owner_(owner),
      outbox_(budget, [&owner] { owner.wake(); }),
      delay_(scheduler),
      round_trip_(round_trip) {}

std::unique_ptr<Line::Leg> Line::make_leg(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  auto owned = std::make_unique<Leg>(Leg{std::move(carrier), std::move(ciphers)});
  Leg* leg = owned.get();
  leg->carrier->on_payload = [this, leg](MutableBytes payload) { receive(*leg, payload); };
  leg->carrier->on_writable = [this] { owner_.wake(); };
  leg->carrier->on_closed = [this, leg] { drop(*leg); };
  return owned;
}

void Line::start(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (!over() && epoch_ == 0) current_ = make_leg(std::move(carrier), std::move(ciphers));
}

void Line::move_to(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
  if (over()) return;
  ++epoch_;
  use(make_leg(std::move(carrier), std::move(ciphers)));
  // The host moves on the first payload, and its answer proves the circuit.
  send(wire::frame::Ping{});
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
  current_ = std::move(leg);
  outbox_.rewind();
  timed_.reset();
  round_trip_.forget();
  window_.forget_flight();
  const Time now = scheduler_.now();
  const auto previous = std::exchange(last_move_, now);
  slow_start_ =
      previous && now - *previous < kShortLived ? std::optional(kFirstFlight) : std::nullopt;
  due_ = true;
}

void Line::drop(const Leg& leg) {
  owner_.wake();
  if (&leg == current_.get()) current_.reset();
  std::erase_if(offered_, [gone = &leg](const auto& other) { return other.get() == gone; });
}

// The first payload on a circuit that the client has since left may arrive late, hence the epoch.
bool Line::follow(const Leg& leg, std::uint32_t epoch) {
  if (epoch <= epoch_) return false;
  epoch_ = epoch;
  const auto place = std::ranges::find(offered_, &leg, &std::unique_ptr<Leg>::get);
  use(std::move(*place));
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
  if (&leg != current_.get() && !(parsed && follow(leg, header.epoch))) return drop(leg);
  heard_ = true;
  if (!parsed || !accept(header, reader.rest())) over_ = true;
  owner_.wake();
}

bool Line::acknowledge(std::uint32_t received) {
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
  if (slow_start_) *slow_start_ += freed;
  window_.acknowledged(now, freed * wire::kRecordSize, round_trip_.least());
  return true;
}

bool Line::accept(const wire::SessionHeader& header, ByteSpan frames) {
  if (header.kind == Kind::kGoodbye) {
    // Nothing reads `frames` after this, and no goodbye goes back.
    current_.reset();
    return false;
  }
  if (header.epoch != epoch_ || !acknowledge(header.received)) return false;
  if (header.kind == Kind::kAck) return header.number == 0 && all_zero(frames);

  if (++unanswered_ == 1) send_within(kAckDelay);
  if (unanswered_ == kRecordsForEachAck) send_within(kBusyAckDelay);
  // A client that has moved does not yet know how far the host got.
  const bool repeat_owed = std::exchange(owed_repeat_, false) && header.number == 0;
  if (before(header.number, received_)) return epoch_ > 0 || repeat_owed;
  if (header.number != received_) return false;
  ++received_;
  return owner_.take_record(frames);
}

void Line::send(const wire::Frame& frame, Duration delay) {
  outbox_.add(frame);
  send_within(delay);
  owner_.wake();
}

void Line::send_data(wire::StreamId stream, ByteSpan data) {
  if (data.empty()) return;
  outbox_.add_data(stream, data);
  due_ = true;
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

bool Line::has_room() const {
  return outbox_.has_room() && outbox_.size() * wire::kRecordSize < window_.size();
}

bool Line::wants_data() {
  return current_ && !over() && has_room() && outbox_.next(false) == nullptr &&
         current_->carrier->writable();
}

void Line::transmit(bool more) {
  if (!current_ || over()) return;
  send_queued(more);
  if (!more) window_.sent(scheduler_.now(), outbox_.in_flight() * wire::kRecordSize);
}

void Line::send_queued(bool more) {
  const bool everything = due_ && !more;
  while (Outbox::Record* record = outbox_.next(everything)) {
    if (!current_->carrier->writable()) return;
    if (slow_start_ && outbox_.in_flight() >= *slow_start_) break;
    if (!timed_) timed_ = Timed{outbox_.next_number(), scheduler_.now()};
    emit(Kind::kRecord, *record);
    outbox_.mark_sent();
  }
  if (!everything) return;
  if (unanswered_ > 0) {
    if (!current_->carrier->writable()) return;
    Outbox::Record nothing;
    emit(Kind::kAck, nothing);
  }
  due_ = outbox_.next(true) != nullptr;
  delay_.stop();
}

void Line::emit(Kind kind, Outbox::Record& record) {
  const MutableBytes plain(record.bytes);
  // Written in place, since this runs for every cell.
  plain[0] = static_cast<std::uint8_t>(kind);
  store(plain.subspan(1), epoch_);
  store(plain.subspan(5), received_);
  store(plain.subspan(9), kind == Kind::kRecord ? outbox_.next_number() : 0);
  std::ranges::fill(plain.subspan(wire::kSessionHeaderSize + record.size), 0);
  current_->ciphers.send.seal(plain, current_->carrier->next_payload());
  current_->carrier->send_payload();
  unanswered_ = 0;
}

void Line::close() {
  if (current_) {
    Outbox::Record nothing;
    emit(Kind::kGoodbye, nothing);
  }
  current_.reset();
  offered_.clear();
  outbox_.discard();
  delay_.stop();
}

void Line::suspect() {
  // An answer that comes after all has timed an outage, and not the path.
  timed_.reset();
  window_.forget_flight();
  if (current_) current_->carrier->suspect();
}

void Line::rest() {
  round_trip_.rest();
  if (!current_) return;
  current_->ciphers.rest();
  current_->carrier->rest();
}

}  // namespace lh::session
