#pragma once

#include <fmt/format.h>

#include "cast.h"

namespace lh::sim {

// After a fault, circuits may still break because of it.
inline constexpr Duration kSettling = 45s;

// What one check found.
class Finding {
 public:
  // `why` is empty if the case kept the promise.
  void judge(const std::string& why, std::uint64_t cases = 1) {
    checked_ += cases;
    if (!why.empty() && broken_++ < kExamples) examples_.push_back(why);
  }
  Json json() const {
    return {{"checked", checked_}, {"broken", broken_}, {"examples", examples_}};
  }

 private:
  static constexpr std::size_t kExamples = 5;
  std::uint64_t checked_ = 0;
  std::uint64_t broken_ = 0;
  std::vector<std::string> examples_;
};

inline std::string moment(const Cast& cast, Time time) {
  return fmt::format("at {:.3f} s", in_seconds(time - cast.zero));
}

}  // namespace lh::sim
