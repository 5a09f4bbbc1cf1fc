#include "directory/publisher.h"

#include <utility>

#include "directory/backoff.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kLongestPublish = 20s;
constexpr Duration kKeyRetry = 5s;
constexpr Duration kHeldRetry = 100ms;
// Between the last moment for publishing ahead and the period, since network time may lag.
constexpr auto kLeastMargin = 30s;
// Two hosts that keep outbidding each other slow down to this.
constexpr Duration kLongestBidPause = 60s;
constexpr unsigned kPromptBids = 3;
// Only a stolen signing key could have used up the numbers, and only later keys can beat it.
constexpr Revision kHighestRevision = std::numeric_limits<Revision>::max() / 2;
constexpr Revision kTwinStep = 1000;
// Time for the host of a higher twin to outbid the lower.
constexpr Duration kTwinPause = 1s;
// Of the clock by which a run's first count goes: far more than any host makes revisions. With the
// offset, which hides the time of a start, they keep within the counts of an epoch.
constexpr std::int64_t kCountsInPeriod = 200'000;
constexpr std::uint64_t kCountOffsets = 500'000;

}  // namespace

Publisher::Publisher(PublisherPool& pool, Options options)
    : pool_(pool),
      options_(std::move(options)),
      context_{pool.scheduler(), pool.random(),  pool.rings(),     pool.repairs(),
               pool.gate(),      pool.prices(),  options_.courier, options_.through_hub,
               pool.settled,     options_.online},
      subscription_(pool.roster().subscribe([this] { review(); })),
      report_(pool.scheduler()) {}

void Publisher::set_contents(DescriptorContents contents, Readers readers) {
  amend(std::move(contents), std::move(readers));
  revise();
}

void Publisher::resume(const std::vector<SavedPublication>& saved, DescriptorContents contents) {
  amend(std::move(contents), std::nullopt);
  for (const auto& [descriptor, holders] : saved) {
    const auto parsed = parse_descriptor(descriptor);
    if (!parsed || !context_.rings.view().in_season(parsed->certificate.period)) continue;
    const Period period = parsed->certificate.period;
    Volume& volume = volumes_.try_emplace(period, pool_).first->second;
    volume.revision = parsed->revision;
    volume.held = count_of(volume.revision);
    send(period, volume, descriptor);
    volume.publication->resume(holders);
  }
  review();
}

std::vector<SavedPublication> Publisher::saved() const {
  std::vector<SavedPublication> all;
  for (const auto& [period, volume] : volumes_) {
    auto saved = volume.publication ? volume.publication->saved() : std::nullopt;
    if (saved) {
      all.push_back(std::move(*saved));
    } else if (period == current_period()) {
      return {};
    }
  }
  return all;
}

void Publisher::amend(DescriptorContents contents, Readers readers) {
  if (!contents_) started_ = context_.rings.view().now();
  contents_ = std::move(contents);
  readers_ = std::move(readers);
}

void Publisher::note_found(Period period, Revision revision) {
  if (revision <= kHighestRevision) found_ = {period, revision};
}

void Publisher::stop() {
  contents_.reset();
  for (auto& [period, volume] : volumes_) {
    volume.wait.stop();
    volume.turn.reset();
    volume.publication.reset();
    volume.bids = 0;
    volume.is_fresh = true;
  }
  report_soon();
}

void Publisher::publish_now(std::function<void(std::optional<Acknowledgement>)> done) {
  waiters_.push_back({context_.scheduler.now() + kLongestPublish, std::move(done)});
  for (auto& [period, volume] : volumes_) {
    if (period != current_period()) continue;
    // The rival that made it pause may be long gone.
    volume.wait.stop();
    volume.bids = 0;
    volume.must_seal = true;
  }
  revise();
}

void Publisher::retry(Duration spread) {
  for (auto& [period, volume] : volumes_) {
    if (volume.publication) volume.publication->retry(spread);
  }
  review();
}

void Publisher::audit_one(Publication::Haste haste) {
  for (auto& [period, volume] : volumes_) {
    if (period == current_period() && volume.publication) volume.publication->audit(haste);
  }
}

void Publisher::revise() {
  for (auto& [period, volume] : volumes_) {
    if (contents_ && !volume.wait.running()) queue(period, volume);
  }
  review();
}

std::optional<Period> Publisher::current_period() const {
  const auto periods = context_.rings.view().periods();
  return periods.empty() ? std::nullopt : std::optional(periods.front());
}

void Publisher::review() {
  const RosterView& view = context_.rings.view();
  const auto due = options_.period ? std::vector{*options_.period} : view.publishing_periods();
  std::erase_if(volumes_, [&](const auto& held) { return !view.in_season(held.first); });
  for (auto& [period, volume] : volumes_) {
    // Any ring of a later epoch may have had a forerunner, while time ran ahead.
    if (volume.publication && volume.revision <= context_.rings.revision_base(period))
      queue(period, volume);
    if (volume.publication) volume.publication->review();
    if (volume.turn && volume.queued && volume.queued < rank_of(period, volume))
      queue(period, volume);
  }
  report_soon();
  if (!contents_) return;
  const auto in_use = options_.period ? due : view.periods();
  for (const Period period : due) {
    const auto [at, added] = volumes_.try_emplace(period, pool_);
    if (added || at->second.moment)
      plan(period, at->second, std::ranges::count(in_use, period) > 0);
  }
}

// Every host publishes in this window, so a wider one leaves more of the relays to visits. Seats
// can tell it from that of release 0.4.1.
WallTime Publisher::last_moment(Period period) const {
  const Calendar calendar = context_.rings.calendar();
  const WallTime early = calendar.publishing_deadline(period);
  if (!context_.rings.view().has_started(Capability::kSteady)) return early;
  const auto margin = std::max<Calendar::Span>(calendar.allowance() / 4, kLeastMargin);
  return std::max(early, calendar.start(period) - margin);
}

// Network time lags after a restart or a pause, until an entry comes. So the wall clock may bring
// the deadline forward, and a moment that proves to be past the deadline is drawn again.
void Publisher::plan(Period period, Volume& volume, bool in_use) {
  const RosterView& view = context_.rings.view();
  const WallTime latest = view.time_confirmed() ? view.now() : std::max(view.now(), view.wall());
  const Duration window = last_moment(period) - latest;
  // A service or a ring that comes this late is one of few, and has no time to spare.
  const bool is_late =
      !volume.moment && latest >= context_.rings.calendar().publishing_deadline(period);
  if (window <= 0s || in_use || is_late) return queue(period, volume);
  const Time now = context_.scheduler.now();
  if (volume.moment && *volume.moment <= now + window) return;
  volume.moment = now + context_.random.between(0s, window);
  volume.wait.start_at(*volume.moment, [this, period, &volume] { queue(period, volume); });
}

// A service is `not_found` until some descriptor of the present period has landed.
Turnstile::Rank Publisher::rank_of(Period period, const Volume& volume) const {
  if (!waiters_.empty()) return Turnstile::Rank{2};
  return volume.held == 0 && period <= current_period() ? Turnstile::Rank{1} : Turnstile::Rank{0};
}

void Publisher::queue(Period period, Volume& volume) {
  if (std::exchange(volume.moment, std::nullopt)) volume.wait.stop();
  volume.publication.reset();
  const Turnstile::Rank rank = rank_of(period, volume);
  if (volume.turn && waiters_.empty() && volume.queued >= rank) return;
  volume.queued = rank;
  volume.turn = std::make_unique<Turnstile::Turn>(
      pool_.first_tries(), rank, [this, period, &volume] { begin(period, volume); });
}

void Publisher::begin(Period period, Volume& volume) {
  volume.queued.reset();
  if (!options_.may_revise()) {
    volume.turn.reset();
    volume.publication.reset();
    report_soon();
    return volume.wait.start(kHeldRetry, [this, period, &volume] { queue(period, volume); });
  }
  auto delegation = options_.delegation(period);
  volume.has_key = delegation.has_value();
  report_soon();
  if (!delegation) {
    volume.turn.reset();
    return volume.wait.start(kKeyRetry, [this, period, &volume] { queue(period, volume); });
  }
  if (volume.revision == 0 && found_.first == period) volume.held = count_of(found_.second);
  const std::uint64_t known = std::max(volume.held, count_of(context_.rings.revision_base(period)));
  // None of those can be acknowledged any more, and naming them makes a Put a cell longer.
  if (volume.acknowledged && count_of(volume.acknowledged->revision) >= volume.skipped.below)
    volume.skipped = {};
  if (std::exchange(volume.is_fresh, false)) {
    if (const std::uint64_t first = first_count(*delegation); first > known + 1)
      volume.skipped = {known, first};
  }
  const std::uint64_t count = std::max(known + 1, volume.skipped.below);
  // Of its own twins the latest must win, for which a draw leaves room.
  volume.twin = count_of(volume.revision) == count;
  volume.revision =
      volume.twin ? volume.revision + 1 + context_.random.below(kTwinStep)
                  : count * kRevisionsInCount + context_.random.below(kRevisionsInCount / 10 * 9);
  volume.adopted = false;
  send(period, volume,
       seal_descriptor(options_.service, *delegation, volume.revision, *contents_, readers_,
                       context_.random));
}

// An earlier run may have left revisions that were never acknowledged, at seats that are silent now
// or in a client's memory. None has counted as fast as this clock. It is 0 if no run can have, or
// if a seat would not show what is skipped.
std::uint64_t Publisher::first_count(const Delegation& delegation) const {
  const RosterView& view = context_.rings.view();
  const Period period = delegation.certificate.period;
  const auto seating = context_.rings.locate({period}, delegation.certificate.blinded);
  const auto shows_skipped = [&](const SeatState& seat) {
    const RelayInfo* relay = view->find(seat.id);
    return relay != nullptr && relay->capabilities.has(Capability::kFixes2);
  };
  if (!view.has_started(Capability::kFixes2) || !seating ||
      view->ring(period)->record().announced > started_ ||
      !std::ranges::all_of(seating->seats, shows_skipped)) {
    return 0;
  }
  const Calendar calendar = context_.rings.calendar();
  const auto ticks =
      (view.now() - calendar.announcement(period)) * kCountsInPeriod / calendar.length();
  const auto offset = load<std::uint64_t>(derive(delegation.signing_seed, "first count", {}).bytes);
  return count_of(context_.rings.revision_base(period)) + offset % kCountOffsets +
         static_cast<std::uint64_t>(std::clamp<std::int64_t>(ticks, 0, 2 * kCountsInPeriod));
}

void Publisher::send(Period period, Volume& volume, Bytes descriptor) {
  volume.publication =
      std::make_unique<Publication>(context_, volume.payer, std::move(descriptor), volume.skipped);
  volume.publication->on_progress = [this, &volume] { take_progress(volume); };
  volume.publication->on_outbid = [this, period, &volume](const wire::Descriptor& rival) {
    meet(period, volume, rival);
  };
}

void Publisher::meet(Period period, Volume& volume, const wire::Descriptor& rival) {
  if (options_.superseded_by(rival)) return;
  if (rival.revision > kHighestRevision) return;
  const bool suffices = options_.merge(rival) && !volume.must_seal;
  if (volume.skipped.has(rival.revision)) {
    volume.skipped.above = count_of(rival.revision);
    return begin(period, volume);
  }
  const bool is_lower = rival.revision < volume.revision;
  volume.held = count_of(rival.revision);
  // Of two twins, only the higher one's host bids at once, or the two would never settle.
  if (is_lower && volume.adopted) {
    if (volume.wait.running()) return;
    return volume.wait.start(context_.random.between(kTwinPause, 2 * kTwinPause),
                             [this, period, &volume] { queue(period, volume); });
  }
  volume.wait.stop();
  const bool own = volume.twin && count_of(rival.revision) == count_of(volume.revision);
  volume.revision = rival.revision;
  if (suffices && !is_lower) {
    volume.adopted = true;
    volume.twin = false;
    return send(period, volume, wire::encode(rival));
  }
  if (volume.bids == 0) volume.first_bid = context_.scheduler.now();
  // The first bid after a pause only learns what others have published meanwhile.
  if (own || ++volume.bids <= kPromptBids || (volume.bids - kPromptBids) % 2 == 0)
    return begin(period, volume);
  volume.turn.reset();
  volume.publication.reset();
  volume.wait.start(
      pause_after((volume.bids - kPromptBids + 1) / 2, kLongestBidPause, context_.random),
      [this, period, &volume] { queue(period, volume); });
  report_soon();
}

void Publisher::take_progress(Volume& volume) {
  const Publication& publication = *volume.publication;
  if (publication.settled()) volume.turn.reset();
  if (publication.has_landed()) volume.held = count_of(volume.revision);
  if (publication.acknowledgement()) {
    volume.acknowledged = publication.acknowledgement();
    volume.bids = 0;
    volume.must_seal &= volume.adopted;
  }
  report_soon();
}

void Publisher::report_soon() {
  report_.start(0s, [this] { report(); });
}

void Publisher::report() {
  const auto period = current_period();
  const auto volume = period ? volumes_.find(*period) : volumes_.end();
  // After a rollover, the new period may have what another host sealed before the request.
  if (contents_ && !waiters_.empty() && volume != volumes_.end() && volume->second.adopted &&
      !std::exchange(volume->second.must_seal, true)) {
    queue(*period, volume->second);
  }
  // Asking for a revision ends the publication before it, so any that is acknowledged is newer.
  const auto acknowledgement = volume != volumes_.end() && volume->second.publication
                                   ? volume->second.publication->acknowledgement()
                                   : std::nullopt;
  const auto undecided = std::ranges::find_if(waiters_, [&](const Waiter& waiter) {
    return contents_ && !acknowledgement && waiter.deadline > context_.scheduler.now();
  });
  const std::vector<Waiter> ended(waiters_.begin(), undecided);
  waiters_.erase(waiters_.begin(), undecided);
  if (!waiters_.empty()) report_.start_at(waiters_.front().deadline, [this] { report(); });

  on_progress();
  const auto alive = lifetime_.watch();
  if (const Status now = status(); std::exchange(reported_, now) != now) on_status();
  for (const Waiter& waiter : ended) {
    if (!alive.expired()) waiter.done(acknowledgement);
  }
}

Revision Publisher::revision(Period period) const {
  const auto volume = volumes_.find(period);
  return volume == volumes_.end() ? 0 : volume->second.revision;
}

std::vector<Acknowledgement> Publisher::acknowledgements() const {
  std::vector<Acknowledgement> all;
  for (const auto& [period, volume] : volumes_) {
    if (volume.acknowledged) all.push_back(*volume.acknowledged);
  }
  return all;
}

Publisher::Status Publisher::status() const {
  Status status{current_period()};
  for (const auto& [period, volume] : volumes_) {
    if (volume.payer.effort() == 0 || (status.toll > 0 && period != status.period)) continue;
    status.toll = volume.payer.effort();
    status.toll_time = std::chrono::ceil<std::chrono::seconds>(volume.payer.time_left());
  }
  const auto found = status.period ? volumes_.find(*status.period) : volumes_.end();
  if (!contents_ || found == volumes_.end()) {
    status.trouble = contents_ ? "the network has no directories yet" : "it is not publishing";
    return status;
  }
  const Volume& volume = found->second;
  if (volume.acknowledged) {
    status.revision = volume.acknowledged->revision;
    status.acknowledged_by = volume.acknowledged->acknowledged_by;
  }
  // It has met a lower twin of what it adopted, and leaves the first bid to another host.
  const bool defers = volume.publication && volume.adopted && volume.wait.running() &&
                      !volume.publication->acknowledgement();
  if (!volume.publication || defers) {
    // Hosts that share an address outbid each other for a moment whenever they publish together.
    const bool contested =
        volume.bids > kPromptBids && context_.scheduler.now() > volume.first_bid + kLongestPublish;
    status.trouble = !volume.has_key ? "there is no signing key for this period"
                     : contested     ? "another host is publishing with the same key"
                                     : "publishing is under way";
    status.under_way = volume.has_key && !contested;
    return status;
  }
  if (volume.publication->acknowledgement()) status.acknowledged_by = volume.publication->holders();
  status.trouble = volume.publication->trouble();
  status.under_way = volume.publication->under_way();
  // A visitor's time may be a little behind, so the period before must have had its chance.
  const auto before = volumes_.find(previous(*status.period));
  status.findable = volume.publication->settled() && volume.publication->findable() &&
                    (before == volumes_.end() || !before->second.turn);
  return status;
}

}  // namespace lh
