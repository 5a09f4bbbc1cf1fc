// Which cell a link sends next: notices, those that go first, other quiet channels, then bulk ones.
#include <algorithm>

#include "link/link.h"
#include "link/links.h"
#include "wire/link.h"

namespace lh {
namespace {

// A channel is quiet while it keeps to 100 cells a second, with bursts of 32. On a thin line a
// download is as slow as that, so a quiet channel must also empty its queue within each burst.
constexpr Duration kCellCost = 10ms;
constexpr std::uint8_t kQuietCells = 32;
constexpr Duration kQuietBurst = kQuietCells * kCellCost;
// Enough to build a circuit and to make a short request on it.
constexpr std::uint8_t kYoungCells = 16;
// Bulk gets one cell in this many, so that a crowd of quiet channels cannot starve it.
constexpr int kBulkShare = 8;
// Behind a crowd of handshakes, one cell in each turn would multiply the wait by the cells held.
constexpr Duration kLongWait = 50ms;
// But hundreds of transfers that each sent a whole burst would keep the last silent for a minute.
// So a turn is a share of this many cells. A relay's are longer, since it cannot tell which
// channels carry introductions.
constexpr std::size_t kOriginsRound = 64;
constexpr std::size_t kRelaysRound = 1024;
constexpr std::size_t kShortestTurn = 4;
constexpr std::size_t kMostLastWords = 2 * Window::kOverdraft;
// An origin ends a visit's circuits just before its application's first request.
constexpr Duration kOriginsEndWait = 20ms;
// A frame is of no use until it is whole, and a full one is more than TCP sends at once after a
// pause. So a page's first byte would wait a round trip on every link.
constexpr std::size_t kCellsInFirstFrame = 4;

}  // namespace

void Link::enqueue(Channel& channel) {
  links_.wake(channel);
  links_.add_cell(channel.queue_);
  channel.queue_.back().label = {};
  if (links_.loop_.tracer() != nullptr) label_cell(channel);
  if (channel.lane_ == nullptr) join_lane(channel, channel.queue_.back().since);
  // This ping rides with the cell, and so needs no budget.
  if (silence_.marked && !silence_.awaits_pong()) ping();
}

void Link::release(Channel& channel, std::size_t cells, std::size_t backlog) {
  const Time now = std::max(last_heard_, links_.turn_began_);  // Cheaper than the clock.
  const bool at_ease = channel.window_.at_ease(now);
  const std::uint32_t grant =
      channel.window_.release(cells, backlog, links_.memory_is_short(), now);
  if (grant == 0) return;
  // The peer has enough in hand to earn the next grant, which does not wait if this one still does.
  const bool may_wait = at_ease && notices_.size() < wire::kNoticesInFrame &&
                        std::ranges::count(notices_, channel.id_, &Notice::channel) == 0;
  may_wait ? notify_in_passing({channel.id_, grant}) : notify({channel.id_, grant});
}

void Link::hang_up(Channel& channel) {
  // A relay refuses when it has too much to send, so that must cost far less than going ahead.
  if (channel.queued() == 1 && !channel.opens_ &&
      all_zero(std::span(channel.queue_.front().bytes).last<kCellBodySize>())) {
    notify({channel.id_, wire::kChannelRefused});
    return detach(channel);
  }
  std::size_t words = established() && !closed_ ? channel.credit_ + Window::kOverdraft : 0;
  for (words = std::min({words, channel.queued(), kMostLastWords}); words > 0; --words) {
    write_header(channel);
    last_words_.splice(last_words_.end(), channel.queue_, channel.queue_.begin());
  }
  if (!channel.opens_ && !closed_) {
    notify_in_passing({channel.id_, wire::kChannelEnded});
    if (links_.identity_ || !last_words_.empty()) {
      send_notices();
    } else if (!notice_wait_.running()) {
      notice_wait_.start(kOriginsEndWait, [this] { send_notices(); });
    }
  }
  detach(channel);
}

void Link::notify(Notice notice) {
  notify_in_passing(notice);
  send_notices();
}

void Link::send_notices() {
  notices_due_ = !notices_.empty();
  links_.line_up(*this);
}

void Link::notify_in_passing(Notice notice) {
  if (closed_) return;
  if (notices_.empty() && links_.loop_.tracer() != nullptr) label_notices(notice);
  notices_.push_back(notice);
}

// A peer that is slow to read has a queue of its own making.
Duration Link::delay() const {
  if (!links_.allowance_ || !has_cells() || quiet_.empty()) return 0s;
  return links_.loop_.now() - quiet_.front()->lined_up_;
}

bool Link::is_quiet(const Channel& channel, Time now) {
  return channel.busy_until_ <= now + kQuietBurst && channel.sent_in_a_row_ < kQuietCells;
}

Channel::Lane& Link::lane_for(const Channel& channel, Time now) {
  if (!is_quiet(channel, now)) return bulk_;
  return channel.sends_first_ ? first_ : quiet_;
}

void Link::join_lane(Channel& channel, Time now) {
  if (channel.lane_ != nullptr || channel.queue_.empty() || channel.credit_ == 0) return;
  channel.lined_up_ = now;
  channel.lane_ = &lane_for(channel, now);
  channel.place_ = links_.add_place(*channel.lane_, channel);
  links_.line_up(*this);
}

void Link::leave_lane(Channel& channel) {
  if (channel.lane_ != nullptr)
    links_.recycle(*std::exchange(channel.lane_, nullptr), channel.place_);
}

void Link::write_header(Channel& channel) const {
  const MutableBytes cell = channel.queue_.front().bytes;
  const auto opens = std::exchange(channel.opens_, std::nullopt);
  store(cell, std::uint64_t{channel.id_} << 32);
  cell[wire::kCommandAt] =
      static_cast<std::uint8_t>(opens ? wire::CellCommand::kOpen : wire::CellCommand::kData);
  if (!opens) return;
  cell[wire::kTopicAt] = static_cast<std::uint8_t>(*opens);
}

bool Link::has_cells() const {
  if (!established() || closed_ || stream_->blocked()) return false;
  const bool waiting = !first_.empty() || !quiet_.empty() || !bulk_.empty();
  return !last_words_.empty() || notices_due_ || (waiting && !window_is_full());
}

std::size_t Link::held_up() const {
  const bool full = established() && (stream_->blocked() || window_is_full());
  return full ? first_.size() + quiet_.size() : 0;
}

Tracer::Label Link::take_notices(MutableBytes cell) {
  std::fill(cell.begin(), cell.end(), 0);
  cell[wire::kCommandAt] = static_cast<std::uint8_t>(wire::CellCommand::kNotices);
  write_notices(cell.subspan(kCellHeaderSize));
  ++links_.traffic_.brief_cells;
  return notices_label_;
}

void Link::write_notices(MutableBytes into) {
  for (; !into.empty() && !notices_.empty(); into = into.subspan(wire::kNoticeSize)) {
    // Their order does not matter, since nothing follows a channel's end.
    store(into, notices_.back().channel);
    store(into.subspan(4), notices_.back().cells);
    notices_.pop_back();
  }
  if (!notices_.empty()) return;
  notices_due_ = false;
  notice_wait_.stop();
  if (notices_.capacity() > 8) notices_.shrink_to_fit();
}

bool Link::keeps_turn(Channel& channel, Time now) const {
  if (!is_quiet(channel, now) || now - channel.queue_.front().since < kLongWait) return false;
  if (channel.sends_first_) return true;
  const std::size_t round = links_.identity_ ? kRelaysRound : kOriginsRound;
  if (channel.sent_in_a_row_ % std::max(round / quiet_.size(), kShortestTurn) != 0) return true;
  // It would be bulk before it was empty.
  if (channel.queued() > kQuietCells) channel.sent_in_a_row_ = kQuietCells;
  return false;
}

// Nothing if there is no cell to take.
std::optional<Tracer::Label> Link::take_cell(MutableBytes into, Order order, Sent& sent) {
  if (!last_words_.empty()) {
    std::copy_n(last_words_.front().bytes.data(), kCellSize, into.data());
    const Tracer::Label label = last_words_.front().label;
    links_.recycle(last_words_, 1);
    ++links_.traffic_.brief_cells;
    return label;
  }
  if (notices_.size() > wire::kNoticesInFrame) return take_notices(into);
  if (window_is_full()) return std::nullopt;
  Channel::Lane& prompt = first_.empty() ? quiet_ : first_;
  const bool bulk = order != Order::kQuietOnly && !bulk_.empty() &&
                    (order == Order::kBulkFirst || prompt.empty() || ++turn_ % kBulkShare == 0);
  Channel::Lane& lane = bulk ? bulk_ : prompt;
  if (lane.empty()) return std::nullopt;

  Channel& channel = *lane.front();
  write_header(channel);
  std::copy_n(channel.queue_.front().bytes.data(), kCellSize, into.data());
  const Tracer::Label label = channel.queue_.front().label;
  links_.recycle(channel.queue_, 1);
  --channel.credit_;
  links_.lag_.count_cell(bulk);
  const bool young = channel.sent_ < kYoungCells;
  if (young) ++channel.sent_;
  const Time now = links_.turn_began_;
  // A transfer that an earlier hop paces has no queue here, but it never pauses.
  const bool alone = channel.queue_.empty() && channel.busy_until_ < now - kQuietBurst;
  if (young || (alone && channel.sent_in_a_row_ == 0)) ++links_.traffic_.brief_cells;
  if (const auto ping = proxy_window_ ? proxy_window_->send(now) : std::nullopt) {
    notify_in_passing({0, *ping});
    notices_due_ = true;
  }
  channel.busy_until_ = std::clamp(channel.busy_until_, now, now + 4 * kQuietBurst) + kCellCost;
  if (channel.sent_in_a_row_ < kQuietCells) ++channel.sent_in_a_row_;
  if (channel.queue_.empty()) channel.sent_in_a_row_ = 0;
  if (channel.queue_.empty() || channel.credit_ == 0) {
    leave_lane(channel);
  } else if (bulk || !keeps_turn(channel, now)) {
    channel.lined_up_ = now;
    channel.lane_ = &lane_for(channel, now);
    channel.lane_->splice(channel.lane_->end(), lane, channel.place_);
  }
  if (sent.empty() || sent.back().first != channel.id_) sent.emplace_back(channel.id_, 0);
  ++sent.back().second;
  return label;
}

// Returns how many cells it holds.
std::size_t Link::fill_frame(MutableBytes frame, std::size_t most, Order order, Sent& sent) {
  std::size_t count = 0;
  for (; count < std::min(most, FrameStream::kCellsPerFrame); ++count) {
    const MutableBytes cell = frame.subspan(1 + count * kCellSize, kCellSize);
    auto label = take_cell(cell, order, sent);
    if (!label && count == 0 && notices_due_) label = take_notices(cell);
    if (!label) break;
    if (Tracer* tracer = links_.loop_.tracer()) tracer->sending(stream_->socket(), *label);
  }
  if (count == 0) return 0;
  const MutableBytes trailer = frame.subspan(1 + count * kCellSize, FrameStream::kTrailerSize);
  std::ranges::fill(trailer, 0);
  // A channel's end must not pass its last cells.
  if (last_words_.empty()) write_notices(trailer);
  return count;
}

std::size_t Link::write(std::size_t most, Order order) {
  if (!has_cells()) return 0;
  most = std::min(most, stream_->batch(links_.turn_began_));
  const MutableBytes buffer = links_.scratch();
  std::size_t used = 0;
  std::size_t total = 0;
  Sent sent = std::exchange(links_.spare_sent_, {});
  sent.clear();
  for (std::size_t room = kCellsInFirstFrame;; room = FrameStream::kCellsPerFrame) {
    const MutableBytes frame = buffer.subspan(used);
    const std::size_t count = fill_frame(frame, std::min(room, most - total), order, sent);
    if (count == 0) break;
    const Channel* alone = total + count == 1 && !sent.empty() ? find(sent[0].first) : nullptr;
    used += alone != nullptr && alone->short_frames_ ? stream_->seal_short(frame)
                                                     : stream_->seal(frame, count);
    total += count;
    if (count < room) break;
  }
  if (total == 0) return 0;
  stream_->count_sent(total, links_.turn_began_);
  if (!links_.identity_) throughput_.count_sent(links_.turn_began_, total);
  links_.traffic_.sent += used;
  if (!links_.identity_) links_.delay_acknowledgements(*this);
  after_write(stream_->write(buffer.first(used)));
  for (const auto& [id, cells] : sent) {
    if (Channel* channel = find(id)) channel->owner_->on_sent(*channel, cells);
  }
  links_.spare_sent_ = std::move(sent);
  return total;
}

void Link::on_admitted() { links_.join_line(*this); }

void Link::after_write(bool worked) {
  if (!worked) return close();
  count_buffers();
  if (!stream_->blocked()) return;
  stream_->socket().when_writable([this] {
    if (closed_) return;
    const auto self = shared_from_this();
    after_write(stream_->write_rest());
    links_.line_up(*this);
  });
}

}  // namespace lh
