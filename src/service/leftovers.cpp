#include "service/leftovers.h"

namespace lh {

void Leftovers::take(const ServiceKey& service, std::shared_ptr<StreamGate> gate,
                     std::shared_ptr<Sessions> sessions) {
  if (sessions->size() == 0) return;
  const auto place = held_.emplace(service, loop_);
  const Task end = [this, place] {
    place->second.end.start(0s, [this, place] { held_.erase(place); });
  };
  Held& held = place->second;
  held.gate = std::move(gate);
  held.sessions = std::move(sessions);
  held.sessions->on_empty = end;
  held.sessions->leave_service();
  held.gate->on_stuck = end;
  // The process that takes this one's place may shut a client out, and no word of that comes here.
  held.gate->open_by([this] { return !loops_.lent; });
}

void Leftovers::set_clients(const ServiceKey& service, const Readers& clients) {
  for (auto [next, end] = held_.equal_range(service); next != end; ++next)
    next->second.sessions->set_clients(clients);
}

}  // namespace lh
