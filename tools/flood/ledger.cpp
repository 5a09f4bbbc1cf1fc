#include "ledger.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace lh::flood {

void Ledger::open(unsigned effort) {
  ++sent_;
  if (effort > 0) ++paid_;
  highest_effort_ = std::max(highest_effort_, effort);
}

void Ledger::repeat(Outcome outcome, const std::string& point) {
  ++repeats_[static_cast<std::size_t>(outcome)];
  ++repeats_by_point_[point];
}

void Ledger::close(Outcome outcome, bool paid, Duration wait) {
  ++counts_[static_cast<std::size_t>(outcome)];
  if (paid && outcome == Outcome::kServed) ++paid_served_;
  waits_.push_back(wait);
  longest_ = std::max(longest_, wait);
}

bool Ledger::balanced() const {
  return sent_ > 0 && sent_ == count(Outcome::kServed) + count(Outcome::kBusy) && surplus_ == 0 &&
         longest_ <= kLongestWait;
}

Json Ledger::named(const Counts& counts) {
  constexpr std::array kNames{
      "served",          "busy",  "gone", "refused", "point_unreached", "point_lost",
      "rendezvous_lost", "silent"};
  static_assert(kNames.size() == Counts().size());
  Json json = Json::object();
  for (std::size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] > 0) json[kNames[i]] = counts[i];
  }
  return json;
}

Json Ledger::summary() const {
  auto waits = waits_;
  std::sort(waits.begin(), waits.end());
  const auto percentile = [&](std::size_t percent) {
    return waits.empty() ? 0 : in_seconds(waits[(waits.size() - 1) * percent / 100]);
  };
  return {{"balanced", balanced()},
          {"sent", sent_},
          {"ended", named(counts_)},
          {"repeated", named(repeats_)},
          {"repeated_by_point", repeats_by_point_},
          {"surplus", surplus_},
          {"paid", paid_},
          {"paid_and_served", paid_served_},
          {"highest_effort", highest_effort_},
          {"wait_s", {{"p50", percentile(50)}, {"p99", percentile(99)}, {"max", percentile(100)}}}};
}

}  // namespace lh::flood
