#include "service/resumption.h"

namespace lh {
namespace {

constexpr Duration kOfflinePoll = 1s;

Period period_of(const SavedPublication& saved) { return saved.certificate().period; }

}  // namespace

Resumption::Resumption(const PublicationContext& context, Turnstile& checks, SavedService saved,
                       WallTime now, std::function<Duration()> patience)
    : context_(context),
      checks_(checks),
      saved_(std::move(saved)),
      patience_(std::move(patience)),
      timer_(context.scheduler) {
  const Period last = period_of(saved_.publications.back());
  const Duration left = context.rings.calendar().publishing_deadline(next(last)) - now;
  timer_.start(context.random.between(0s, std::max<Duration>(left, 0s)), [this] { hurry(); });
}

bool Resumption::lists(const std::vector<ListedPoint>& points) const {
  return std::ranges::all_of(points, [this](const ListedPoint& point) {
    return std::ranges::count(saved_.points, point.relay, &SavedPoint::relay) > 0;
  });
}

void Resumption::line_up() {
  if (ticket_ || turn_) return;
  ticket_.emplace(context_.gate, UpkeepGate::Job::kCheck, DescriptorCheck::kWitnesses,
                  [this] { hurry(); });
}

void Resumption::hurry() {
  if (turn_) return;
  if (!context_.online()) return timer_.start(kOfflinePoll, [this] { hurry(); });
  ticket_.reset();
  timer_.stop();
  turn_.emplace(checks_, true, [this] { check(); });
}

void Resumption::check() {
  const std::vector<Period> periods = context_.rings.view().periods();
  const auto present = std::ranges::find_if(saved_.publications, [&](const SavedPublication& one) {
    return !periods.empty() && period_of(one) == periods.front();
  });
  if (present == saved_.publications.end()) return on_done(false);
  check_.emplace(context_, *present, patience_());
  check_->on_done = [this](bool held) { on_done(held); };
}

}  // namespace lh
