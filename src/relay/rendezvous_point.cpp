#include "relay/rendezvous_point.h"

#include "wire/codec.h"
#include "wire/early.h"

namespace lh {
namespace {

constexpr Duration kEarlyKeptFor = 10s;

}  // namespace

void RendezvousPoint::await(const wire::Await& request, std::unique_ptr<LastHop> client) {
  const bool accepted = !waiting_.contains(request.cookie);
  client->send(wire::encode(wire::RendezvousReply{accepted}));
  if (!accepted) return;
  const auto leave = [this, cookie = request.cookie] {
    early_.take(cookie);
    waiting_.erase(cookie);
  };
  client->on_closed = leave;
  client->on_message = [this, leave, &hop = *client, cookie = request.cookie](ByteSpan message) {
    if (message.size() != wire::kEarlyMessageSize) return leave();
    early_.put(cookie, copy_of(message), kEarlyKeptFor);
    hop.on_message = [leave](ByteSpan /*illegal*/) { leave(); };
  };
  waiting_.emplace(request.cookie, std::move(client));
}

std::unique_ptr<Bridge> RendezvousPoint::join(const wire::Join& request,
                                              std::unique_ptr<LastHop> service) {
  if (request.greeting.size() > wire::kLongestGreeting) return nullptr;
  const auto found = waiting_.extract(request.cookie);
  const bool accepted = !found.empty() && !found.mapped()->in_message();
  service->send(wire::encode(wire::RendezvousReply{accepted}));
  const auto early = early_.take(request.cookie);
  if (!accepted) return nullptr;
  if (early) service->send(*early);
  found.mapped()->send(request.greeting);
  return std::make_unique<Bridge>(found.mapped()->take_side(), service->take_side(), kPayloadSize);
}

}  // namespace lh
