#pragma once

#include <vector>

#include "base/hash_map.h"

namespace lh {

class Channel;

// A link's channels, by id. Honest peers count their ids up, so an array indexed by the low bits
// finds nearly all with one read of memory. A keyed map holds them all, whatever the ids.
class ChannelTable {
 public:
  Channel* find(std::uint32_t id) { return has_slot(id) ? slot(id).channel : search(id); }
  void add(std::uint32_t id, Channel& channel);
  void erase(std::uint32_t id);

  bool empty() const { return all_.empty(); }
  std::size_t size() const { return all_.size(); }
  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }

 private:
  struct Slot {
    std::uint32_t id = 0;
    Channel* channel = nullptr;
  };

  Slot& slot(std::uint32_t id) { return recent_[id / 2 & (recent_.size() - 1)]; }
  bool has_slot(std::uint32_t id) {
    return !recent_.empty() && slot(id).channel != nullptr && slot(id).id == id;
  }
  Channel* search(std::uint32_t id);
  void resize();

  HashMap<std::uint32_t, Channel*> all_;
  // Its size is 0 or a power of two.
  std::vector<Slot> recent_;
};

}  // namespace lh
