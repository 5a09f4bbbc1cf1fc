#include "relay/rendezvous_point.h"

#include "wire/codec.h"

namespace lh {

void RendezvousPoint::await(const wire::Await& request, std::unique_ptr<LastHop> client) {
  const bool accepted = !waiting_.contains(request.cookie);
  client->send(wire::encode(wire::RendezvousReply{accepted}));
  if (!accepted) return;
  const auto leave = [this, cookie = request.cookie] { waiting_.erase(cookie); };
  client->on_closed = leave;
  client->on_message = [leave](ByteSpan /*illegal*/) { leave(); };
  waiting_.emplace(request.cookie, std::move(client));
}

std::unique_ptr<Bridge> RendezvousPoint::join(const wire::Join& request,
                                              std::unique_ptr<LastHop> service) {
  if (request.greeting.size() > wire::kLongestGreeting) return nullptr;
  const auto found = waiting_.extract(request.cookie);
  const bool accepted = !found.empty() && !found.mapped()->in_message();
  service->send(wire::encode(wire::RendezvousReply{accepted}));
  if (!accepted) return nullptr;
  found.mapped()->send(request.greeting);
  return std::make_unique<Bridge>(found.mapped()->take_side(), service->take_side(), kPayloadSize);
}

}  // namespace lh
