#include "relay/intro_point.h"

#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kRegisterWithin = 10s;
constexpr std::size_t kMostArrivals = 4096;

}  // namespace

IntroPoint::IntroPoint(Scheduler& scheduler, Random& random, const NodeId& self, Offload offload,
                       SeatPoint::Directory directory)
    : self_(self),
      commons_{scheduler, random,
               [this, offload = std::move(offload)](Task work, Task done) {
                 offload(std::move(work), lifetime_.guard(std::move(done)));
               }},
      seats_(commons_, self, std::move(directory), kMostRegistrations),
      arrivals_(scheduler, kMostArrivals),
      leases_(scheduler, kMostRegistrations) {}

void IntroPoint::handle(ByteSpan request, std::unique_ptr<Hop> hop) {
  auto decoded = wire::decode<wire::IntroRequest>(request);
  if (!decoded) return;
  if (auto* ride = std::get_if<wire::Ride>(&*decoded))
    return seats_.take(std::move(*ride), std::move(hop));
  auto* introduction = std::get_if<wire::Introduce>(&*decoded);
  if (introduction == nullptr) return attend(std::move(hop));
  if (introduction->sealed.size() > wire::kMostSealedIntroduction) return;

  const auto queue = queues_.find(introduction->token);
  if (queue == queues_.end()) return leases_.answer(introduction->token, std::move(hop));
  queue->second->introduce(std::move(*introduction), std::move(hop));
}

void IntroPoint::attend(std::unique_ptr<Hop> host) {
  const std::uint64_t serial = next_arrival_++;
  host->on_closed = [this, serial] { arrivals_.take(serial); };
  host->on_message = [this, serial](ByteSpan message) {
    Arrival arrival = arrivals_.take(serial).value();
    enrol(message, std::move(arrival.hop), commons_.scheduler.now() - arrival.since);
  };
  host->send({});
  arrivals_.put(serial, {std::move(host), commons_.scheduler.now()}, kRegisterWithin);
}

void IntroPoint::enrol(ByteSpan message, std::unique_ptr<Hop> host, Duration round_trip) {
  const auto decoded = wire::decode<wire::FromHost>(message);
  if (const auto* at_seat = decoded ? std::get_if<wire::RegisterAtSeat>(&*decoded) : nullptr) {
    return seats_.enrol(*at_seat, std::move(host));
  }
  const auto* registration = decoded ? std::get_if<wire::Register>(&*decoded) : nullptr;
  if (registration == nullptr || registration->credit > wire::kMostCredit) return;

  const wire::IntroToken token = wire::intro_token(self_, registration->secret);
  const auto earlier = queues_.find(token);
  if (earlier == queues_.end() && queues_.size() >= kMostRegistrations) return;
  auto queue = std::make_unique<IntroQueue>(commons_, std::move(host), registration->credit);
  queue->note_round_trip(round_trip);
  queue->on_over = [this, token] { drop(token); };
  queue->on_missed = [this, token](std::unique_ptr<Hop>& client) {
    leases_.watch(token, std::move(client));
  };
  queue->on_heard = [this, token] { leases_.note_return(token); };
  if (earlier != queues_.end()) queue->take_over(*earlier->second);
  drop(token);
  queues_.emplace(token, std::move(queue));
  leases_.note_return(token);
}

void IntroPoint::drop(wire::IntroToken token) {
  const auto queue = queues_.extract(token);
  if (!queue) return;
  leases_.grant(token, queue.mapped()->parting());
  for (auto& client : queue.mapped()->take_clients()) leases_.answer(token, std::move(client));
}

}  // namespace lh
