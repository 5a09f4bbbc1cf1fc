#pragma once

#include <span>
#include <vector>

namespace lh::sim {

// A queue in one piece, that holds no memory while it is empty. Millions of them mostly are.
template <class T>
class Fifo {
 public:
  bool empty() const { return items_.empty(); }
  std::size_t size() const { return items_.size() - first_; }
  T& front() { return items_[first_]; }
  std::span<T> all() { return std::span(items_).subspan(first_); }

  void push(T item) { items_.push_back(std::move(item)); }
  void append(std::span<const T> more) { items_.insert(items_.end(), more.begin(), more.end()); }
  void pop(std::size_t count = 1) {
    first_ += count;
    if (first_ == items_.size()) {
      *this = {};
    } else if (2 * first_ > items_.size()) {
      items_.erase(items_.begin(), items_.begin() + static_cast<std::ptrdiff_t>(first_));
      first_ = 0;
    }
  }

 private:
  std::vector<T> items_;
  std::size_t first_ = 0;
};

}  // namespace lh::sim
