#include "ledger.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace lh::flood {
namespace {

// By Outcome. A reply is a miss only if it is late.
constexpr std::array kMissNames{"served_late", "busy_late",       "gone",       "unheard",
                                "refused",     "point_unreached", "point_lost", "rendezvous_lost",
                                "overloaded",  "silent"};
static_assert(kMissNames.size() == static_cast<std::size_t>(Outcome::kMaxValue) + 1);

}  // namespace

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
  if (outcome == Outcome::kOverloaded) longest_refusal_ = std::max(longest_refusal_, wait);
}

void Ledger::time_from_point(Outcome outcome, Duration wait) {
  if (outcome == Outcome::kSilent) ++silent_at_point_;
  if (wait > kLongestFromPoint) ++late_from_point_;
  longest_from_point_ = std::max(longest_from_point_, wait);
}

bool Ledger::balanced() const {
  return sent_ > 0 && sent_ == count(Outcome::kServed) + count(Outcome::kBusy) && surplus_ == 0 &&
         longest_ <= kLongestWait;
}

Json Ledger::summary() const {
  auto waits = waits_;
  std::sort(waits.begin(), waits.end());
  const auto percentile = [&](std::size_t percent) {
    return waits.empty() ? 0 : in_seconds(waits[(waits.size() - 1) * percent / 100]);
  };
  Json misses = Json::array();
  for (const auto& [miss, count] : misses_) {
    misses.push_back({miss.at_s, kMissNames.at(static_cast<std::size_t>(miss.outcome)), miss.stage,
                      miss.guard, miss.point, count});
  }
  return {{"balanced", balanced()},
          {"sent", sent_},
          {"served", count(Outcome::kServed)},
          {"busy", count(Outcome::kBusy)},
          {"gone", count(Outcome::kGone)},
          {"unheard", count(Outcome::kUnheard)},
          {"refused", count(Outcome::kRefused)},
          {"lost", count(Outcome::kPointUnreached) + count(Outcome::kPointLost) +
                       count(Outcome::kRendezvousLost)},
          {"overloaded", count(Outcome::kOverloaded)},
          {"longest_refusal_s", in_seconds(longest_refusal_)},
          {"answered_afterwards", answers_afterwards_},
          {"silent", count(Outcome::kSilent)},
          {"silent_at_point", silent_at_point_},
          {"late_from_point", late_from_point_},
          {"unsent", unsent_},
          {"repeats_refused_by_guards", refused_repeats_},
          {"longest_from_point_s", in_seconds(longest_from_point_)},
          {"repeated",
           {{"gone", repeats(Outcome::kGone)},
            {"unheard", repeats(Outcome::kUnheard)},
            {"refused", repeats(Outcome::kRefused)},
            {"point_unreached", repeats(Outcome::kPointUnreached)},
            {"point_lost", repeats(Outcome::kPointLost)},
            {"rendezvous_lost", repeats(Outcome::kRendezvousLost)},
            {"silent", repeats(Outcome::kSilent)}}},
          {"repeated_by_point", repeats_by_point_},
          {"circuits_by_guard", circuits_by_guard_},
          {"misses", misses},
          {"surplus", surplus_},
          {"paid", paid_},
          {"paid_and_served", paid_served_},
          {"highest_effort", highest_effort_},
          {"wait_s", {{"p50", percentile(50)}, {"p99", percentile(99)}, {"max", percentile(100)}}}};
}

}  // namespace lh::flood
