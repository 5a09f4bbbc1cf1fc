#include "circuit/dial.h"

namespace lh {
namespace {

constexpr Duration kGrace = 30s;

}  // namespace

Dial::Dial(Origin& origin, Colour colour, const NodeId& last, wire::HopRole request, int attempts,
           Duration limit, const std::optional<DhPublic>& key)
    : origin_(origin),
      colour_(colour),
      last_(last),
      key_(key),
      request_(std::move(request)),
      attempts_left_(attempts),
      step_(origin.hedger(colour), {.can_hedge = [this] { return attempts_left_ > 0; },
                                    .hedge = [this] { attempt(); },
                                    .suspect = [this] { return suspect(); }}),
      limit_(origin.loop()) {
  limit_.start(limit, [this] { pass_deadline(); });
  attempt();
}

void Dial::set_rank(Rank rank) {
  rank_ = rank;
  for (const auto& circuit : circuits_) circuit->set_rank(rank);
}

void Dial::attempt() {
  --attempts_left_;
  ++unanswered_;
  Origin::StemSource stems;
  if (doubted_vanguard_ != NodeId{}) {
    stems = [this](const NodeId& end) {
      return origin_.stem(colour_, end, doubted_vanguard_).circuit;
    };
  }
  const auto place =
      circuits_.insert(circuits_.end(), origin_.connect(colour_, last_, request_, key_, stems));
  Circuit& circuit = **place;
  if (rank_) circuit.set_rank(*rank_);
  const bool is_steady = origin_.roster().has_started(Capability::kSteady);
  doubted_vanguard_ = is_steady && circuit.path().size() > 1 ? circuit.path()[1] : NodeId{};
  circuit.on_closed = [this, place] {
    circuits_.erase(place);
    doubted_vanguard_ = {};
    attempts_left_ > 0 ? attempt() : fail_if_over();
  };
  // No other path helps if the last hop is what is late.
  circuit.on_late = [this, &circuit](std::size_t position) {
    if (&circuit != circuits_.back().get()) return;
    if (position > 1) doubted_vanguard_ = {};
    if (position + 1 < circuit.path().size()) step_.hedge_now();
  };
  circuit.on_reply = [this, place](ByteSpan reply) {
    auto answered = std::move(*place);
    circuits_.erase(place);
    answered->on_closed = nullptr;
    answered->on_reply = nullptr;
    answered->on_late = nullptr;
    attempts_left_ = 0;
    --unanswered_;
    const auto alive = lifetime_.watch();
    on_reply(std::move(answered), reply);
    if (!alive.expired()) fail_if_over();
  };
  step_.expect(circuit.patience());
}

bool Dial::suspect() {
  if (!circuits_.empty()) circuits_.back()->suspect();
  return attempts_left_ > 0;
}

void Dial::pass_deadline() {
  const Task overdue = std::exchange(on_overdue, nullptr);
  circuits_.remove_if([&](const auto& circuit) {
    return !overdue || !circuit->awaits_last_reply() || !circuit->strained();
  });
  attempts_left_ = 0;
  step_.stop();
  if (circuits_.empty()) return on_failed();
  limit_.start(kGrace, [this] { pass_deadline(); });
  overdue();
}

void Dial::fail_if_over() {
  if (!circuits_.empty()) return;
  step_.stop();
  limit_.stop();
  on_failed();
}

}  // namespace lh
