#include "scanner/measurement.h"

namespace lh {
namespace {

// One path seldom carries what a fast relay can: another relay is slower, or a link loses packets.
constexpr double kRateForEachDownload = 500;
constexpr double kFewestDownloads = 6;
constexpr double kMostDownloads = 24;
constexpr int kHelpersCompared = 4;

constexpr Duration kShortestSample = 250ms;
constexpr Duration kLongestSample = 1s;
constexpr double kRise = 1.15;
// The rate must stay level for this long, or for a few samples and this many cells. Either
// outlasts the burst that a shaper usually allows.
constexpr Duration kLevelTime = 2s;
constexpr int kLevelSamples = 2;
constexpr std::uint64_t kLevelCells = (8 << 20) / kCellSize;
constexpr Duration kLongestMeasurement = 10s;

// Draws the other relays of a measurement's paths by weight, and prefers those with most to spare.
class PathDraw {
 public:
  PathDraw(const Roster& roster, Random& random, const RelayInfo& relay,
           const Measurement::Estimate& estimate)
      : roster_(roster), random_(random), relay_(relay), estimate_(estimate) {
    std::vector<double> known;
    for (const RelayInfo& other : roster.relays()) {
      if (const auto rate = estimate(other)) known.push_back(*rate);
    }
    std::ranges::sort(known);
    if (!known.empty()) usual_ = known[known.size() / 2];
  }

  std::optional<TestDownload::Relays> next() {
    const bool pinnable = relay_.relay_class == RelayClass::kPinnable;
    const bool on_client_side = (pinnable || relay_.meeting_point) && random_.below(2) == 0;
    const auto hop = [&](bool is_its_place, Purpose purpose, const RelayInfo* neighbour) {
      return is_its_place ? &relay_ : helper(purpose, neighbour);
    };
    TestDownload::Relays path{};
    path.client_vanguard = hop(pinnable && on_client_side, Purpose::kGuard, nullptr);
    path.host_vanguard = hop(pinnable && !on_client_side, Purpose::kGuard, nullptr);
    path.rendezvous = hop(!pinnable && on_client_side, Purpose::kMeeting, nullptr);
    path.middle = hop(!pinnable && !on_client_side, Purpose::kMiddle, path.rendezvous);
    path.client_guard = helper(Purpose::kGuard, path.client_vanguard);
    path.host_guard = helper(Purpose::kGuard, path.host_vanguard);
    return lacking_ ? std::nullopt : std::optional(path);
  }

 private:
  // None is of the measured relay's family, which it could tell of the test.
  const RelayInfo* helper(Purpose purpose, const RelayInfo* neighbour) {
    std::vector<const RelayInfo*> drawn;
    const auto fits = [&](const RelayInfo& other) {
      return &other != neighbour && !same_family(other, relay_) &&
             std::ranges::count(drawn, &other) == 0;
    };
    for (int i = 0; i < kHelpersCompared; ++i) {
      if (const RelayInfo* other = roster_.pick(random_, purpose, fits)) drawn.push_back(other);
    }
    lacking_ |= drawn.empty();
    if (drawn.empty()) return nullptr;
    const RelayInfo* best = std::ranges::max(drawn, {}, std::bind_front(&PathDraw::spare, this));
    ++uses_[best->id];
    return best;
  }

  // An unmeasured relay's word counts only once, or it could slow every path. Then it is taken for
  // a usual one: at any less, the few that are measured would carry every path, and be the limit.
  double spare(const RelayInfo* other) {
    const int uses = uses_[other->id];
    const double guess = uses == 0 ? std::min(other->weight, kAssumedCapacity) : usual_;
    return estimate_(*other).value_or(guess) / (1 + uses);
  }

  const Roster& roster_;
  Random& random_;
  const RelayInfo& relay_;
  const Measurement::Estimate& estimate_;
  // The median of those that are measured.
  double usual_ = 1;
  std::map<NodeId, int> uses_;
  bool lacking_ = false;
};

}  // namespace

Measurement::Measurement(Loop& loop, const std::optional<Endpoint>& source, const Roster& roster,
                         const RelayInfo& relay, const Estimate& estimate)
    : loop_(loop), links_(loop, {.source = source}) {
  context_.solvers = std::bind_front(&Measurement::solvers, this);
  PathDraw paths(roster, context_.random, relay, estimate);
  const auto wanted = static_cast<std::size_t>(std::clamp(
      estimate(relay).value_or(0) / kRateForEachDownload, kFewestDownloads, kMostDownloads));
  while (downloads_.size() < wanted) {
    const auto path = paths.next();
    if (!path) break;
    TestDownload& download = downloads_.emplace_back(context_, budget_, *path);
    // A client's vanguard sees a lookup and an introduction beside each rendezvous.
    for (int errand = 0; errand < 2 && path->client_vanguard == &relay; ++errand) {
      download.add_errand(*roster.pick(context_.random, Purpose::kMiddle),
                          *roster.pick(context_.random, Purpose::kMeeting));
    }
  }
  timer_.start(kShortestSample, [this] { sample(); });
}

// A guard may name a price, and the work must not hold up the authority's loop.
Workers& Measurement::solvers() {
  return solvers_ ? *solvers_ : solvers_.emplace(loop_, 1, Workers::Use::kBackground);
}

std::uint64_t Measurement::received() const {
  std::uint64_t sum = 0;
  for (const TestDownload& download : downloads_) sum += download.received();
  return sum;
}

double Measurement::rate_between(const Sample& from, const Sample& to) {
  return static_cast<double>(to.cells - from.cells) * kCellSize / 1000 /
         in_seconds(to.time - from.time);
}

void Measurement::sample() {
  // By majority, so that a few guards cannot stop all measuring.
  if (2 * std::ranges::count_if(downloads_, &TestDownload::rationed) >= std::ssize(downloads_)) {
    return on_done(std::nullopt);
  }
  const Sample before = std::exchange(last_, {loop_.now(), context_.payloads_received});
  if (const double rate = rate_between(before, last_); rate >= kRise * plateau_rate_) {
    plateau_ = before;
    plateau_rate_ = rate;
    level_samples_ = 0;
  } else {
    ++level_samples_;
  }
  const bool level =
      level_samples_ >= kLevelSamples &&
      (last_.time >= plateau_.time + kLevelTime || last_.cells >= plateau_.cells + kLevelCells);
  if (level || last_.time >= began_ + kLongestMeasurement ||
      std::ranges::all_of(downloads_, &TestDownload::failed)) {
    const bool online = std::ranges::any_of(downloads_, &TestDownload::reached_guard);
    return on_done(online ? std::optional(rate_between(plateau_, last_)) : std::nullopt);
  }
  // Cells come in bunches, so a sample that is shorter than their trip would overstate the rate.
  const Duration trip = std::ranges::max_element(downloads_, {}, &TestDownload::delay)->delay();
  timer_.start(std::clamp(trip, kShortestSample, kLongestSample), [this] { sample(); });
}

}  // namespace lh
