#include "machine/tcp_sender.h"

#include <algorithm>
#include <utility>

#include "wire/cell.h"

namespace lh::sim {
namespace {

constexpr std::uint8_t kMostTimeouts = 15;
constexpr Duration kLongestTimeout = 120s;
constexpr Duration kProbeSlack = 2ms;

}  // namespace

std::optional<TcpSender::Sending> TcpSender::next(Time now) {
  paced_until_ = Time::max();
  if (in_flight_ >= window() && !forced_) return std::nullopt;
  if (bbr_ && !forced_) {
    if (lost_ == 0 && unsent_.empty()) {
      bbr_->ran_dry(in_flight_);
    } else if (now < bbr_->next_departure()) {
      paced_until_ = bbr_->next_departure();
      return std::nullopt;
    }
  }
  const bool forced = std::exchange(forced_, false);
  if (lost_ > 0) return repeat(*std::ranges::find(flight_.all(), State::kLost, &Sent::state), now);
  if (auto fresh = next_new(now)) return fresh;
  if (forced && !flight_.empty()) return repeat(flight_.all().back(), now);
  return std::nullopt;
}

std::optional<TcpSender::Sending> TcpSender::next_new(Time now) {
  if (unsent_.empty() && (!finishing_ || fin_sent_)) return std::nullopt;
  const std::size_t size = std::min<std::size_t>(unsent_.size(), segment_size_);
  if (bytes_sent_ + size > room_) {
    if (deadline_ == Time::max()) arm(now);
    return std::nullopt;
  }
  if (flight_.empty()) {
    cubic_.idled(now - last_sent_, trip_.timeout());
    peak_ = 0;
  }
  flight_.push({cut(size), now});
  peak_ = std::max(peak_, ++in_flight_);
  stamp(flight_.all().back(), now);
  if (flight_.size() == 1 || (mode_ == Mode::kOpen && !probed_)) arm(now);
  return Sending{flight_.all().back().segment};
}

Segment TcpSender::cut(std::size_t size) {
  std::size_t labels = 0;
  labelled_bytes_ -= static_cast<std::int32_t>(size);
  for (; labelled_bytes_ < 0 && labels < labels_.size(); ++labels) labelled_bytes_ += kCellSize;
  Segment segment{.number = next_number_++,
                  .size = static_cast<std::uint16_t>(size),
                  .labels = static_cast<std::uint8_t>(labels)};
  if (size > 0) {
    // NOLINTNEXTLINE(*-avoid-c-arrays)
    segment.bytes = std::make_shared_for_overwrite<std::uint8_t[]>(size + labels);
    std::memcpy(segment.bytes.get(), unsent_.all().data(), size);
    unsent_.pop(size);
  }
  if (labels > 0) {
    std::memcpy(segment.bytes.get() + size, labels_.all().data(), labels);
    last_label_ = labels_.front();
    labels_.pop(labels);
  }
  if (labels_.empty()) labelled_bytes_ = 0;
  bytes_sent_ += size;
  segment.label = size > 0 ? last_label_ : Label::kNone;
  segment.push = unsent_.empty();
  segment.fin = fin_sent_ = finishing_ && unsent_.empty();
  return segment;
}

TcpSender::Sending TcpSender::repeat(Sent& sent, Time now) {
  set_state(sent, State::kInFlight);
  stamp(sent, now);
  return {sent.segment, true};
}

void TcpSender::stamp(Sent& sent, Time now) {
  last_sent_ = sent.at = now;
  if (bbr_) sent.mark = bbr_->sent(now, flight_.size() == 1, trip_.smoothed());
}

void TcpSender::set_state(Sent& sent, State state) {
  const auto count = [this](State which, int change) {
    if (which == State::kInFlight) in_flight_ += change;
    if (which == State::kLost) lost_ += change;
  };
  count(std::exchange(sent.state, state), -1);
  count(state, 1);
}

void TcpSender::acknowledged(const Packet& packet, Time now) {
  room_ = std::max(room_, packet.room);
  if (flight_.empty()) {
    timeouts_ = 0;
    return;
  }
  const std::size_t before = flight_.size();
  const Bbr::Arrivals arrived = take_arrivals(packet);
  if (arrived.count == 0) return;
  const Duration sample = now - packet.echo;
  trip_.add(sample);

  // What has arrived was sent before the time-out, so the rest is only late too.
  if (mode_ == Mode::kTimedOut && packet.echo < std::exchange(timed_out_at_, {})) {
    for (Sent& sent : flight_.all()) {
      if (sent.state == State::kLost) set_state(sent, State::kInFlight);
    }
    cubic_.undo();
    mode_ = Mode::kOpen;
  }
  if (packet.expected >= recovery_end_) mode_ = Mode::kOpen;
  if (packet.held_until > packet.held_from) find_losses(packet);
  const bool limited = (cubic_.in_slow_start() ? 2 * peak_ - 1 : peak_) >= cubic_.window();
  if (bbr_) {
    if (mode_ != Mode::kTimedOut) bbr_->restore();
    bbr_->acknowledged(arrived, now, trip_.least(), in_flight_, lost_ > 0);
  } else if (mode_ != Mode::kRecovering && limited) {
    cubic_.grow(arrived.count, sample, trip_, now);
  }
  if (flight_.size() == before) return;
  timeouts_ = 0;
  probed_ = false;
  arm(now);
}

// Returns the segments that are newly known to have arrived.
Bbr::Arrivals TcpSender::take_arrivals(const Packet& packet) {
  const std::uint32_t first = flight_.front().segment.number;
  Bbr::Arrivals arrived;
  const auto mark = [&](std::uint32_t number) {
    Sent& sent = flight_.all()[number - first];
    if (sent.state == State::kArrived) return false;
    set_state(sent, State::kArrived);
    sent.segment.bytes.reset();
    if (sent.at >= arrived.sent_at) arrived = {arrived.count, sent.mark, sent.at};
    return ++arrived.count > 0;
  };
  // A run grows at its end, so the rest of it is mostly known.
  for (std::uint32_t end = packet.held_until; end > std::max(packet.held_from, first); --end) {
    if (!mark(end - 1)) break;
  }
  for (std::uint32_t number = first; number < packet.expected; ++number) mark(number);
  if (packet.expected > first) flight_.pop(packet.expected - first);
  return arrived;
}

// Packets never pass each other here, so whatever was sent before one that arrived is lost.
void TcpSender::find_losses(const Packet& packet) {
  for (Sent& sent : flight_.all()) {
    if (sent.segment.number >= packet.held_until) break;
    if (sent.state != State::kInFlight || sent.at > packet.echo) continue;
    set_state(sent, sent.segment.number < packet.held_from ? State::kLost : State::kArrived);
  }
  if (lost_ == 0 || mode_ != Mode::kOpen) return;
  mode_ = Mode::kRecovering;
  recovery_end_ = next_number_;
  forced_ = true;
  cubic_.lost();
}

void TcpSender::arm(Time now) {
  Duration wait = std::min(trip_.timeout() * (1 << timeouts_), kLongestTimeout);
  if (!flight_.empty() && mode_ == Mode::kOpen && !probed_) {
    // A lone segment's acknowledgement may have been held back.
    wait = std::min(wait, 2 * trip_.smoothed() + (in_flight_ == 1 ? trip_.slack : kProbeSlack));
  }
  deadline_ = flight_.empty() && unsent_.empty() ? Time::max() : now + wait;
}

TcpSender::Expiry TcpSender::expire(Time now) {
  Expiry expiry = Expiry::kSendNext;
  if (!flight_.empty() && mode_ == Mode::kOpen && !probed_) {
    probed_ = forced_ = true;
  } else if (++timeouts_ > kMostTimeouts) {
    return Expiry::kGiveUp;
  } else if (flight_.empty()) {
    expiry = Expiry::kProbeWindow;
  } else {
    for (Sent& sent : flight_.all()) {
      if (sent.state == State::kInFlight) set_state(sent, State::kLost);
    }
    if (std::exchange(mode_, Mode::kTimedOut) != Mode::kTimedOut) timed_out_at_ = now;
    recovery_end_ = next_number_;
    bbr_ ? bbr_->timed_out() : cubic_.timed_out();
  }
  arm(now);
  return expiry;
}

}  // namespace lh::sim
