#include "link/channel_table.h"

#include <bit>

namespace lh {

void ChannelTable::add(std::uint32_t id, Channel& channel) {
  all_.emplace(id, &channel);
  if (size() > recent_.size()) resize();
  slot(id) = {id, &channel};
}

void ChannelTable::erase(std::uint32_t id) {
  if (has_slot(id)) slot(id) = {};
  all_.erase(id);
  if (size() * 8 < recent_.size()) resize();
}

Channel* ChannelTable::search(std::uint32_t id) {
  const auto found = all_.find(id);
  if (found == all_.end()) return nullptr;
  slot(id) = {id, found->second};
  return found->second;
}

void ChannelTable::resize() {
  recent_ = std::vector<Slot>(empty() ? 0 : 2 * std::bit_ceil(size()));
}

}  // namespace lh
