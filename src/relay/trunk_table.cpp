#include "relay/trunk_table.h"

#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kFirstStepWithin = 1s;
// The mean wait for a warning if every visit had long been losing. All warnings together can be
// seconds of the network's packets, so a brief or mild lottery, which costs few stems, sends few.
constexpr Duration kWarnedWithin = 10s;

}  // namespace

TrunkTable::Entry::Entry(TrunkTable& owner, std::unique_ptr<LastHop> end, const Secret& seed)
    : table(owner),
      hop(std::move(end)),
      chain(seed, static_cast<std::uint8_t>(hop->position())),
      pulse(owner.scheduler_) {}

void TrunkTable::Entry::set_warned(bool warned) {
  if (warned && unwarned) table.unwarned_.erase(*std::exchange(unwarned, std::nullopt));
  if (!warned && !unwarned && wants_warning)
    unwarned = table.unwarned_.insert(table.unwarned_.end(), chain.id());
}

void TrunkTable::add(std::unique_ptr<LastHop> hop, ByteSpan reply, bool wants_warning) {
  const auto seed = hop->answer(reply);
  if (!seed) return;
  auto made = std::make_unique<Entry>(*this, std::move(hop), *seed);
  Entry& trunk = *made;
  trunk.wants_warning = wants_warning;
  trunk.set_warned(false);
  const auto end = [this, id = trunk.chain.id()] { trunks_.take(id); };
  trunk.hop->on_message = [this, &trunk, end](ByteSpan message) {
    if (!hear(trunk, message)) end();
  };
  trunk.hop->on_closed = end;
  trunks_.put(trunk.chain.id(), std::move(made), wire::kLongestTrunk);
}

// Each trunk has a draw of its own, so when one is warned says nothing of the others.
void TrunkTable::warn_of_lottery(wire::Luck least) {
  const Time now = scheduler_.now();
  const Duration elapsed = std::min<Duration>(now - std::exchange(warned_at_, now), 1s);
  const double losing = static_cast<double>(least) / wire::kLucks;
  lately_losing_.count(now, losing * in_seconds(elapsed));
  const double urgency = std::pow(std::min(losing, lately_losing_.per_second(now)), 2);
  if (least <= 1) return;
  std::vector<TrunkId> due;
  std::ranges::copy_if(unwarned_, std::back_inserter(due), [&](const TrunkId& /*id*/) {
    return random_.between(0s, kWarnedWithin) < scaled(elapsed, urgency);
  });
  for (const TrunkId& id : due) {
    const auto* found = trunks_.find(id);
    if (found == nullptr) continue;
    (*found)->set_warned(true);
    (*found)->hop->send({});
  }
}

bool TrunkTable::hear(Entry& trunk, ByteSpan message) {
  if (!message.empty()) {
    const auto request = wire::decode<wire::TrunkRequest>(message);
    if (!request) return false;
    const auto* visit = std::get_if<wire::BeginVisit>(&*request);
    if (visit == nullptr) {
      if (trunk.pulse.running()) return false;
      pulse(trunk);
      return true;
    }
    if (visit->luck < terms_(trunk.hop->channel()).terms.least_luck) {
      trunk.turns_away_until = scheduler_.now() + kFirstStepWithin;
    }
  }
  echo(trunk);
  return true;
}

bool TrunkTable::turns_away(const TrunkId& id) {
  const auto* found = trunks_.find(id);
  return found != nullptr &&
         scheduler_.now() < std::exchange((*found)->turns_away_until, Time::min());
}

bool TrunkTable::charge(const TrunkId& id, const std::optional<wire::Pass>& pass) {
  // It may have ended since the fork's first cell.
  const auto* found = trunks_.find(id);
  if (found == nullptr) return false;
  Entry& trunk = **found;
  const auto result = trunk.account.charge(terms_(trunk.hop->channel()), pass, scheduler_.now());
  if (result == Account::Result::kForged) trunks_.take(id);
  return result == Account::Result::kPaid;
}

void TrunkTable::echo(Entry& trunk) {
  LastHop& hop = *trunk.hop;
  auto [terms, free_until] = terms_(hop.channel());
  // That only keeps hedges off after an overload, but earlier releases would take it for one.
  if (terms.least_luck == 1 && terms.effort == 0 && !trunk.wants_warning) terms = {};
  if (trunk.account.has_free_forks(free_until, scheduler_.now()))
    terms = {.least_luck = terms.least_luck};
  trunk.set_warned(!terms.are_free());
  hop.send(wire::encode(wire::Echo{wire::in_millis(queue_(hop.position(), hop.channel())), terms}));
}

void TrunkTable::pulse(Entry& trunk) {
  trunk.pulse.start(random_.between(wire::kShortestPulseGap, wire::kLongestPulseGap),
                    [this, &trunk] {
                      pulse(trunk);
                      echo(trunk);
                    });
}

// An origin is known only by its link, while two relays may have a second one.
TrunkTable::Entry* TrunkTable::find(const TrunkId& id, const Channel& from) {
  const auto* found = trunks_.find(id);
  if (found == nullptr) return nullptr;
  const LastHop& hop = *(*found)->hop;
  const bool same = hop.position() == 0 ? hop.channel().link() == from.link()
                                        : hop.channel().peer() == from.peer();
  return same ? found->get() : nullptr;
}

std::optional<ForkKeys> TrunkTable::take_step(const wire::ForkStep& head, const Channel& from) {
  Entry* trunk = find(head.trunk, from);
  if (trunk == nullptr) return std::nullopt;
  auto keys = head.position == trunk->chain.position() ? trunk->chain.take(head.step, head.salt)
                                                       : std::nullopt;
  if (!keys) trunks_.take(head.trunk);
  return keys;
}

std::optional<wire::ForkRequest> TrunkTable::open(const wire::CircuitFork& fork,
                                                  const ForkKeys& keys, const Channel& from) {
  const auto plain = keys.open_request(fork.sealed);
  auto request = plain ? wire::decode_padded<wire::ForkRequest>(*plain) : std::nullopt;
  if (request && wire::position_of(request->next) == fork.head.position + 1U) return request;
  if (find(fork.head.trunk, from) != nullptr) trunks_.take(fork.head.trunk);
  return std::nullopt;
}

}  // namespace lh
