// What a link does with the cells that arrive.
#include "link/link.h"
#include "link/links.h"
#include "wire/link.h"

namespace lh {
namespace {

// Enough to grant credit to every channel and end it. More means a peer that asks and never reads.
constexpr std::size_t kMostNotices = 2 * Links::kMostPerLink;

}  // namespace

void Link::await_cells() {
  stream_->socket().when_readable([this] {
    const auto self = shared_from_this();
    read();
    if (!closed_) await_cells();
  });
}

void Link::read() {
  if (closed_) return;
  const bool traced = links_.loop_.tracer() != nullptr;
  bool first = true;
  const auto take_frame = [&](MutableBytes cells) {
    links_.traffic_.received += cells.size();
    if (std::exchange(first, false)) {
      heard();
      // Talking does not make what a peer leaves unread any younger.
      if (!stream_->blocked()) buffered_since_ = last_heard_;
    }
    if (!links_.identity_) throughput_.count_received(last_heard_, cells.size() / kCellSize);
    for (; cells.size() >= kCellSize; cells = cells.subspan(kCellSize)) {
      const MutableBytes cell = cells.first(kCellSize);
      if (!(traced ? receive_traced(cell) : receive(cell)) || closed_) return false;
    }
    return receive_notices(cells) && !closed_;
  };
  const bool fine = stream_->read(links_.scratch(), std::cref(take_frame));
  if (!fine || notices_.size() > kMostNotices) return close();
  links_.delay_acknowledgements(*this);
  count_buffers();
  links_.keep_to_budget();
}

bool Link::receive(MutableBytes cell) {
  const auto id = load<std::uint32_t>(cell);
  const CellBody body = cell.last<kCellBodySize>();
  const std::uint8_t topic = cell[wire::kTopicAt];
  if (load<std::uint16_t>(cell.subspan(wire::kTopicAt + 1)) != 0) return false;
  switch (static_cast<wire::CellCommand>(cell[wire::kCommandAt])) {
    case wire::CellCommand::kOpen:
      return receive_open(id, topic, body);
    case wire::CellCommand::kNotices:
      return id == 0 && topic == 0 && receive_notices(body);
    case wire::CellCommand::kData:
      if (topic != 0) return false;
      // A channel that is unknown was closed here while the cell was on its way.
      if (Channel* channel = find(id)) {
        if (channel->opens_ || !channel->window_.admit()) return false;
        links_.wake(*channel);
        channel->owner_->on_cell(*channel, body);
      }
      return true;
  }
  return false;
}

bool Link::receive_open(std::uint32_t id, std::uint8_t topic, CellBody body) {
  if (id == 0 || id % 2 == next_id_ % 2 || find(id) != nullptr) return false;
  const auto* accept = links_.acceptor(topic);
  if (accept == nullptr || (Topic{topic} == Topic::kRoster && !may_follow(id)) ||
      !links_.has_room_on(*this)) {
    notify({id, wire::kChannelEnded});
    return true;
  }
  auto made = std::make_unique<Channel>(this, id, std::nullopt);
  if (Topic{topic} == Topic::kCircuit) made->idle_sweeps_ = 0;
  channels_.add(id, *made);
  ++links_.channel_count_;
  (*accept)(std::move(made));
  Channel* channel = find(id);
  if (channel != nullptr && channel->window_.admit()) channel->owner_->on_cell(*channel, body);
  return true;
}

// Every follower is sent every entry, for nothing, so one connection may not stand for thousands.
bool Link::may_follow(std::uint32_t id) {
  auto* const place = std::find_if(following_.begin(), following_.end(),
                                   [this](std::uint32_t old) { return find(old) == nullptr; });
  if (place != following_.end()) *place = id;
  return place != following_.end();
}

bool Link::receive_notices(ByteSpan body) {
  for (; !body.empty() && !closed_; body = body.subspan(wire::kNoticeSize)) {
    const Notice notice{load<std::uint32_t>(body), load<std::uint32_t>(body.subspan(4))};
    if (notice.channel == 0 && notice.cells == 0) return all_zero(body);
    if (!receive_notice(notice)) return false;
  }
  return true;
}

bool Link::receive_notice(Notice notice) {
  if (notice.channel == 0) {
    if (notice.cells == wire::kNoPing) return false;
    if (wire::is_ping(notice.cells)) notify({0, wire::pong_for(notice.cells)});
    if (proxy_window_ && proxy_window_->hear(notice.cells, last_heard_)) links_.line_up(*this);
    // A pong that was read before its ping was made is a peer's guess.
    if (notice.cells == wire::pong_for(ping_) && timed_since_ && last_heard_ >= *timed_since_) {
      const Duration taken = last_heard_ - *timed_since_;
      timed_since_.reset();
      take_round_trip(taken);
    }
    return true;
  }
  Channel* channel = find(notice.channel);
  if (channel != nullptr && notice.cells == wire::kChannelRefused) {
    if (channel->opens_ || !channel->window_.admit()) return false;
    ByteArray<kCellBodySize> empty{};
    channel->owner_->on_cell(*channel, empty);
    return receive_notice({notice.channel, wire::kChannelEnded});
  }
  if (channel == nullptr) {
    // Both ends of an errand close at once, and ours need not wake the peer to say so.
    if (notice.cells == wire::kChannelEnded && !notices_.empty() &&
        notices_.back().channel == notice.channel) {
      notices_.pop_back();
      notices_due_ &= !notices_.empty();
    }
    return true;
  }
  if (notice.cells == wire::kChannelEnded) {
    detach(*channel);
    channel->fail();
    return true;
  }
  if (notice.cells > Window::kMost - channel->credit_) return false;
  channel->credit_ += notice.cells;
  join_lane(*channel, last_heard_);
  return true;
}

}  // namespace lh
