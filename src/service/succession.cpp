#include "service/succession.h"

#include "directory/rank.h"

namespace lh {
namespace {

constexpr std::uint64_t kPreferred = std::uint64_t{1} << 63;
// Ranks are drawn from bands. A host that has learned nothing of the others is in the low one, or
// in the high one if it takes over. A host that knows itself to be the first is in the middle.
constexpr std::uint64_t kBand = kPreferred / 8;
constexpr std::uint64_t kLowRanks = kBand;
constexpr std::uint64_t kMiddleRanks = 3 * kBand;
constexpr std::uint64_t kHighRanks = 6 * kBand;
constexpr Duration kShortestRound = 2500ms;
constexpr Duration kLongestRound = 3500ms;
// Counted in rounds, so that a machine which wakes from sleep asks before it concludes. Long enough
// for a live host to replace a guard or all its points.
constexpr int kMostSilentRounds = 4;
constexpr Duration kCalmLookupGap = 20s;
// Time to outbid a host's descriptors for each period.
constexpr Duration kRememberPassing = 20s;

bool ranks_as_standby(const Rival& rival) { return rival.contents.mark.host < kPreferred; }

}  // namespace

Succession::Succession(Scheduler& scheduler, Random& random, RivalPort& port, Precedence precedence)
    : scheduler_(scheduler),
      random_(random),
      port_(port),
      start_(random()),
      precedence_(precedence),
      rank_((precedence == Precedence::kTakeOver ? kHighRanks : kLowRanks) + random.below(kBand)),
      timer_(scheduler) {
  if (is_standby()) begin(Role::kStandingBy);
}

HostMark Succession::mark() const { return {is_standby() ? rank_ : rank_ | kPreferred, start_}; }

void Succession::rank_beside(std::uint64_t rival, bool above) {
  if (is_standby() || rival < kPreferred) return;
  const std::uint64_t theirs = rival - kPreferred;
  const std::uint64_t step = 1 + random_.below(kLongestRankStep);
  rank_ = above ? std::min(theirs + step, kPreferred - 1) : theirs - std::min(theirs, step);
}

void Succession::set_precedence(Precedence precedence) {
  const Precedence before = std::exchange(precedence_, precedence);
  if (before == precedence) return;
  const bool watching = role_ == Role::kYielding || role_ == Role::kStandingBy;
  if (precedence == Precedence::kTakeOver) {
    rank_ = kHighRanks + random_.below(kBand);
    rank_beside(highest_rival_, true);
    if (watching || (role_ == Role::kLooking && rival_)) begin(Role::kServing);
  } else if (watching) {
    if (rival_) rank_beside(rival_->contents.mark.host, false);
    if (before == Precedence::kStandby && !hears_rival()) begin(Role::kServing);
  }
}

// Clients take a rank just below their host's for its restart, and then give up its streams.
void Succession::rank_apart_from(const Rival& rival) {
  const std::uint64_t theirs = rival.contents.mark.host;
  if (mark().host < theirs && theirs - mark().host <= kLongestRankStep)
    rank_ -= std::min(rank_, kLongestRankStep);
}

void Succession::look_again() {
  if (role_ == Role::kServing) turn_to(Role::kLooking);
}

void Succession::wait_for_rival() {
  const bool returning = role_ == Role::kLooking && ranked_;
  // After an absence its links may have to be made again.
  timer_.start((returning ? 2 : 1) * port_.patience(), [this, returning] {
    // It will be told to look once it is back.
    if (returning && !port_.online()) return;
    pass_rival();
  });
}

void Succession::pass_rival() {
  timer_.stop();
  if (rival_) {
    passed_ = rival_->contents.mark;
    passed_until_ = scheduler_.now() + kRememberPassing;
  }
  if (role_ != Role::kServing) return turn_to(Role::kServing);
  displace(*rival_, all_say_gone());
}

void Succession::look() {
  looked_up_ = false;
  wait_for_rival();
  port_.look_up([this](std::optional<Rival> rival) { found(std::move(rival)); },
                [this] {
                  looked_up_ = true;
                  end_look_if_sure();
                });
}

// A quiet host may for minutes keep only one of its listed points, so a majority shows nothing.
bool Succession::all_say_gone() const {
  return rival_ && gone_.size() >= rival_->contents.points.size();
}

void Succession::note_published() {
  // Only a live host could displace that descriptor.
  passed_until_ = {};
  for (auto& [start, contest] : contests_) contest.begin();
}

void Succession::displace(const Rival& rival, bool said_gone) {
  const std::uint64_t start = rival.contents.mark.start;
  contests_.erase(start);
  Contest& contest =
      contests_.try_emplace(start, scheduler_, port_, rival, said_gone).first->second;
  contest.on_end = [this, start](bool alive) {
    const Rival ended = contests_.extract(start).mapped().rival();
    if (!alive || role_ != Role::kServing || ended.contents.mark.host <= mark().host) return;
    aim_at(ended);
    turn_to(Role::kYielding);
  };
}

void Succession::end_look_if_sure() {
  if (role_ == Role::kLooking && looked_up_ && knocks_.size() == 0) pass_rival();
}

void Succession::turn_to(Role role) {
  const Role before = role_;
  begin(role);
  on_role(before);
}

void Succession::begin(Role role) {
  if (role == Role::kServing && rival_) displace(*rival_, all_say_gone());
  if (role == Role::kServing && rival_ && role_ != Role::kLooking) rank_apart_from(*rival_);
  const auto met = std::exchange(met_, std::nullopt);
  role_ = role;
  silent_rounds_ = 0;
  heard_ = listed_ = role == Role::kYielding;
  if (role == Role::kYielding || role == Role::kStandingBy) {
    // The host that it leaves the address to may know nothing of those that this one displaced.
    if (rival_) contests_.erase(rival_->contents.mark.start);
    note_published();
    return timer_.start(kShortestRound, [this] { round(); });
  }
  ranked_ = true;
  timer_.stop();
  aim_at(std::nullopt);
  if (met) meet(*met);
}

void Succession::aim_at(std::optional<Rival> rival) {
  if (!rival || !rival_ || rival->contents.mark != rival_->contents.mark) {
    knocks_ = {};
    busy_.clear();
    gone_.clear();
  }
  rival_ = std::move(rival);
}

void Succession::meet(const Rival& rival) {
  const HostMark& theirs = rival.contents.mark;
  if (theirs.start == start_) return;
  highest_rival_ = std::max(highest_rival_, theirs.host);
  if (role_ == Role::kLooking) met_ = rival;
  if (role_ != Role::kServing) return;
  const bool passed = theirs == passed_ && scheduler_.now() < passed_until_;
  const auto held = contests_.find(theirs.start);
  displace(rival, passed && held != contests_.end() && held->second.said_gone());
  if (passed) return;
  aim_at(rival);
  if (may_publish()) wait_for_rival();
  if (knocks_.size() > 0) return;
  gone_.clear();
  for (const ListedPoint& point : rival.contents.points) knock(point, false);
}

void Succession::round() {
  timer_.start(random_.between(kShortestRound, kLongestRound), [this] { round(); });
  if (!port_.online()) {
    silent_rounds_ = 0;
    heard_ = false;
    return;
  }
  // The rival is not silent for as long as this host is too busy to ask.
  if (port_.awaits_turn()) return;
  // Silence may be an outage of its own that it has not noticed. So it knocks again when the
  // publisher meets that descriptor, over a line that has just worked.
  if (++silent_rounds_ > kMostSilentRounds)
    return all_say_gone() ? pass_rival() : turn_to(Role::kServing);
  // A round after the lookup, whose first hint may not have been its last.
  if (role_ == Role::kYielding && !listed_) {
    role_ = Role::kStandingBy;
    return on_role(Role::kYielding);
  }
  const bool calm = hears_rival() && !listed_;
  if (!calm || scheduler_.now() >= next_lookup_) {
    next_lookup_ = scheduler_.now() + kCalmLookupGap;
    port_.look_up_in_turn([this](std::optional<Rival> rival) { found(std::move(rival)); });
  }
  if (!rival_ || rival_->contents.points.empty()) return;
  const std::vector<ListedPoint>& points = rival_->contents.points;
  if (calm && busy_.empty()) return knock(points[random_.below(points.size())], false);
  for (const ListedPoint& point : points) knock(point, listed_);
}

void Succession::found(std::optional<Rival> rival) {
  if (rival && rival->contents.mark.start != start_)
    highest_rival_ = std::max(highest_rival_, rival->contents.mark.host);
  if (role_ == Role::kServing) {
    if (rival && rival->contents.mark.start != start_) displace(*rival, false);
    return;
  }
  listed_ = rival && rival->contents.mark.start == start_;
  if (listed_) return;
  const bool looking = role_ == Role::kLooking;
  const bool returning = looking && ranked_;
  if (returning && (!rival || rival->contents.mark.host <= mark().host)) {
    return aim_at(std::nullopt);
  }
  if (looking && !returning && (!rival || ranks_as_standby(*rival))) {
    // Another may be starting at this moment, and finding none too.
    const std::uint64_t lead = precedence_ == Precedence::kTakeOver ? kBand : 0;
    rank_ = kMiddleRanks + lead + random_.below(kBand);
    return aim_at(std::nullopt);
  }
  const bool is_news = rival && (!rival_ || rival->contents != rival_->contents);
  aim_at(std::move(rival));
  if (!is_news) return;
  const bool takes_over = looking && !returning && precedence_ == Precedence::kTakeOver;
  if (role_ != Role::kYielding && !returning) rank_beside(rival_->contents.mark.host, takes_over);
  if (takes_over) {
    // It knocks when the publisher meets that descriptor.
    displace(*rival_, false);
    return aim_at(std::nullopt);
  }
  if (looking) {
    gone_.clear();
    wait_for_rival();
  }
  // Without waiting for a round, which might be the last.
  for (const ListedPoint& point : rival_->contents.points) knock(point, false);
}

void Succession::knock(const ListedPoint& point, bool contest) {
  Knock& knock = knocks_.add(port_.knock(point, rival_->is_private, contest));
  knock.on_answer = [this, &knock, relay = point.relay](Knock::Answer answer) {
    knocks_.remove(knock);
    hear(relay, answer);
  };
}

void Succession::hear(const NodeId& point, Knock::Answer answer) {
  if (answer == Knock::Answer::kGone) gone_.insert(point);
  if (role_ == Role::kServing) {
    const bool alive = answer == Knock::Answer::kAlive;
    if (alive && rival_->contents.mark.host > mark().host) return turn_to(Role::kYielding);
    if (!may_publish() && (alive || knocks_.size() == 0)) pass_rival();
    return;
  }
  if (answer == Knock::Answer::kBusy) busy_.insert(point);
  // A flooded host cannot answer, and moving the flood here would not help. One point may lie.
  const bool flooded =
      answer == Knock::Answer::kBusy && 2 * busy_.size() > rival_->contents.points.size();
  if (answer != Knock::Answer::kAlive && !flooded) return end_look_if_sure();
  const bool was_looking = role_ == Role::kLooking;
  if (was_looking) begin(Role::kStandingBy);
  busy_.clear();
  gone_.clear();
  silent_rounds_ = 0;
  heard_ = true;
  if (was_looking) on_role(Role::kLooking);
}

}  // namespace lh
