// How a node's links share one memory budget, among channels, expanded keys and queued cells.
#include <algorithm>

#include "base/log.h"
#include "link/links.h"

namespace lh {
namespace {

// What a channel and its circuit cost besides their cells: at rest, and more while awake.
constexpr std::size_t kChannelBytes = 1024;
constexpr std::size_t kAwakeBytes = 4096;
// In sixteenths of the budget, at most. Queues get all that these leave.
constexpr std::size_t kChannelsShare = 12;
constexpr std::size_t kAwakeShare = 1;
constexpr int kSweepsWhileIdle = 7;
// Counting visits every link, which a peer must not be able to ask for with each cell.
constexpr Duration kRecount = 100ms;
constexpr std::size_t kMostSpareCells = 512;
// Kept for good, they would be as many as the largest burst needed, and pin pages all over the
// heap.
constexpr Duration kSpareLife = 5s;

}  // namespace

void Links::add_cell(CellQueue& queue) {
  if (spare_cells_.empty()) {
    queue.emplace_back();
    if (!free_spares_.running())
      free_spares_.start_deferrable(kSpareLife, [this] {
        spare_cells_.clear();
        spare_places_.clear();
        spare_sent_ = Link::Sent();
      });
  } else {
    queue.splice(queue.end(), spare_cells_, spare_cells_.begin());
  }
  queue.back().since = flush_due_ ? turn_began_ : turn_began_ = loop_.now();
  held_ += sizeof(QueuedCell);
}

void Links::recycle(CellQueue& queue, std::size_t cells) {
  held_ -= cells * sizeof(QueuedCell);
  for (; cells > 0; --cells) {
    if (spare_cells_.size() < kMostSpareCells) {
      spare_cells_.splice(spare_cells_.begin(), queue, queue.begin());
    } else {
      queue.pop_front();
    }
  }
}

Channel::Lane::iterator Links::add_place(Channel::Lane& lane, Channel& channel) {
  if (spare_places_.empty()) return lane.insert(lane.end(), &channel);
  spare_places_.front() = &channel;
  lane.splice(lane.end(), spare_places_, spare_places_.begin());
  return std::prev(lane.end());
}

void Links::recycle(Channel::Lane& lane, Channel::Lane::iterator place) {
  if (spare_places_.size() >= kMostSpareCells) return void(lane.erase(place));
  spare_places_.splice(spare_places_.begin(), lane, place);
}

void Links::wake(Channel& channel) {
  if (channel.idle_sweeps_) channel.idle_sweeps_ = 0;
  if (channel.rests_ && !channel.awake_) channel.awake_ = awake_.insert(awake_.end(), &channel);
}

void Links::leave_awake(Channel& channel) {
  if (channel.awake_) awake_.erase(*std::exchange(channel.awake_, std::nullopt));
}

std::size_t Links::most_channels() const {
  return options_.memory / 16 * kChannelsShare / kChannelBytes;
}

std::size_t Links::room_for_queues() const {
  return options_.memory - options_.memory / 16 * kAwakeShare -
         std::min(channel_count_, most_channels()) * kChannelBytes;
}

// A link may hold as many channels as are still free, so no one link can take them all. Several
// could, so the fullest gives way to any that holds under half as many.
bool Links::has_room_on(const Link& link) {
  const std::size_t free = most_channels() - std::min(most_channels(), channel_count_);
  const std::size_t held = link.channels_.size();
  if (held < std::min(kMostPerLink, free)) return true;
  const Link* fullest = fullest_link();
  return fullest != nullptr && fullest->channels_.size() > 2 * held + 1;
}

Link* Links::fullest_link() {
  const auto known = fullest_.lock();
  if (!known || known->channels_.empty() || loop_.now() > counted_at_ + kRecount) {
    counted_at_ = loop_.now();
    const auto size = [](const auto& entry) { return entry.second->channels_.size(); };
    fullest_ = std::ranges::max_element(links_, {}, size)->second;
  }
  return fullest_.lock().get();
}

void Links::keep_to_budget() {
  // A busy channel that has to rest wakes again for the price of two cells.
  while (awake_.size() > options_.memory / 16 * kAwakeShare / kAwakeBytes) {
    Channel& channel = *awake_.front();
    leave_awake(channel);
    if (channel.owner_ != nullptr) channel.owner_->on_rest(channel);
  }
  // Also those that this node opened, since a peer can ask it to.
  while (channel_count_ > most_channels()) fullest_link()->channels_.begin()->second->abandon();

  const std::size_t room = room_for_queues();
  if (held_ <= room) return;
  std::vector<Link::Holder> holders;
  for (const auto& [key, link] : links_) link->list_holders(holders);
  std::ranges::sort(holders, {}, &Link::Holder::since);
  std::size_t closed = 0;
  for (; closed < holders.size() && held_ > room / 8 * 7; ++closed) holders[closed].close();
  log::warning("queues passed the memory budget, so the {} oldest were closed", closed);
}

void Links::close_idle_circuits() {
  sweep_.start(options_.longest_idle / kSweepsWhileIdle, [this] { close_idle_circuits(); });
  std::vector<Channel*> idle;
  for (const auto& [key, link] : links_) {
    for (const auto& [id, channel] : link->channels_) {
      if (channel->idle_sweeps_ && ++*channel->idle_sweeps_ > kSweepsWhileIdle) {
        idle.push_back(channel);
      }
    }
  }
  for (Channel* channel : idle) channel->abandon();
}

}  // namespace lh
