#pragma once

#include <map>

#include "base/hash_map.h"
#include "base/scheduler.h"

namespace lh {

// A map whose entries go when their time is up. An entry costs about 100 bytes besides its own.
template <class Key, class Value>
class Expiring {
 public:
  Expiring(Scheduler& scheduler, std::size_t most)
      : scheduler_(scheduler), most_(most), timer_(scheduler) {}

  std::size_t size() const { return entries_.size(); }
  bool full() const { return entries_.size() >= most_; }

  // If it is full, the entry that was next to go goes now.
  void put(const Key& key, Value value, Duration life) {
    take(key);
    if (full()) take(order_.begin()->second);
    const auto place = order_.emplace(scheduler_.now() + life, key);
    entries_.emplace(key, Entry{std::move(value), place});
    if (place == order_.begin()) expire();
  }

  const Value* find(const Key& key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : &found->second.value;
  }

  std::optional<Value> take(const Key& key) {
    const auto found = entries_.extract(key);
    if (!found) return std::nullopt;
    order_.erase(found.mapped().place);
    return std::move(found.mapped().value);
  }

 private:
  using Order = std::multimap<Time, Key>;
  struct Entry {
    Value value;
    typename Order::iterator place;
  };

  void expire() {
    while (!order_.empty() && order_.begin()->first <= scheduler_.now()) {
      take(order_.begin()->second);
    }
    if (!order_.empty()) timer_.start_at(order_.begin()->first, [this] { expire(); });
  }

  Scheduler& scheduler_;
  std::size_t most_;
  HashMap<Key, Entry> entries_;
  Order order_;
  Timer timer_;
};

}  // namespace lh
