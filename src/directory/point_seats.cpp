#include "directory/point_seats.h"

#include <algorithm>

namespace lh {
namespace {

constexpr std::size_t kPointSeats = 2;

}  // namespace

std::vector<NodeId> point_seats(const Seating& seating, const BlindedKey& key,
                                const Roster& settled) {
  std::vector<NodeId> seats;
  for (const SeatState& seat : seating.seats) {
    const RelayInfo* relay = settled.find(seat.id);
    if (relay != nullptr && usable(*relay, Purpose::kMeeting)) seats.push_back(seat.id);
  }
  std::ranges::sort(seats, {}, [&](const NodeId& id) {
    return hash("point seat", {key.bytes, id.bytes}).bytes;
  });
  seats.resize(std::min(seats.size(), kPointSeats));
  return seats;
}

}  // namespace lh
