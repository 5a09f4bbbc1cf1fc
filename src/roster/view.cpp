#include "roster/view.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "roster/classes.h"
#include "roster/format1.h"
#include "roster/parameters.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kStoreEvery = 5min;
constexpr auto kDerivedFor = std::chrono::weeks(1);
constexpr std::size_t kMostDerived = 8;
constexpr const char* kForked =
    "the roster has forked: the authorities signed two histories, so nothing is fetched or "
    "acknowledged until their operators sign a recovery entry";

std::optional<Period> newest_ring(const Roster& roster) {
  if (roster.rings().empty()) return std::nullopt;
  return roster.rings().back()->record().period;
}

// Who holds each seat, and where the holders may be.
Bytes seats_and_addresses(const Roster& roster) {
  wire::Writer writer;
  for (const RingPtr& ring : roster.rings()) writer.put(ring->digest());
  for (const RelayInfo& relay : roster.relays()) {
    if (relay.relay_class == RelayClass::kVisible) writer.put(relay.addresses);
  }
  return std::move(writer).finish();
}

struct StoredRoster {
  static constexpr std::string_view kFormat = "roster 4";
  NetworkClock::Memory clock;
  Bytes update;
  wire::Extensions<> extensions;
  LH_FIELDS(clock, update, extensions)
};

// That of releases 0.2.0 and 0.3.0. The update's header gives the format of its snapshot.
struct StoredRoster2 {
  static constexpr std::string_view kFormat = "roster 2";
  NetworkClock::Memory clock;
  Bytes update;
  LH_FIELDS(clock, update)
};

std::optional<StoredRoster> restore_roster(const Path& file) {
  if (auto old = format1::restore_roster(file)) return {{old->clock, std::move(old->update)}};
  if (auto old = wire::restore_if_in_format<StoredRoster2>(file)) {
    return {{old->clock, std::move(old->update)}};
  }
  return wire::restore<StoredRoster>(file);
}

}  // namespace

Bytes read_stored_roster(const Path& file) {
  auto stored = restore_roster(file);
  if (!stored) throw Error(fmt::format("{} does not exist", file.string()));
  return std::move(stored->update);
}

RosterView::RosterView(Scheduler& scheduler, const NetworkFile& network, const Path& state,
                       std::shared_ptr<Chain> chain, std::chrono::seconds skew)
    : scheduler_(scheduler),
      chain_(chain ? std::move(chain) : std::make_shared<Chain>(network)),
      roster_(chain_->roster()),
      clock_(scheduler, skew),
      tick_timer_(scheduler) {
  if (!state.empty()) file_.emplace(scheduler, state / "roster");
  if (file_) restore();
  if (roster_->height() > 0) {
    if (clock_.now() < roster_->time()) clock_.restore({roster_->time()});
    next_store_ = scheduler_.now() + kStoreEvery;
    tick();
  }
}

RosterView::RosterView(const RosterView& other, std::shared_ptr<Chain> chain)
    : scheduler_(other.scheduler_),
      chain_(chain ? std::move(chain) : std::make_shared<Chain>(*other.chain_)),
      roster_(other.roster_),
      clock_(other.clock_),
      fork_noted_(other.fork_noted_),
      tick_timer_(scheduler_) {}

RosterView::~RosterView() { static_cast<void>(write_now()); }

// A roster can be fetched again, so a bad file is no reason to refuse to start.
void RosterView::restore() {
  try {
    const auto stored = restore_roster(file_->path());
    if (!stored) return;
    if (chain_->adopt(stored->update) == Adoption::kInvalid) {
      log::warning("{} belongs to another network, and will be replaced", file_->path().string());
      found_other_network_ = true;
      return;
    }
    roster_ = chain_->roster();
    clock_.restore(stored->clock);
    stored_rank_ = chain_->rank();
    written_ = milestones();
  } catch (const Error& error) {
    log::warning("ignoring the stored roster: {}", error.what());
  }
}

void RosterView::restore_clock(const NetworkClock::Memory& memory) {
  clock_.restore(memory);
  tick_timer_.start(0s, [this] { tick(); });
}

RosterView::Subscription RosterView::subscribe(Task changed) {
  auto task = std::make_shared<Task>(std::move(changed));
  // Only when the list is full, since a host subscribes for each of thousands of services.
  if (subscribers_.size() == subscribers_.capacity()) {
    std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
    subscribers_.reserve(2 * subscribers_.size());
  }
  subscribers_.push_back(task);
  return task;
}

std::vector<WallTime> RosterView::times() const {
  std::vector<WallTime> all = clock_.guesses();
  all.insert(all.begin(), now());
  return all;
}

std::vector<Period> RosterView::periods() const {
  std::vector<Period> found;
  for (const WallTime time : times()) {
    const Period period = roster_->calendar().period_at(time);
    if (has_ring(period) && std::ranges::find(found, period) == found.end())
      found.push_back(period);
  }
  return found;
}

std::vector<Period> RosterView::publishing_periods() const {
  const Calendar calendar = roster_->calendar();
  std::vector<Period> found;
  for (const WallTime time : times()) {
    const Period period = calendar.period_at(time);
    if (time < calendar.expiry(previous(period))) found.push_back(previous(period));
    found.push_back(period);
    if (roster_->ring(next(period)) || time >= calendar.overdue(next(period))) {
      found.push_back(next(period));
    }
  }
  std::erase_if(found, [this](Period period) { return !has_ring(period); });
  std::ranges::sort(found);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

bool RosterView::in_season(Period period) const {
  const Calendar calendar = roster_->calendar();
  return std::ranges::any_of(times(), [&](WallTime time) {
    return time < calendar.expiry(period) && period <= next(calendar.period_at(time));
  });
}

Period RosterView::oldest_unexpired(std::chrono::seconds ago) const {
  return oldest_at(roster_->time() - ago);
}

Period RosterView::oldest_by_estimate() const { return oldest_at(now()); }

Period RosterView::oldest_at(WallTime time) const {
  const Calendar calendar = roster_->calendar();
  return roster_->height() == 0 ? Period{} : calendar.period_at(time - calendar.allowance());
}

RingPtr RosterView::ring(Period period) const {
  RingPtr announced = roster_->ring(period);
  return announced ? announced : derived_ring(period);
}

bool RosterView::has_ring(Period period) const {
  return roster_->ring(period) || base_for(period) != nullptr;
}

const Ring* RosterView::base_for(Period period) const {
  const Ring* base = nullptr;
  for (const RingPtr& ring : roster_->rings()) {
    if (ring->period() < period) base = ring.get();
  }
  const Calendar calendar = roster_->calendar();
  const bool near =
      base != nullptr && calendar.start(period) - calendar.end(base->period()) < kDerivedFor;
  return near ? base : nullptr;
}

RingPtr RosterView::derived_ring(Period period) const {
  const Ring* base = base_for(period);
  if (base == nullptr) return nullptr;
  for (const auto& [digest, ring] : derived_) {
    if (digest == base->digest() && ring->period() == period) return ring;
  }
  if (derived_.size() == kMostDerived) derived_.pop_front();
  return derived_.emplace_back(base->digest(), std::make_shared<Ring>(base->derive(period))).second;
}

bool RosterView::redrawn(Period period) const {
  const auto& recovered = roster_->state().recovered;
  return recovered && roster_->calendar().announcement(period) <= *recovered;
}

bool RosterView::stale() const { return now() - roster_->time() > clock_.longest_silence(); }

std::optional<std::string> RosterView::clock_complaint() const {
  const auto error = clock_.error();
  if (roster_->height() == 0 || std::chrono::abs(error) < 1h) return std::nullopt;
  const auto hours = std::chrono::round<std::chrono::hours>(std::chrono::abs(error)).count();
  const bool days = hours >= 48;
  const bool doubtful = error > 0s && !clock_.confirmed();
  return fmt::format(
      "this machine's clock is {} {}{} {} the network's time; {}", days ? (hours + 12) / 24 : hours,
      days ? "day" : "hour", hours > 1 ? "s" : "", error > 0s ? "ahead of" : "behind",
      doubtful ? "either it is wrong or no new roster has come for that long" : "set it right");
}

bool RosterView::has_started(Capability capability) const {
  return lh::has_started(roster_->state(), capability, now());
}

std::optional<std::string> RosterView::too_old() const {
  if (chain_->outdated()) return fmt::format("{}, whose roster it cannot read", kTooOld);
  const auto unmet = first_unmet(roster_->state(), capabilities_);
  // A time after this one may have been put off by an entry that this node has not seen.
  const WallTime fixed_until = roster_->time() + roster_->parameters().settling;
  if (!unmet || unmet->from > std::min(now(), fixed_until)) return std::nullopt;
  return fmt::format("{}, which requires capability {}", kTooOld, name_of(unmet->capability));
}

std::optional<std::string> RosterView::too_new() const {
  const RosterState& state = roster_->state();
  const auto start = voted_value(state, kStartOfFixes).value_or(kNever);
  if (!has_opened(state) || time_from(start) <= now()) return std::nullopt;
  return fmt::format(
      "this release must wait until the network's capability fixes1 starts, {}; run 0.4.1 until "
      "then",
      start == kNever ? "for which no time is set" : "at " + format_time(time_from(start)));
}

std::optional<std::string> RosterView::upgrade_notice() const {
  const auto unmet = first_unmet(roster_->state(), capabilities_);
  if (!unmet || unmet->from <= now()) return std::nullopt;
  return fmt::format("upgrade Lanternhouse before {}, when the network will require capability {}",
                     format_time(unmet->from), name_of(unmet->capability));
}

void RosterView::log_need_to_upgrade() {
  const auto need = too_old() ? too_old() : upgrade_notice();
  if (std::exchange(logged_need_, need) != need && need && file_) log::warning("{}", *need);
}

std::optional<WallTime> RosterView::next_voted_time() const {
  std::optional<WallTime> next;
  for (const auto& [key, value] : roster_->state().voted) {
    const WallTime time = time_from(value);
    if (is_scheduled(key) && time > now() && (!next || time < *next)) next = time;
  }
  return next;
}

std::optional<std::string> RosterView::trouble() const {
  if (auto why = too_old()) return why;
  if (forked()) return kForked;
  if (!clock_.in_doubt()) return std::nullopt;
  return "this machine's clock is in doubt: it seems to have jumped ahead of the network's time; "
         "set it right, and the next roster entry mends the rest";
}

Adoption RosterView::adopt(ByteSpan update) {
  const bool was_outdated = chain_->outdated();
  const Adoption result = chain_->adopt(update);
  if (chain_->outdated() && !was_outdated) announce();
  if (result == Adoption::kInvalid || result == Adoption::kTooNew) return result;
  const bool newer = chain_->roster()->height() > roster_->height();
  if (archive_) archive_->note();
  if (newer) assume(chain_->roster());
  if (std::exchange(fork_noted_, forked()) || !forked()) {
    return newer ? Adoption::kAdopted : Adoption::kNothingNew;
  }
  log::error("{}", kForked);
  announce();
  return Adoption::kForked;
}

void RosterView::assume(RosterPtr roster) {
  roster_ = std::move(roster);
  announce();
  if (!clock_.observe(roster_->time())) return;
  log::warning("this machine's reckoning of the network's time had run ahead, and is set back");
}

void RosterView::announce() {
  changed_ = true;
  tick_timer_.start(0s, [this] { tick(); });
}

bool RosterView::store() { return chain_->rank() == stored_rank_ || write_now(); }

Bytes RosterView::stored_form() const {
  return wire::stored_form(StoredRoster{clock_.memory(), chain_->update_from(0)});
}

bool RosterView::write_now() {
  if (!file_ || chain_->roster()->height() == 0) return true;
  if (!file_->save_now(stored_form())) return false;
  stored_rank_ = chain_->rank();
  written_ = milestones();
  return true;
}

void RosterView::write_soon() {
  if (!file_ || chain_->roster()->height() == 0) return;
  written_ = milestones();
  file_->save(stored_form(), [this, rank = chain_->rank()](const auto& failure) {
    if (failure) return written_.reset();
    stored_rank_ = rank;
  });
}

// A new ring is kept at once. A directory that came back without it could neither serve what it
// had acknowledged there nor help others catch up, until it had heard from an authority.
// So is the time when a period ends or expires, or a crash would bring that period back.
// So are a fork, a recovery and a motion, or a restart would undo them.
// Seats catch up only with those that agree on the arc's holders, and that they can find.
RosterView::Milestones RosterView::milestones() const {
  Milestones all{newest_ring(*roster_), oldest_by_estimate(), epoch_of(chain_->rank()), forked()};
  all.period = roster_->calendar().period_at(now());
  const auto& carried = roster_->state().carried;
  if (!carried.empty()) all.last_motion = carried.back().height;
  if (stores_seats_) all.seats = seats_and_addresses(*roster_);
  return all;
}

void RosterView::tick() {
  // Every time in the calendar that moves a period in or out is a multiple of this.
  const auto step = std::min(roster_->calendar().length() / 8, roster_->calendar().allowance());
  // The wall clock may jump, so it is looked at even if no entry comes.
  const Duration longest = scheduler_.is_idle() ? 1min : 30s;
  auto wait = std::min<Duration>(step - now().time_since_epoch() % step, longest);
  const auto awaited = next_voted_time();
  if (awaited) wait = std::min<Duration>(wait, *awaited - now());
  changed_ |= std::exchange(awaited_time_, awaited) != awaited;
  log_need_to_upgrade();
  tick_timer_.start(wait, [this] { tick(); });

  if (written_ != milestones() || scheduler_.now() >= next_store_) {
    next_store_ = scheduler_.now() + kStoreEvery;
    write_soon();
  }
  auto in_use = std::pair(periods(), publishing_periods());
  if (!std::exchange(changed_, false) && in_use == periods_in_use_) return;
  periods_in_use_ = std::move(in_use);
  const auto alive = lifetime_.watch();
  for (const auto& subscriber : std::vector(subscribers_)) {
    if (const auto task = subscriber.lock(); task && !alive.expired()) (*task)();
  }
}

}  // namespace lh
