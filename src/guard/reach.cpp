#include "guard/reach.h"

namespace lh {
namespace {

// Whoever hands out routes could pick a guard by leaving a route to no other. So an IP version
// counts only if there is a route to at least half of the colour's relays that have it.
class Routes {
 public:
  Routes(const Loop& loop, RosterPtr roster) : loop_(loop), roster_(std::move(roster)) {}

  bool lead_to(Colour colour, const Endpoint& address) const {
    if (!loop_.has_route(address)) return false;
    std::optional<bool>& wide = (address.is_v4() ? v4_ : v6_).at(static_cast<std::size_t>(colour));
    if (!wide) wide = are_wide(colour, address.is_v4());
    return *wide;
  }

 private:
  bool are_wide(Colour colour, bool v4) const {
    int balance = 0;
    for (const RelayInfo& relay : roster_->relays()) {
      if (!usable(relay, Purpose::kGuard) || relay.colour != colour) continue;
      for (const Endpoint& address : relay.addresses) {
        if (address.is_v4() == v4) balance += loop_.has_route(address) ? 1 : -1;
      }
    }
    return balance >= 0;
  }

  const Loop& loop_;
  const RosterPtr roster_;
  mutable std::array<std::optional<bool>, 2> v4_;
  mutable std::array<std::optional<bool>, 2> v6_;
};

}  // namespace

Reach::Reach(const Loop& loop, RosterPtr roster, const Route* route,
             std::optional<Endpoint> source) {
  const bool direct = route == nullptr || route->is_direct();
  const auto allowed = [=](const RelayInfo& relay, const Endpoint& address) {
    return (route == nullptr || route->allows(relay.id, address)) &&
           (!direct || !source || source->is_v4() == address.is_v4());
  };
  may_dial = [=](const RelayInfo& relay) {
    return std::ranges::any_of(relay.addresses, std::bind_front(allowed, std::cref(relay)));
  };
  can_dial = [=, routes = Routes(loop, std::move(roster))](const RelayInfo& relay) {
    return std::ranges::any_of(relay.addresses, [&](const Endpoint& address) {
      return allowed(relay, address) && (!direct || routes.lead_to(relay.colour, address));
    });
  };
}

}  // namespace lh
