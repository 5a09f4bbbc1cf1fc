#include "scanner/scanner.h"

#include "base/log.h"
#include "crypto/key_file.h"
#include "roster/classes.h"
#include "scanner/capacity_steps.h"
#include "scanner/measurement.h"

namespace lh {
namespace {

// Authorities often start with the rest of the network, which then needs all its room.
constexpr Duration kRestAtStart = 3min;
constexpr Duration kRestAfterYielding = 1min;
constexpr Duration kTick = 1s;

constexpr std::chrono::seconds kTurn = 30s;
// The rest of a turn is for the last measurement to end.
constexpr std::chrono::seconds kOpenPartOfTurn = 23s;
constexpr std::size_t kRelaysForEachAtOnce = 40;

// A smaller network is measured within minutes, which is kinder than hours of wrong weights.
constexpr std::size_t kFewestRelaysPaced = 32;
// Long enough for a second result, which is often higher than the first.
constexpr std::chrono::minutes kNewFor{15};

}  // namespace

bool has_turn(const Roster& roster, const NodeId& authority, const NodeId& relay, WallTime now) {
  const std::vector<AuthorityCard>& all = roster.authorities();
  const AuthorityCard* card = find_by_id(all, authority);
  if (card == nullptr || now.time_since_epoch() % kTurn >= kOpenPartOfTurn) return false;
  const std::size_t at_once =
      std::clamp<std::size_t>(roster.count(Purpose::kAny) / kRelaysForEachAtOnce, 1, all.size());
  const std::size_t place = now.time_since_epoch() / kTurn + (card - all.data());
  return place % all.size() == load<std::uint32_t>(relay.bytes) % at_once;
}

Scanner::Scanner(Loop& loop, RosterView& view, Options options)
    : loop_(loop),
      view_(view),
      options_(std::move(options)),
      record_(loop, options_.file),
      subscription_(view.subscribe([this] {
        if (!seen_open_ && has_opened(view_->state())) seen_open_ = view_->time();
      })) {
  timer_.start(kRestAtStart, [this] { tick(); });
}

Scanner::~Scanner() = default;

std::vector<wire::CapacityStep> Scanner::steps() const {
  std::vector<wire::CapacityStep> steps;
  for (const RelayInfo& relay : view_->relays()) steps.push_back(record_.best(relay.id));
  while (!steps.empty() && steps.back() == wire::kUnmeasured) steps.pop_back();
  return steps;
}

void Scanner::tick() {
  in_use_ = view_->count(Purpose::kAny) >= kFewestRelaysPaced && options_.in_use();
  const RelayInfo* relay = next_relay();
  const auto fund = relay != nullptr ? fund_for(*relay, view_.now()) : std::nullopt;
  if (!fund || options_.in_trouble()) return timer_.start(kTick, [this] { tick(); });
  prefers_newcomer_ = !prefers_newcomer_;
  measurement_ = std::make_unique<Measurement>(loop_, options_.source, *view_.current(), *relay,
                                               std::bind_front(&Scanner::estimate, this));
  measurement_->on_done = std::bind_front(&Scanner::finish, this, relay->id, *fund);
}

std::optional<MeasuringBudget::Fund> Scanner::fund_for(const RelayInfo& relay, WallTime now) const {
  const bool newcomer = seen_open_ && relay.listed > *seen_open_ && now < relay.listed + kNewFor;
  return budget_.fund_for(in_use_, newcomer, loop_.now());
}

// The newest that was never measured takes turns with the one that has been due for longest, so
// that neither a backlog nor a stream of new relays holds up the other.
const RelayInfo* Scanner::next_relay() const {
  const WallTime now = view_.now();
  const RelayInfo* newest = nullptr;
  const RelayInfo* longest = nullptr;
  WallTime longest_due = now;
  for (const RelayInfo& relay : view_->relays()) {
    if (!relay.up() || relay.weight == 0 || !fund_for(relay, now) ||
        !has_turn(*view_.current(), options_.self, relay.id, now)) {
      continue;
    }
    const auto due = record_.due(relay);
    if (!due && (newest == nullptr || relay.listed > newest->listed)) newest = &relay;
    if (due.value_or(relay.listed) >= longest_due) continue;
    longest_due = due.value_or(relay.listed);
    longest = &relay;
  }
  return prefers_newcomer_ && newest != nullptr ? newest : longest;
}

std::optional<double> Scanner::estimate(const RelayInfo& relay) const {
  const wire::CapacityStep own = record_.best(relay.id);
  if (own == wire::kUnmeasured && !relay.measured) return std::nullopt;
  return std::max(rate_of(own), relay.measured ? relay.weight : 0);
}

void Scanner::finish(const NodeId& id, MeasuringBudget::Fund fund, std::optional<double> rate) {
  const std::uint64_t received = std::exchange(measurement_, nullptr)->received();
  budget_.spend(fund, received, view_->authorities().size(),
                view_->count(Purpose::kGuard) + view_->count(Purpose::kDirectory), loop_.now());
  if (!rate || options_.in_trouble()) return timer_.start(kRestAfterYielding, [this] { tick(); });
  log::debug("relay {} carried {:.0f} kB/s, in a test of {} kB", to_text(id), *rate,
             received / 1000);
  if (view_->up(id)) {
    record_.add(*view_.current(), id, step_for(*rate, view_->find(id)->declared), random_);
  }
  // For the last test's cells to leave the relays' queues.
  timer_.start(kTick / 4, [this] { tick(); });
}

}  // namespace lh
