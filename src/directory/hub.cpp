#include "directory/hub.h"

#include "circuit/origin.h"
#include "roster/late_marks.h"

namespace lh {
namespace {

// One owner's use of a courier that lasts until the last is gone.
class SharedCourier final : public Courier {
 public:
  explicit SharedCourier(std::shared_ptr<Courier> courier) : courier_(std::move(courier)) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    courier_->ask(directory, std::move(request), lifetime_.guard(std::move(done)));
  }
  void relax() override { courier_->relax(); }
  std::optional<Time> set_out() const override { return courier_->set_out(); }

 private:
  const std::shared_ptr<Courier> courier_;
  Lifetime lifetime_;
};

std::vector<NodeId> possible_hubs(const Roster& settled, const Seating& seating) {
  std::vector<NodeId> hubs;
  for (const SeatState& seat : seating.seats) {
    const RelayInfo* relay = settled.find(seat.id);
    if (relay != nullptr && usable(*relay, Purpose::kMiddle) && !is_late(*relay))
      hubs.push_back(seat.id);
  }
  return hubs;
}

}  // namespace

CouriersBySeat couriers_through_hub(Origin& origin, Colour colour, const Seating& seating) {
  // After a pinned third hop, a seat stands at the last position and can pass nothing on.
  if (!origin.roster().has_started(Capability::kFixes2) || origin.pins_third_hop()) return {};
  std::vector<NodeId> hubs = possible_hubs(origin.settled(), seating);
  if (hubs.empty()) return {};
  std::ranges::shuffle(hubs, origin.random());
  // Each further circuit has another hub.
  const auto to_hub = [&origin, colour, hubs, tried = std::size_t{0}](const NodeId&) mutable {
    return origin.connect(colour, hubs[tried++ % hubs.size()], wire::Forward{});
  };
  const std::shared_ptr<Courier> courier = origin.courier(colour, to_hub);
  CouriersBySeat couriers;
  for (const SeatState& seat : seating.seats)
    couriers.emplace(seat.id, std::make_unique<SharedCourier>(courier));
  return couriers;
}

}  // namespace lh
