#include "circuit/stem_pool.h"

#include <algorithm>

#include "base/backoff.h"
#include "feed/follower.h"

namespace lh {
namespace {

constexpr std::size_t kMostStems = 8192;
constexpr double kStemRoundTrips = 6;
// So that a crowd's stems do not hold up the circuits that are in use.
constexpr int kStartsPerTurn = 16;
constexpr Duration kBuildLimit = 10s;
constexpr int kFailuresTolerated = 8;
// A second: what is left of one use after about half a minute.
constexpr double kIdleRate = 0.5;
// A second: more than a few visits' worth.
constexpr double kSteadyRate = 2;
// A second: more than a few visits take when all their tries fail.
constexpr double kBusyRate = 10;
constexpr Duration kLongestLeisure = 5min;
// Circuits that are built together share packets, so a busy pool lays in a stock. It is small,
// because an older circuit is likelier to cross a relay that has since failed.
constexpr double kStockSeconds = 4;
constexpr double kMostStock = 12;
// So that the request which took a circuit does not wait for the handshakes of the next ones.
constexpr Duration kHeadStart = 2ms;
constexpr Duration kDemandLasts = 200ms;
// After a refusal. Until a pool has worked its node is not ready, and somebody may wait for that.
constexpr Duration kLongestFirstRest = 8s;
constexpr Duration kLongestRest = 30s;
// An overload leaves most clients with no stem. If each then built two at its next visit, that
// would fill the network again.
constexpr std::uint64_t kVisitsForRebuild = 4;

}  // namespace

StemPool::StemPool(CircuitContext& context, Random& random, std::size_t least, Source source)
    : context_(context),
      random_(random),
      least_(least),
      source_(std::move(source)),
      pause_(context.loop),
      leisure_(context.loop),
      empty_(context.loop),
      rest_(context.loop),
      ticket_(context.loop.intake()) {
  // Under demand every stem is taken before it is finished.
  context.on_stem_built = lifetime_.guard([this] {
    failures_ = 0;
    set_works(true);
  });
}

Stem StemPool::take(const NodeId& unwanted_end) {
  Stem stem = take_from_stock(unwanted_end, {});
  return stem.circuit ? std::move(stem) : source_.build();
}

Stem StemPool::take_from_stock(const NodeId& unwanted_end, const NodeId& unwanted_vanguard) {
  demand_.record(context_.loop.now(),
                 std::clamp<Duration>(context_.pace.usual(kStemRoundTrips), 50ms, 500ms));
  steady_demand_.count(context_.loop.now());
  context_.hedger.earn();
  if (forgone_) forgone_ = random_.below(kVisitsForRebuild) != 0;
  if (ready_.size() <= 1 || is_short() || rest_.running()) {
    hurry();
  } else if (!pause_.running() && ready_.size() + building_.size() <= needed()) {
    pause_.start(kHeadStart, [this] { restock(); });
  }
  const auto is_unwanted = [&](const Circuit& stem) {
    return stem.last_hop() == unwanted_end ||
           (unwanted_vanguard != NodeId{} && stem.path()[1] == unwanted_vanguard);
  };
  // The newest is at the front of `ready_`, and at the back of `building_`.
  for (List* list : {&ready_, &building_}) {
    for (auto entry = list->begin(); entry != list->end();) {
      if (!is_sound(*entry)) {
        entry = list->erase(entry);
        refill();
      } else if (is_unwanted(*entry->stem.circuit)) {
        ++entry;
      } else {
        return hand_over(entry);
      }
    }
  }
  return {};
}

bool StemPool::is_sound(const Entry& entry) const {
  const auto& [circuit, trunk] = entry.stem;
  return source_.is_sound(*circuit) && !(trunk && trunk->retired());
}

bool StemPool::in_demand() const { return context_.loop.now() < last_needed_ + kDemandLasts; }

void StemPool::hurry() {
  last_needed_ = context_.loop.now();
  leisure_.stop();
  empty_.stop();
  rest_.stop();
  refill();
}

void StemPool::avoid_once(const NodeId& vanguard) {
  const auto other = std::ranges::find_if(
      ready_, [&](const Entry& entry) { return entry.stem.circuit->path()[1] != vanguard; });
  if (other != ready_.end()) move(other, ready_);
}

Stem StemPool::hand_over(List::iterator entry) {
  Stem stem = std::move(entry->stem);
  entry->list->erase(entry);
  stem.circuit->set_rank(Rank::kVisit);
  stem.circuit->on_reply = nullptr;
  stem.circuit->on_message = nullptr;
  stem.circuit->on_closed = nullptr;
  stem.circuit->on_refused = nullptr;
  stem.circuit->on_late = nullptr;
  return stem;
}

void StemPool::review(bool drop_all) {
  for (List* list : {&ready_, &building_, &late_}) {
    list->remove_if([&](const Entry& entry) { return drop_all || !is_sound(entry); });
  }
  if (drop_all) set_works(false);
  pause_.stop();
  replace();
}

bool StemPool::any_of(const std::function<bool(const Circuit*)>& test) const {
  const auto passes = [&](const Entry& entry) { return test(entry.stem.circuit.get()); };
  return std::ranges::any_of(ready_, passes) || std::ranges::any_of(building_, passes) ||
         std::ranges::any_of(late_, passes);
}

bool StemPool::idle() const { return demand_.peak_rate(context_.loop.now()) < kIdleRate; }

// When relays fail, every idle client loses stems at the same moment. They must not all build at
// once, on a network that is busy repairing the circuits in use. Meanwhile one is enough, and
// even that can wait a little.
void StemPool::replace() {
  const std::size_t held = ready_.size() + building_.size();
  const auto put_off = [this](Timer& timer, Duration most) {
    if (timer.running() || most == 0s) return;
    timer.start(random_.between(0s, most), [this] { refill_when_free(); });
  };
  if (was_full_ && (idle() || (sparing() && !in_demand())) && held < least_) {
    put_off(leisure_, kLongestLeisure);
    if (held == 0 && !ticket_.waiting())
      put_off(empty_, sparing() ? source_.spread() * 5 / 2 : source_.spread());
  }
  refill_when_free();
}

void StemPool::refill_when_free() {
  if (ticket_.waiting() || ready_.size() + building_.size() >= needed()) return;
  ticket_.enter(Loop::kSpareStems, Intake::Ticket::Place::kLast, [this] { refill(); });
}

// One visit's burst of demand is no reason to add to a congested network's queues.
bool StemPool::frugal() const {
  return context_.pace.lag() > 0s && steady_demand_.per_second(context_.loop.now()) < kSteadyRate;
}

bool StemPool::sparing() const {
  return source_.spread() >= kCrowdedSpread &&
         steady_demand_.per_second(context_.loop.now()) < kBusyRate;
}

// Enough for the peak rate while replacements are built, and half as many again.
std::size_t StemPool::needed() const {
  if (sparing()) {
    const bool congested = forgone_ || frugal() || is_short();
    return empty_.running() || (works_ && congested) ? 0 : 1;
  }
  if (empty_.running() && idle()) return 0;
  if ((leisure_.running() || refuser_ != nullptr) && idle() && !in_demand()) return 1;
  if (frugal()) return least_;
  return least_ + static_cast<std::size_t>(1.5 * demand_.peak_use(context_.loop.now()));
}

// Builds what it lacks, and what a few more seconds of steady demand would use.
void StemPool::restock() {
  const double rate = steady_demand_.per_second(context_.loop.now());
  if (!is_short() && !frugal() && !sparing())
    stock_ = static_cast<std::size_t>(std::min(kStockSeconds * rate, kMostStock));
  refill();
}

void StemPool::refill() {
  if (pause_.running() || rest_.running() || std::exchange(refill_due_, true)) return;
  // Deferred, so that the request which took a stem leaves first.
  context_.loop.defer(lifetime_.guard([this] {
    refill_due_ = false;
    if (source_.is_offline()) return set_works(false);
    const Room room = works_ ? source_.room() : Room::kAmple;
    if (room == Room::kRationed && sparing() && ready_.empty() && building_.empty())
      forgone_ = true;
    held_ = room != Room::kAmple;
    if (held_) return;
    const std::size_t wanted = needed() + std::exchange(stock_, 0);
    // While builds fail, one turn's worth: the short pause between turns would stand in for the
    // long one after failures, and an offline node would build without rest.
    const std::size_t most =
        std::min<std::size_t>(wanted, failures_ < kFailuresTolerated ? kMostStems : kStartsPerTurn);
    for (int starts = 0; ready_.size() + building_.size() < most; ++starts) {
      if (starts == kStartsPerTurn) return pause_.start(1ms, [this] { refill(); });
      if (!start_one()) return set_works(false);
    }
  }));
}

bool StemPool::start_one() {
  Stem stem = source_.build();
  if (!stem.circuit) return false;
  const auto entry = building_.emplace(building_.end(), context_.loop, std::move(stem));
  entry->list = &building_;
  entry->number = started_++;
  Circuit& circuit = *entry->stem.circuit;
  circuit.set_rank(Rank::kStock);
  circuit.on_reply = [this, entry](ByteSpan /*reply*/) { finished(entry); };
  circuit.on_message = [this, entry](ByteSpan /*illegal*/) { failed(entry); };
  circuit.on_closed = [this, entry] { failed(entry); };
  circuit.on_refused = [this, entry](std::size_t position) { refused(entry, position); };
  // Even if it were finished, whatever took it would cross a slow relay.
  circuit.on_late = [this, entry](std::size_t /*position*/) {
    if (context_.hedger.allow()) failed(entry);
  };
  entry->timer.start(circuit.patience(), [this, entry] { overdue(entry); });
  return true;
}

void StemPool::move(List::iterator entry, List& to) {
  to.splice(to.begin(), *std::exchange(entry->list, &to), entry);
}

void StemPool::finished(List::iterator entry) {
  failures_ = 0;
  refuser_ = nullptr;
  forgone_ = false;
  // In order of starting. The order of finishing tells how far each middle is from the vanguard.
  const auto older = std::ranges::find_if(
      ready_, [&](const Entry& other) { return other.number < entry->number; });
  ready_.splice(older, *std::exchange(entry->list, &ready_), entry);
  if (ready_.size() >= (sparing() ? 1 : least_)) was_full_ = true;
  // At a random age, so that an idle node shows no rhythm. A trunk's own clock comes sooner.
  entry->timer.start(entry->stem.trunk ? wire::kLongestTrunk : random_.between(30min, 60min),
                     [this, entry] {
                       ready_.erase(entry);
                       refill();
                     });
  set_works(true);
}

void StemPool::overdue(List::iterator entry) {
  entry->timer.start(kBuildLimit, [this, entry] { failed(entry); });
  if (idle() && !ready_.empty()) return;
  entry->stem.circuit->suspect();
  // Hedges that are late in their turn must not breed more without end.
  if (late_.size() >= (idle() ? 1 : least_ + building_.size()) || !context_.hedger.allow()) return;
  move(entry, late_);
  refill();
}

void StemPool::failed(List::iterator entry) {
  const bool was_ready = entry->list == &ready_;
  entry->list->erase(entry);
  if (was_ready || ++failures_ < kFailuresTolerated) return replace();
  if (!pause_.running()) {
    const int doublings = (failures_ - kFailuresTolerated) / 4;
    pause_.start(doubled(100ms, doublings, 3200ms), [this] { refill(); });
  }
  if (ready_.empty()) set_works(false);
}

// A stem that is in demand waits for its turn, and so does one that has no better vanguard to try.
void StemPool::refused(List::iterator entry, std::size_t position) {
  const Circuit& circuit = *entry->stem.circuit;
  if (position > 0) return circuit.strained() ? void() : failed(entry);
  refuser_ = &context_.pacer(circuit.path()[0]);
  if (in_demand()) return;
  entry->list->erase(entry);
  if (rest_.running()) return;
  const bool in_crowd = idle() && source_.spread() > 0s && context_.pace.lag() > 0s;
  const Duration longest = !works_    ? kLongestFirstRest
                           : in_crowd ? kLongestLeisure
                                      : std::max(source_.spread(), kLongestRest);
  rest_.start(refuser_->rest_for_stock(in_crowd ? context_.pace.lag() : 0s, longest),
              [this] { refill_when_free(); });
}

void StemPool::set_works(bool works) {
  if (std::exchange(works_, works) != works) on_works_changed();
}

}  // namespace lh
