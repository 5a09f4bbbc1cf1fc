#include "service/succession.h"

namespace lh {
namespace {

constexpr std::uint64_t kPreferred = std::uint64_t{1} << 63;
constexpr Duration kShortestRound = 2500ms;
constexpr Duration kLongestRound = 3500ms;
// Counted in rounds, so that a machine which wakes from sleep asks before it concludes. Long enough
// for a live host to replace a guard or all its points.
constexpr int kMostSilentRounds = 4;
constexpr Duration kCalmLookupGap = 20s;

}  // namespace

Succession::Succession(Scheduler& scheduler, Random& random, RivalPort& port, bool standby)
    : scheduler_(scheduler),
      random_(random),
      port_(port),
      drawn_{random(), random()},
      standby_(standby),
      timer_(scheduler) {
  if (standby) begin(Role::kStandingBy);
}

HostMark Succession::mark() const {
  return {standby_ ? drawn_.host & ~kPreferred : drawn_.host | kPreferred, drawn_.start};
}

void Succession::set_standby(bool standby) {
  if (std::exchange(standby_, standby) && !standby) begin(Role::kServing);
}

void Succession::begin(Role role) {
  role_ = role;
  silent_rounds_ = 0;
  heard_ = listed_ = role == Role::kYielding;
  if (role != Role::kServing) return timer_.start(kShortestRound, [this] { round(); });
  timer_.stop();
  aim_at(std::nullopt);
}

void Succession::aim_at(std::optional<Rival> rival) {
  if (!rival || !rival_ || rival->contents.mark != rival_->contents.mark) {
    knocks_ = {};
    busy_.clear();
  }
  rival_ = std::move(rival);
}

void Succession::meet(const Rival& rival) {
  if (role_ != Role::kServing || rival.contents.mark.start == drawn_.start) return;
  aim_at(rival);
  if (knocks_.size() > 0) return;
  for (const ListedPoint& point : rival.contents.points) knock(point, true);
}

void Succession::round() {
  timer_.start(random_.between(kShortestRound, kLongestRound), [this] { round(); });
  if (!port_.online()) {
    silent_rounds_ = 0;
    heard_ = false;
    return;
  }
  if (++silent_rounds_ > kMostSilentRounds) {
    begin(Role::kServing);
    return on_role();
  }
  // A round after the lookup, whose first hint may not have been its last.
  if (role_ == Role::kYielding && !listed_) {
    role_ = Role::kStandingBy;
    return on_role();
  }
  const bool calm = hears_rival() && !listed_;
  if (!calm || scheduler_.now() >= next_lookup_) {
    next_lookup_ = scheduler_.now() + kCalmLookupGap;
    port_.look_up([this](std::optional<Rival> rival) { found(std::move(rival)); });
  }
  if (!rival_ || rival_->contents.points.empty()) return;
  const std::vector<ListedPoint>& points = rival_->contents.points;
  if (calm && busy_.empty()) return knock(points[random_.below(points.size())], false);
  for (const ListedPoint& point : points) knock(point, listed_);
}

void Succession::found(std::optional<Rival> rival) {
  if (role_ == Role::kServing) return;
  listed_ = rival && rival->contents.mark.start == drawn_.start;
  if (listed_) return;
  const bool is_news = rival && (!rival_ || rival->contents != rival_->contents);
  aim_at(std::move(rival));
  // Without waiting for a round, which might be the last.
  if (is_news) {
    for (const ListedPoint& point : rival_->contents.points) knock(point, false);
  }
}

void Succession::knock(const ListedPoint& point, bool contest) {
  Knock& knock = knocks_.add(port_.knock(point, rival_->is_private, contest));
  knock.on_answer = [this, &knock, relay = point.relay](Knock::Answer answer) {
    knocks_.remove(knock);
    hear(relay, answer);
  };
}

void Succession::hear(const NodeId& point, Knock::Answer answer) {
  if (role_ == Role::kServing) {
    if (answer != Knock::Answer::kAlive || rival_->contents.mark.host <= mark().host) return;
    begin(Role::kYielding);
    return on_role();
  }
  if (answer == Knock::Answer::kNone) return;
  // A flooded host cannot answer, and moving the flood here would not help. One point may lie.
  if (answer == Knock::Answer::kBusy) {
    busy_.insert(point);
    if (2 * busy_.size() <= rival_->contents.points.size()) return;
  }
  busy_.clear();
  silent_rounds_ = 0;
  heard_ = true;
}

}  // namespace lh
