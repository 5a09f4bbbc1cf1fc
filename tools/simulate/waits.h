#pragma once

#include "base/json.h"
#include "cast.h"

namespace lh::sim {

// The requests of a run that has ended, by group and slice.
class Waits {
 public:
  explicit Waits(const Cast& cast);

  // Of the slices from `first` to before `end`: every group that had a request there.
  Json groups(std::size_t first, std::size_t end) const;
  // Null if it had none.
  Json group(const std::string& name, std::size_t first, std::size_t end) const;
  std::vector<const RequestRecord*> requests(const std::string& group) const;
  // Of every entry of kind `visits`, whether counted apart or not.
  std::uint64_t visits() const { return visits_; }

 private:
  using Slices = std::vector<std::vector<const RequestRecord*>>;
  void add(const Member& client, const RequestRecord& request);

  const Cast& cast_;
  std::map<std::string, Slices> groups_;
  std::uint64_t visits_ = 0;
};

// To six places, so that the report is easy to read.
double rounded(double value);

}  // namespace lh::sim
