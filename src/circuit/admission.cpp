#include "circuit/admission.h"

namespace lh {
namespace {

constexpr Duration kPoll = 100ms;
// For so long, one answer serves all visits.
constexpr Duration kAnswerKeeps = 1s;
// Before another draw. The more visits lose, the less often each may ask.
constexpr Duration kLeastPause = 1s;
constexpr Duration kMostPause = 6s;

wire::Luck draw_luck(Random& random) { return static_cast<wire::Luck>(random.below(wire::kLucks)); }

}  // namespace

VisitAdmission::VisitAdmission(Origin& origin, Colour colour)
    : origin_(origin), colour_(colour), luck_(draw_luck(origin.random())), poll_(origin.loop()) {}

void VisitAdmission::await(Task begin) {
  begin_ = std::move(begin);
  review();
}

// The guard may change meanwhile, and then the next one is asked.
void VisitAdmission::review() {
  poll_.start(kPoll, [this] { review(); });
  const Time now = origin_.loop().now();
  const auto trunk = origin_.guard_trunk(colour_);
  const bool known = trunk && now < trunk->told_at() + kAnswerKeeps;
  const bool waits = trunk && trunk->rations();
  if (known && luck_ >= trunk->terms().least_luck) {
    poll_.stop();
    // Or it would use a stem, and then stall.
    if (begin_ && trunk->terms().effort > 0) {
      return trunk->purse().await(lifetime_, [this] { std::exchange(begin_, nullptr)(); });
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

void VisitAdmission::ask(const std::shared_ptr<Trunk>& trunk) {
  asked_ = trunk;
  luck_ = draw_luck(origin_.random());
  trunk->ask_for_terms(
      trunk->rations() ? std::nullopt : std::optional(luck_),
      lifetime_.guard([this, raw = trunk.get()] {
        const Duration pause = kLeastPause + kMostPause * raw->terms().least_luck / wire::kLucks;
        asked_.reset();
        next_question_ = origin_.loop().now() + origin_.random().between(pause * 2 / 3, pause);
        if (poll_.running()) review();
      }));
}

}  // namespace lh
