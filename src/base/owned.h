#pragma once

#include <memory>

#include "base/hash_map.h"

namespace lh {

// Holds objects that live until they say that they are done.
template <class T>
class Owned {
 public:
  T& add(std::unique_ptr<T> item) {
    T& added = *item;
    items_.emplace(&added, std::move(item));
    return added;
  }
  // Destroys the item, unless the caller keeps it.
  std::unique_ptr<T> remove(const T& item) { return std::move(items_.extract(&item).mapped()); }
  std::size_t size() const { return items_.size(); }

 private:
  HashMap<const T*, std::unique_ptr<T>> items_;
};

}  // namespace lh
