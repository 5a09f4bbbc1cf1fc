#pragma once

#include <memory>
#include <span>
#include <vector>

namespace lh::sim {

// A queue in one piece, that is only a null pointer while it is empty. Millions of them mostly are.
template <class T>
class Fifo {
 public:
  bool empty() const { return !held_; }
  std::size_t size() const { return held_ ? held_->items.size() - held_->first : 0; }
  T& front() { return held_->items[held_->first]; }
  std::span<T> all() {
    return held_ ? std::span(held_->items).subspan(held_->first) : std::span<T>();
  }

  void push(T item) { items().push_back(std::move(item)); }
  void append(std::span<const T> more) {
    if (!more.empty()) items().insert(items().end(), more.begin(), more.end());
  }
  void pop(std::size_t count = 1) {
    auto& [items, first] = *held_;
    first += count;
    if (first == items.size()) {
      held_.reset();
    } else if (2 * first > items.size()) {
      items.erase(items.begin(), items.begin() + static_cast<std::ptrdiff_t>(first));
      first = 0;
    }
  }

 private:
  struct Held {
    std::vector<T> items;
    std::size_t first = 0;
  };

  std::vector<T>& items() {
    if (!held_) held_ = std::make_unique<Held>();
    return held_->items;
  }

  std::unique_ptr<Held> held_;
};

}  // namespace lh::sim
