#pragma once

#include <map>
#include <memory>
#include <string>

namespace lh {

// Shares out the last eighth of some room, so that whoever fills the rest cannot shut the others
// out. Nobody gets more of that eighth than it leaves free, which is half at most.
//
// Places that were taken before then count against nobody. A refusal would otherwise show, to
// whoever can fill the room, whom the others had been using it for.
class LastPlaces {
 public:
  // Keep the result for as long as the place is in use. Null if there is none for that owner.
  std::shared_ptr<void> take(const std::string& owner, std::size_t left, std::size_t all) {
    if (left > all / 8) return counts_;
    const auto held = counts_->find(owner);
    if (left <= (held != counts_->end() ? held->second : 0)) return nullptr;
    const auto count = counts_->try_emplace(owner).first;
    ++count->second;
    return {counts_.get(), [counts = counts_, count](void* /*unused*/) {
              if (--count->second == 0) counts->erase(count);
            }};
  }

 private:
  using Counts = std::map<std::string, std::size_t>;
  const std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

}  // namespace lh
