#pragma once

#include <list>

#include "base/hash_map.h"

namespace lh {

// A map that holds at most `limit` values, and drops the one used longest ago to make room.
template <class Key, class Value>
class Lru {
 public:
  explicit Lru(std::size_t limit) : limit_(limit) {}

  // Counts as a use. The pointer is good until the next `put` or `erase`.
  Value* find(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    order_.splice(order_.begin(), order_, found->second);
    return &found->second->second;
  }

  Value& put(const Key& key, Value value) {
    erase(key);
    if (order_.size() == limit_) erase(Key(order_.back().first));
    order_.emplace_front(key, std::move(value));
    index_.emplace(key, order_.begin());
    return order_.front().second;
  }

  void erase(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return;
    order_.erase(found->second);
    index_.erase(found);
  }

  std::size_t size() const { return order_.size(); }

 private:
  using Order = std::list<std::pair<Key, Value>>;
  std::size_t limit_;
  Order order_;
  HashMap<Key, typename Order::iterator> index_;
};

}  // namespace lh
