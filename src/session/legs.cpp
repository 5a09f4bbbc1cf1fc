#include "session/legs.h"

namespace lh::session {

Leg* Legs::first() const {
  const Pair* both = pair();
  return both != nullptr ? both->front().leg.get() : std::get<0>(held_).get();
}

Legs::Pair* Legs::pair() const {
  const auto* both = std::get_if<std::unique_ptr<Pair>>(&held_);
  return both != nullptr ? both->get() : nullptr;
}

bool Legs::contains(const Leg& leg) const { return &leg == first() || stripe_of(leg) != nullptr; }

Stripe* Legs::stripe_of(const Leg& leg) const {
  Pair* both = pair();
  if (both == nullptr) return nullptr;
  for (Striped& each : *both) {
    if (each.leg.get() == &leg) return &each.stripe;
  }
  return nullptr;
}

void Legs::use_too(Stripe of_first, Striped second) {
  Striped older{std::move(std::get<0>(held_)), std::move(of_first)};
  held_ = std::make_unique<Pair>(Pair{std::move(older), std::move(second)});
}

void Legs::remove(const Leg& leg) {
  if (!contains(leg)) return;
  Pair* both = pair();
  if (both == nullptr) return clear();
  use_only(std::move(&leg == first() ? both->back().leg : both->front().leg));
}

}  // namespace lh::session
