#include "relay/fork_queue.h"

namespace lh {
namespace {

// In steps of virtual time. All sources that are this far ahead take turns.
constexpr int kMostRemembered = 32;
constexpr std::size_t kMostSources = 1 << 16;

// Of the line, for brief cells. Each guard is also a vanguard, so it keeps more room for what
// other guards pass on, unless one source alone presses it, and with visits that have begun.
constexpr double kShare = 0.9;
constexpr double kSharedShare = 0.7;
// In seconds of the line, and of the reserve.
constexpr double kMostSaved = 0.05;
constexpr double kMostOwed = 1.5;
constexpr double kReserveSaved = 0.5;

// In cells. What a fork then sends is counted as it leaves, so this only bounds a burst.
constexpr double kForkCost = 0.5;
// A source that waits beside others pays more for each step that it is ahead, but for the steps of
// one visit. So heavy sources together leave the line nearly free, and light ones may fill it.
constexpr double kFreeSteps = 4;
constexpr double kMostSurcharge = 100;
// A fetch takes a trunk for each seat, which would be slow on a thin line's reserve. So such a
// source draws less on it, unless it is new, or so many wait that they may be a flood.
constexpr double kStepsOfFetches = 20;
constexpr std::size_t kFewSources = 8;

// Of more new trunks from one source, the newest goes first. In their order each would wait until
// its visit had nearly given up. Forks on a trunk have steps, and so must keep theirs.
constexpr std::size_t kTrunksInOrder = 4;

constexpr Duration kTick = 5ms;
constexpr Duration kContentionLasts = 5s;

}  // namespace

struct ForkQueue::Policy {
  // Of virtual time, for each fork.
  Duration step;
  // A link starts this far ahead, since new ones cost nothing.
  Duration handicap;
  // In cells: for each step ahead, and of the line for each fork of the reserve.
  double surcharge;
  double reserve_gap;
  // The part of a fork that such a source draws.
  double light_draw = 1;

  static const Policy& of(Kind kind) {
    static constexpr Policy kOnTrunk{
        .step = 1s, .handicap = 0s, .surcharge = 0.3, .reserve_gap = 11};
    static constexpr Policy kNewTrunk{
        .step = 8s, .handicap = 40s, .surcharge = 8, .reserve_gap = 300, .light_draw = 0.2};
    return kind == Kind::kOnTrunk ? kOnTrunk : kNewTrunk;
  }
};

class ForkQueue::Fork final : Channel::Owner {
 public:
  Fork(Scheduler& scheduler, std::unique_ptr<Channel> from, Next then)
      : channel(std::move(from)), next(std::move(then)), came(scheduler.now()), limit(scheduler) {
    channel->set_owner(*this);
  }

  std::unique_ptr<Channel> channel;
  Next next;
  const Time came;
  Timer limit;
  Callback<> on_gone;

 private:
  void on_cell(Channel& /*channel*/, CellBody /*illegal*/) override { on_gone(); }
  void on_ended(Channel& /*channel*/) override { on_gone(); }
};

ForkQueue::Lane::Lane(Scheduler& scheduler, Kind kind)
    : policy(Policy::of(kind)), clocks(scheduler, kMostSources) {}

ForkQueue::ForkQueue(Scheduler& scheduler, std::function<Line()> line,
                     std::function<void(Channel&)> refuse)
    : scheduler_(scheduler),
      line_(std::move(line)),
      refuse_(std::move(refuse)),
      lanes_{Lane(scheduler, Kind::kOnTrunk), Lane(scheduler, Kind::kNewTrunk)},
      tick_(scheduler) {}

ForkQueue::~ForkQueue() = default;

void ForkQueue::enter(std::unique_ptr<Channel> channel, std::size_t size, Kind kind, Next next) {
  Lane& lane = lanes_.at(static_cast<std::size_t>(kind));
  if (lane.turns.empty() && line_().rate == 0) return next(std::move(channel));
  const Time now = scheduler_.now();
  const Source source = channel->source().id;
  const Time earliest = std::max(now, channel->source().linked_at + lane.policy.handicap);
  const Time latest = now + kMostRemembered * lane.policy.step;
  const Time clock = std::min(
      std::max(lane.clocks.take(source).value_or(now), earliest) + lane.policy.step, latest);
  lane.clocks.put(source, clock, clock - now);

  const auto [place, is_new] = lane.backlogs.try_emplace(source);
  Backlog& backlog = place->second;
  if (backlog.forks.size() == kMostWaiting) return refuse_(*channel);
  if (is_new || clock < latest) {
    if (!is_new) lane.turns.erase(backlog.turn);
    backlog.turn = lane.turns.emplace(clock, source);
  }
  channel->keep(size);
  const auto fork =
      backlog.forks.emplace(backlog.forks.end(), scheduler_, std::move(channel), std::move(next));
  fork->on_gone = [=, &lane] { remove(lane, source, fork); };
  fork->limit.start(kLongestWait.at(static_cast<std::size_t>(kind)), [=, this, &lane] {
    refuse_(*fork->channel);
    remove(lane, source, fork);
  });
  serve();
}

Duration ForkQueue::wait(const Channel& channel) const {
  Duration longest{};
  for (const Lane& lane : lanes_) {
    const auto backlog = lane.backlogs.find(channel.source().id);
    if (backlog == lane.backlogs.end()) continue;
    longest = std::max(longest, scheduler_.now() - backlog->second.forks.front().came);
  }
  return longest;
}

void ForkQueue::remove(Lane& lane, Source source, std::list<Fork>::iterator fork) {
  Backlog& backlog = lane.backlogs.at(source);
  backlog.forks.erase(fork);
  if (!backlog.forks.empty()) return;
  lane.turns.erase(backlog.turn);
  lane.backlogs.erase(source);
}

double ForkQueue::steps_ahead(const Lane& lane, Time clock) const {
  return in_seconds(clock - scheduler_.now()) / in_seconds(lane.policy.step) - kFreeSteps;
}

// A host is always heavy in forks, but never in trunks.
bool ForkQueue::has_reserve(const Lane& lane) const {
  return lane.reserve > 0 && (&lane == &lanes_.front() || !is_contended() ||
                              steps_ahead(lane, lane.turns.begin()->first) <= kStepsOfFetches);
}

void ForkQueue::serve() {
  const Time now = scheduler_.now();
  const auto [rate, sent] = line_();
  const double earned = rate * in_seconds(now - std::exchange(counted_at_, now));
  const auto used = static_cast<double>(sent - std::exchange(counted_, sent));
  const auto& [forks, trunks] = lanes_;
  const bool shared = forks.turns.size() > 1 || (!trunks.turns.empty() && trunks.clocks.size() > 1);
  spare_ = std::clamp(spare_ + earned * (shared ? kSharedShare : kShare) - used, -rate * kMostOwed,
                      rate * kMostSaved);
  for (Lane& lane : lanes_) {
    const double gap = lane.policy.reserve_gap;
    lane.reserve = std::min(lane.reserve + earned / gap, rate / gap * kReserveSaved);
    while (!lane.turns.empty() && (spare_ > 0 || has_reserve(lane) || rate == 0)) pass_next(lane);
    if (lane.turns.size() >= kCrowd) contended_until_ = now + kContentionLasts;
    if (!lane.turns.empty()) tick_.start(kTick, [this] { serve(); });
  }
}

void ForkQueue::pass_next(Lane& lane) {
  const Time now = scheduler_.now();
  const Source source = lane.turns.extract(lane.turns.begin()).mapped();
  const Time* known = lane.clocks.find(source);
  const Time clock = known != nullptr ? *known : now;
  const double steps = steps_ahead(lane, clock);
  spare_ -= kForkCost;
  if (!lane.turns.empty()) spare_ -= std::clamp(steps * lane.policy.surcharge, 0.0, kMostSurcharge);

  Backlog& backlog = lane.backlogs.at(source);
  const bool newest_first = &lane == &lanes_.back() && backlog.forks.size() > kTrunksInOrder;
  const auto fork = newest_first ? std::prev(backlog.forks.end()) : backlog.forks.begin();
  // One that had got as far ahead as any may keeps taking turns though it asks no more. Else all
  // that it has left waiting would go before those that still ask.
  const Duration most = kMostRemembered * lane.policy.step;
  backlog.turn = lane.turns.emplace(clock >= fork->came + most ? now + most : clock, source);
  const bool light = steps <= kStepsOfFetches && lane.turns.size() <= kFewSources &&
                     now >= fork->channel->source().linked_at + 2 * lane.policy.step;
  lane.reserve = std::max(lane.reserve - (light ? lane.policy.light_draw : 1), -1.0);
  auto channel = std::move(fork->channel);
  const Next next = std::move(fork->next);
  remove(lane, source, fork);
  channel->keep(0);
  next(std::move(channel));
}

}  // namespace lh
