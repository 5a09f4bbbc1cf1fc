#include "machine/tcp_receiver.h"

#include <algorithm>
#include <utility>

namespace lh::sim {
namespace {

constexpr Duration kAcknowledgementDelay = 40ms;
// At the start, and after each pause, so that slow start is not held up.
constexpr std::uint8_t kQuickAcknowledgements = 16;
// The window opens as data comes, as far as a buffer that grows with what its reader takes.
constexpr std::uint64_t kFirstBuffer = 64 << 10;
constexpr std::uint64_t kLargestBuffer = 3 << 20;

}  // namespace

bool TcpReceiver::receive(Packet& packet, Time now, Duration timeout) {
  if (now - std::exchange(last_data_, now) > timeout) {
    quick_acknowledgements_ = kQuickAcknowledgements;
  }
  const std::uint32_t number = packet.segment.number;
  const bool push = packet.segment.push;
  const bool in_order = number == expected_ && held_.empty();
  if (unacknowledged_++ == 0 || !in_order) echo_ = packet.sent_at;
  last_label_ = packet.segment.label;
  if (number == expected_) {
    accept(std::move(packet.segment));
    for (; !held_.empty() && held_.front().number == expected_; held_.pop()) {
      accept(std::move(held_.front()));
    }
  } else if (number > expected_) {
    hold(std::move(packet.segment));
  }
  if (!in_order) interactive_ = false;
  // An end waits too, since the answer to it is mostly another.
  const bool eager = !interactive_ && !ended_ && (quick_acknowledgements_ > 0 || push);
  if (!in_order || unacknowledged_ > 1 || eager) return true;
  deadline_ = now + kAcknowledgementDelay;
  return false;
}

void TcpReceiver::accept(Segment segment) {
  ++expected_;
  ended_ = segment.fin;
  bytes_received_ += segment.size;
  if (segment.size > 0) unread_.push(std::move(segment));
}

void TcpReceiver::hold(Segment segment) {
  newest_held_ = segment.number;
  const auto at = std::ranges::lower_bound(held_.all(), segment.number, {}, &Segment::number);
  if (at != held_.all().end() && at->number == segment.number) return;
  const auto place = at - held_.all().begin();
  held_.push(std::move(segment));
  const auto all = held_.all();
  std::rotate(all.begin() + place, all.end() - 1, all.end());
}

void TcpReceiver::acknowledge_in(Packet& packet, Time now) {
  packet.expected = expected_;
  packet.echo = echo_;
  packet.room = room_told_ = room();
  if (!held_.empty()) {
    const auto all = held_.all();
    auto first = std::ranges::lower_bound(all, newest_held_, {}, &Segment::number);
    auto last = first;
    while (first != all.begin() && (first - 1)->number + 1 == first->number) --first;
    while (last + 1 != all.end() && last->number + 1 == (last + 1)->number) ++last;
    packet.held_from = first->number;
    packet.held_until = last->number + 1;
  }
  if (packet.kind == Packet::Kind::kAck) packet.segment.label = last_label_;
  if (packet.segment.size > 0 && now - last_data_ < kAcknowledgementDelay) interactive_ = true;
  if (unacknowledged_ > 0 && quick_acknowledgements_ > 0) --quick_acknowledgements_;
  unacknowledged_ = 0;
  deadline_ = Time::max();
}

std::size_t TcpReceiver::read(MutableBytes into) {
  std::size_t done = 0;
  while (done < into.size() && !unread_.empty()) {
    Segment& segment = unread_.front();
    if (offset_ == 0) {
      const auto* labels = reinterpret_cast<const Label*>(segment.bytes.get() + segment.size);
      labels_.append({labels, segment.labels});
    }
    const std::size_t size = std::min<std::size_t>(into.size() - done, segment.size - offset_);
    std::memcpy(into.data() + done, segment.bytes.get() + offset_, size);
    done += size;
    offset_ += size;
    if (offset_ < segment.size) break;
    offset_ = 0;
    segment.bytes.reset();
    unread_.pop();
  }
  bytes_read_ += done;
  return done;
}

std::uint64_t TcpReceiver::room() const {
  return bytes_read_ + std::min({kFirstBuffer + 2 * bytes_received_,
                                 2 * (kFirstBuffer + bytes_read_), kLargestBuffer});
}

bool TcpReceiver::room_is_news() const {
  const std::uint64_t known = room_told_ - bytes_received_;
  return !ended_ && known < kFirstBuffer / 2 && room() - bytes_received_ >= kFirstBuffer;
}

Label TcpReceiver::take_label() {
  if (labels_.empty()) return Label::kNone;
  const Label label = labels_.front();
  labels_.pop();
  return label;
}

}  // namespace lh::sim
