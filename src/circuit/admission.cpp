#include "circuit/admission.h"

#include <cmath>

namespace lh {
namespace {

// Before another draw. The more visits lose, the less often each may ask.
constexpr Duration kLeastPause = 1s;
constexpr Duration kMostPause = 6s;
// In a surge the losers' questions are a tenth of all packets. So a draw is not worth one if it
// would lose even at this many times the share that the guard has lately stated.
constexpr int kMostEasing = 2;
// In a surge the share of draws that win is below this, and any more would fill the network again.
constexpr double kShareInSurge = 0.15;
constexpr double kDrawsForWholeShare = 40;

// The best of that many.
wire::Luck draw_luck(Random& random, int draws = 1) {
  std::uint64_t best = 0;
  while (draws-- > 0) best = std::max(best, random.below(wire::kLucks));
  return static_cast<wire::Luck>(best);
}

// Those who have waited go first, so that a short overload delays visits and fails few.
// See journal/upkeep-that-yields.md.
int later_draws(wire::Luck least) {
  const double share = 1 - static_cast<double>(least) / wire::kLucks;
  return 1 +
         static_cast<int>(std::ceil(kDrawsForWholeShare * std::max(share - kShareInSurge, 0.0)));
}

}  // namespace

VisitAdmission::VisitAdmission(Origin& origin, Colour colour)
    : origin_(origin), colour_(colour), luck_(draw_luck(origin.random())), poll_(origin.loop()) {}

void VisitAdmission::await(Task begin) {
  begin_ = std::move(begin);
  review();
}

// The guard may change meanwhile, and then the next one is asked.
void VisitAdmission::review() {
  poll_.start(kRoomPoll, [this] { review(); });
  const Time now = origin_.loop().now();
  const auto trunk = origin_.guard_trunk(colour_);
  const bool known = trunk && trunk->is_just_told();
  const bool waits = trunk && !trunk->lets_visit_begin();
  if (known && luck_ >= trunk->terms().least_luck) {
    poll_.stop();
    // Or it would use a stem, and then stall.
    if (begin_ && trunk->terms().effort > 0) {
      paying_ = trunk;
      return trunk->purse().await(lifetime_, Rank::kVisit, [this] {
        const auto paid = std::move(paying_);
        std::exchange(begin_, nullptr)();
      });
    }
  } else if (known && !begin_) {
    poll_.stop();
    return on_revoked();
  } else {
    if (trunk && !known && now >= next_question_ && trunk != asked_.lock()) ask(trunk);
    if (waits) return;
  }
  if (begin_) std::exchange(begin_, nullptr)();
}

void VisitAdmission::pause(wire::Luck least) {
  const Duration longest = kLeastPause + kMostPause * least / wire::kLucks;
  next_question_ = origin_.loop().now() + origin_.random().between(longest * 2 / 3, longest);
}

void VisitAdmission::ask(const std::shared_ptr<Trunk>& trunk) {
  const wire::Luck least = trunk->terms().least_luck;
  luck_ = draw_luck(origin_.random(), next_question_ == Time::min() ? 1 : later_draws(least));
  const bool lately = origin_.loop().now() < trunk->told_at() + kLeastPause + kMostPause;
  if (lately && wire::kLucks - luck_ > kMostEasing * (wire::kLucks - least)) return pause(least);
  asked_ = trunk;
  trunk->ask_for_terms(trunk->lets_visit_begin() ? std::optional(luck_) : std::nullopt,
                       lifetime_.guard([this, raw = trunk.get()] {
                         asked_.reset();
                         pause(raw->terms().least_luck);
                         if (poll_.running()) review();
                       }));
}

}  // namespace lh
