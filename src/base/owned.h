#pragma once

#include <list>
#include <memory>

#include "base/hash_map.h"

namespace lh {

// Holds objects that live until they say that they are done. The rest are destroyed oldest first.
template <class T>
class Owned {
 public:
  T& add(std::unique_ptr<T> item) {
    T& added = *item;
    places_.emplace(&added, items_.insert(items_.end(), std::move(item)));
    return added;
  }
  // Destroys the item, unless the caller keeps it.
  std::unique_ptr<T> remove(const T& item) {
    const auto place = places_.extract(&item).mapped();
    std::unique_ptr<T> removed = std::move(*place);
    items_.erase(place);
    return removed;
  }
  std::size_t size() const { return items_.size(); }

 private:
  using Items = std::list<std::unique_ptr<T>>;
  HashMap<const T*, typename Items::iterator> places_;
  Items items_;
};

}  // namespace lh
