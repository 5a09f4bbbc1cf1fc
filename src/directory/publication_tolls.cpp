// The part of Publication that decides which tolls to pay.
#include "directory/publication.h"

namespace lh {
namespace {

// A toll that will be solved so soon is not worth asking about.
constexpr Duration kShortToll = 5s;

}  // namespace

// The cheaper goes first of a quorum's toll and the fair one, which wins more seats.
void Publication::pay_tolls() {
  std::vector<puzzle::Effort> asked;
  for (const Holder& one : holders_) {
    if (one.toll > 0) asked.push_back(one.toll);
  }
  if (asked.empty()) return payer_.rest();
  const puzzle::Effort paid = solved();
  const auto for_quorum = toll_for_quorum();
  const puzzle::Effort fair = fair_toll(std::move(asked));
  const puzzle::Effort least = for_quorum.value_or(0);
  accepted_toll_ = std::max({paid, fair, least});
  if (accepted_toll_ == paid) return payer_.rest();
  const puzzle::Effort cheaper = std::min(fair, least);
  const Period period = seating_.arc.ring.period;
  payer_.pay(toll_challenge(seating_.seed, key_),
             {.optional = for_quorum && least <= paid,
              .period_over = context_.rings.view().now() >= context_.rings.calendar().end(period),
              .period = period,
              .effort = cheaper > paid ? cheaper : accepted_toll_},
             [this] { step_soon(); });
}

void Publication::watch_price() {
  if (payer_.effort() == 0 && !price_.waiting()) return;
  const auto price = toll_for_quorum();
  if (!price) return price_.leave();
  price_.update({seating_.arc.ring.period, seating_.arc.index}, *price, solved());
}

void Publication::scout() {
  if (has_begun() && payer_.time_left() > kShortToll) ask_prices(0s);
}

void Publication::ask_prices(Duration spread) {
  const Time now = context_.scheduler.now();
  for (Holder& one : holders_) {
    if (one.toll > 0 && seating_.has(one.id))
      one.again_at = std::min(one.again_at, now + context_.random.between(0s, spread));
  }
  step_soon();
}

// A seat that has yet to answer is taken to ask nothing. Nothing if no toll would make a quorum.
std::optional<puzzle::Effort> Publication::toll_for_quorum() const {
  std::vector<puzzle::Effort> asked;
  for (const Holder& one : holders_) {
    const bool is_down = context_.rings.is_down(one.id);
    if (!seating_.has(one.id) || (is_down && acknowledgement_)) continue;
    const bool is_free =
        one.holding ? counts(one) || !seating_.binding : one.tries == 0 && !is_down;
    if (is_free || one.toll > 0) asked.push_back(one.toll);
  }
  return least_toll(std::move(asked), votes_needed());
}

std::optional<puzzle::Solution> Publication::solution() const {
  const bool stands =
      payer_.solution() && payer_.challenge() == toll_challenge(seating_.seed, key_);
  return stands ? payer_.solution() : std::nullopt;
}

}  // namespace lh
