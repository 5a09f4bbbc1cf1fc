#include "intro/point_set.h"

#include <algorithm>

namespace lh {
namespace {

// A point sees how busy its service is, so none is kept for ever.
constexpr Duration kShortestTerm = 18h;
constexpr Duration kLongestTerm = 24h;
// For clients that have the old descriptor.
constexpr Duration kRetiredFor = 10min;

// To save a revision, a descriptor waits a usual dial's time for points that are on their way.
// Where relays are full, dials are slow and uneven, so a new service waits this many times as long
// as its first took.
constexpr int kFirstDialsInGather = 3;
constexpr Duration kLongestStart = 10s;
constexpr Duration kCalmReview = 1min;
constexpr Duration kShortReview = 1s;
// After so long with no introduction, its points are reviewed only when due. Each service goes
// by its own, or a point could tell that another on the same host has a visitor.
constexpr Duration kUnvisitedAfter = 15min;
constexpr std::size_t kMostShunned = 8;
// A new point needs a new descriptor, and so costs six times what an old one does. Relays that are
// marked down often come back, so a spare point waits this part of the spread for its own. But not
// after a long absence.
constexpr int kGracesInSpread = 3;

// Introductions a second, from which on a missing point would hold up many visitors.
constexpr double kPopular = 0.1;

// Introductions a second that one point should have at most, and the kB/s of its relay's weight for
// each. One takes about 3 kB. The rest is for a crowd that grows while a descriptor is published.
constexpr double kLoadedRate = 300;
constexpr double kWeightForEach = 16;
constexpr double kLeastLoadedRate = 10;
// A point is also added for each kLoadedFor in which the host is full. All that were added are
// given up after kCalmFor without load.
constexpr Duration kLoadedFor = 5s;
constexpr Duration kCalmFor = 30min;

}  // namespace

PointSet::PointSet(const PointContext& context, std::size_t most)
    : context_(context), most_(most), review_(context.scheduler), gather_(context.scheduler) {
  start_afresh();
}

void PointSet::start_afresh() {
  clear();
  start_.emplace(context_.pace.starts(), false, [this] {
    begun_ = context_.scheduler.now();
    review_soon();
  });
}

std::vector<SavedPoint> PointSet::saved() const {
  std::vector<SavedPoint> all;
  for (const Entry& entry : points_) {
    if (std::ranges::count(listed_, entry.point.listing()) == 0) continue;
    if (entry.disclosed) return {};
    // To the hour, so that it is the same each time.
    const auto ends = context_.scheduler.wall() + (entry.ends - context_.scheduler.now());
    all.push_back(
        {entry.point.relay(), entry.point.secrets(), std::chrono::floor<std::chrono::hours>(ends)});
  }
  return all.size() == listed_.size() ? all : std::vector<SavedPoint>();
}

void PointSet::restore(const std::vector<SavedPoint>& saved) {
  const Time now = context_.scheduler.now();
  start_.reset();
  begun_ = now;
  for (const auto& [relay, secrets, ends] : saved) {
    add(relay, now + std::min<Duration>(ends - context_.scheduler.wall(), kLongestTerm), secrets);
    listed_.push_back(points_.back().point.listing());
  }
  if (saved.size() > kUsualPoints) {
    wanted_ = saved.size();
    load_seen_ = now;
  }
  review_soon();
}

void PointSet::review_soon() {
  review_.start(0s, [this] { review(); });
}

void PointSet::wake() {
  for (Entry& entry : points_) entry.point.wake();
  review_soon();
}

void PointSet::offer_early_keys() {
  for (Entries* entries : {&points_, &retired_}) {
    for (Entry& entry : *entries) entry.point.offer_early_key();
  }
}

void PointSet::set_most(std::size_t most) {
  most_ = most;
  review_soon();
}

void PointSet::set_frozen(bool frozen) {
  if (std::exchange(frozen_, frozen) && !frozen) review_soon();
}

void PointSet::withdraw() {
  withdrawn_ = true;
  for (Entries* entries : {&points_, &retired_}) {
    for (Entry& entry : *entries) entry.point.withdraw();
  }
}

void PointSet::close() {
  withdraw();
  clear();
}

void PointSet::clear() {
  start_.reset();
  begun_.reset();
  gather_.stop();
  points_.clear();
  retired_.clear();
  listed_.clear();
}

void PointSet::renew() {
  for (Entries* entries : {&points_, &retired_}) {
    for (Entry& entry : *entries) entry.disclosed = true;
  }
  review_soon();
}

void PointSet::note_published() {
  const auto is_listed = [this](const Entry& entry) {
    return entry.disclosed && std::ranges::count(listed_, entry.point.listing()) > 0;
  };
  if (std::ranges::any_of(points_, is_listed) || std::ranges::any_of(retired_, is_listed)) return;
  retired_.remove_if([](const Entry& entry) { return entry.disclosed; });
}

std::size_t PointSet::working(const std::vector<ListedPoint>& listed) const {
  const auto works = [&](const Entry& entry) {
    return entry.point.working() && std::ranges::count(listed, entry.point.listing()) > 0;
  };
  return std::ranges::count_if(points_, works) + std::ranges::count_if(retired_, works);
}

bool PointSet::popular() const {
  return popularity_.per_second(context_.scheduler.now()) >= kPopular;
}

void PointSet::review() {
  if (!begun_) return;
  const Time now = context_.scheduler.now();
  if (!context_.network.online()) begun_ = now;
  if (now >= *begun_ + kLongestStart) start_.reset();
  retired_.remove_if([&](const Entry& entry) {
    return now >= entry.ends || (entry.point.failing() && !frozen_) || entry.point.spent();
  });
  wanted_ = now - load_seen_ >= kCalmFor ? kUsualPoints : std::min(wanted_, most_);
  for (Entry& entry : points_) {
    const bool down = !context_.network.is_up(entry.point.relay());
    entry.down_since = down ? std::min(entry.down_since, now) : Time::max();
  }
  const auto is_registered = [](const Entry& entry) { return entry.point.registered(); };
  // What broke the others may have frozen the last.
  const auto registered = std::ranges::count_if(points_, is_registered);
  if (std::exchange(registered_, registered) > registered && registered <= 1) {
    for (Entry& entry : points_) entry.point.check();
  }
  bare_since_ =
      std::ranges::any_of(points_, is_registered) ? Time::max() : std::min(bare_since_, now);
  if (context_.network.online()) {
    replace_failed();
    if (!frozen_) retire_worn();
    fill();
  }
  give_turns();
  const bool whole = points_.size() >= wanted_ && working(listed_) > 0 &&
                     std::ranges::none_of(points_, &Entry::down);
  review_.start_at(std::min(whole ? next_calm_review() : now + kShortReview, probe_if_quiet()),
                   [this] { review(); });
  announce(false);
}

bool PointSet::is_unvisited() const {
  return !frozen_ && context_.scheduler.now() >= visited_ + kUnvisitedAfter;
}

Time PointSet::next_calm_review() const {
  const Time now = context_.scheduler.now();
  if (!is_unvisited() || wanted_ > kUsualPoints) return now + kCalmReview;
  Time next = Time::max();
  for (const Entries* entries : {&points_, &retired_}) {
    for (const Entry& entry : *entries) {
      const bool is_well = entry.point.registered() && entry.ends > now;
      next = std::min(next, is_well ? entry.ends : now + kCalmReview);
    }
  }
  return next;
}

// One point at a time, so that each has its turn. Returns when to look again.
Time PointSet::probe_if_quiet() {
  Point* stalest = nullptr;
  Time trusted{};
  for (Entry& entry : points_) {
    Point& point = entry.point;
    if (point.probing()) return Time::max();
    if (!point.registered()) continue;
    trusted = std::max(trusted, point.trusted_until());
    if (stalest == nullptr || point.trusted_until() < stalest->trusted_until()) stalest = &point;
  }
  if (stalest == nullptr) return Time::max();
  if (context_.scheduler.now() < trusted) return trusted;
  stalest->probe();
  return Time::max();
}

void PointSet::replace_failed() {
  const Time now = context_.scheduler.now();
  const auto is_usable = [](const Entry& entry) {
    return !entry.down() && entry.point.ever_registered() && !entry.point.failing();
  };
  const bool may_wait =
      !popular() && bare_since_ > now - kLongAbsence && std::ranges::any_of(points_, is_usable);
  const Duration grace = may_wait ? context_.pace.spread() / kGracesInSpread : 0s;
  // When all fail, the sessions may have lost their paths too, and could not be told of new points.
  const bool kept = frozen_ && working(listed_) == 0;
  const auto give_up = [&](const Entry& entry) {
    if (entry.down()) {
      return now >= entry.down_since + grace || !entry.point.ever_registered() || entry.disclosed;
    }
    if (kept || !entry.point.failing() || !replacements_.try_spend(now)) return false;
    if (shunned_.size() == kMostShunned) shunned_.erase(shunned_.begin());
    shunned_.push_back(entry.point.relay());
    return true;
  };
  for (auto next = points_.begin(); next != points_.end();) {
    const auto entry = next++;
    if (!give_up(*entry)) continue;
    // A session that is out of touch hears of no new point, and has no descriptor to turn to.
    if (frozen_ && entry->point.ever_registered()) {
      retire(entry);
    } else {
      points_.erase(entry);
    }
  }
}

void PointSet::retire_worn() {
  for (auto next = points_.begin(); next != points_.end();) {
    const auto entry = next++;
    if (points_.size() > wanted_ || context_.scheduler.now() >= entry->ends) {
      retire(entry);
    } else if (entry->point.worn() || entry->disclosed) {
      // At the same relay, or a flood would be a way to force new ones.
      add(entry->point.relay(), entry->ends);
      retire(entry);
    }
  }
}

void PointSet::retire(Entries::iterator entry) {
  entry->ends = context_.scheduler.now() + kRetiredFor;
  retired_.splice(retired_.end(), points_, entry);
  if (retired_.size() > most_) retired_.pop_front();
}

void PointSet::fill() {
  while (points_.size() < wanted_) {
    std::vector<NodeId> taken;
    for (const Entry& entry : points_) taken.push_back(entry.point.relay());
    std::vector<NodeId> avoided = taken;
    avoided.insert(avoided.end(), shunned_.begin(), shunned_.end());

    auto relay = context_.network.pick(avoided);
    if (!relay) relay = context_.network.pick(taken);
    if (!relay) return;
    add(*relay, context_.scheduler.now() + context_.random.between(kShortestTerm, kLongestTerm));
  }
}

void PointSet::add(const NodeId& relay, Time ends, const std::optional<PointSecrets>& secrets) {
  Point& point = points_.emplace_back(context_, relay, ends, secrets).point;
  if (withdrawn_) point.withdraw();
  point.on_change = [this] { review_soon(); };
  point.is_any_prompt = [this] {
    return std::ranges::any_of(points_, &Point::is_prompt, &Entry::point);
  };
  point.on_introductions = [this, &point](std::size_t count) {
    weigh_load(count, point);
    // Visitors go around a slow point, which costs less than a new circuit unless they are many.
    if (point.came_late() && popular()) point.check();
  };
}

// A session that has lost its path has only so long to resume through a point, which is less than
// thousands of services take to get theirs back over a thin line.
Point::Turn PointSet::prompt_turn() const {
  if (has_streams()) return Point::Turn::kInUse;
  if (ever_visited_ && !is_unvisited()) return Point::Turn::kVisited;
  return Point::Turn::kUrgent;
}

// One working point is enough for a quiet service, so only that one is urgent.
void PointSet::give_turns() {
  using Turn = Point::Turn;
  const Turn prompt = prompt_turn();
  const bool all = listed_.empty() || popular();
  // Points that are listed already come first in the list, and need no new descriptor.
  bool hopeful = std::ranges::any_of(
      points_, [](const Entry& it) { return !it.down() && it.point.hopeful(); });
  // A client that has been shut out must soon know of no point.
  const Duration spread =
      std::ranges::any_of(retired_, &Entry::disclosed) ? 0s : context_.pace.spread();
  for (Entry& entry : points_) {
    if (entry.down()) continue;
    const bool in_line = entry.point.turn() >= Turn::kUrgent;
    entry.point.give_turn(all || !hopeful || in_line ? prompt : Turn::kLeisurely, spread);
    hopeful = hopeful || entry.point.hopeful();
  }
  for (Entry& entry : retired_)
    entry.point.give_turn(all || frozen_ ? prompt : Turn::kLeisurely, spread);
}

void PointSet::announce(bool waited) {
  std::vector<ListedPoint> ready;
  for (const Entry& entry : points_) {
    if (entry.point.ever_registered()) ready.push_back(entry.point.listing());
  }
  const auto awaited = [](const Entry& entry) {
    return entry.point.turn() == Point::Turn::kLeisurely && !entry.point.ever_registered();
  };
  if (ready.empty() || ready == listed_ ||
      (working(listed_) > 0 && std::ranges::any_of(points_, awaited))) {
    gather_.stop();
  } else if (waited || ready.size() == points_.size()) {
    gather_.stop();
    listed_ = std::move(ready);
    start_.reset();
  } else if (!gather_.running()) {
    const Duration so_far = start_ ? context_.scheduler.now() - *begun_ : 0s;
    gather_.start(std::clamp(kFirstDialsInGather * so_far, Point::kUsualDial, kLongestStart),
                  [this] { announce(!is_worth_gathering()); });
  }
  on_change();
}

// A second revision costs more than all the points together. It also ends the first,
// so a new service would be found no sooner for not waiting.
bool PointSet::is_worth_gathering() const {
  const auto is_coming = [](const Entry& entry) {
    return entry.point.hopeful() && !entry.point.ever_registered();
  };
  return (start_ || working(listed_) > 0) && std::ranges::any_of(points_, is_coming);
}

void PointSet::weigh_load(std::size_t introductions, const Point& point) {
  const Time now = context_.scheduler.now();
  if (is_unvisited()) review_soon();
  if (introductions > 0) {
    visited_ = now;
    ever_visited_ = true;
  }
  for (std::size_t i = 0; i < introductions; ++i) {
    arrivals_.count(now);
    popularity_.count(now);
  }
  const auto needs_care = [](const Entry& entry) {
    return entry.point.worn() || entry.point.turn() == Point::Turn::kLeisurely;
  };
  if (std::ranges::any_of(points_, needs_care)) review_soon();

  // Visitors spread evenly, so the slowest point sets the number.
  const double room = std::clamp(context_.network.weight(point.relay()) / kWeightForEach,
                                 kLeastLoadedRate, kLoadedRate);
  auto needed = static_cast<std::size_t>(arrivals_.per_second(now) / room) + 1;
  if (needed <= kUsualPoints && !point.pressed()) return;
  if (now - load_seen_ > kLoadedFor) load_began_ = now;
  load_seen_ = now;
  if (point.pressed() && now - load_began_ >= kLoadedFor) needed = std::max(needed, wanted_ + 1);
  if (wanted_ >= std::min(needed, most_)) return;
  load_began_ = now;
  wanted_ = std::min(needed, most_);
  review_soon();
}

}  // namespace lh
