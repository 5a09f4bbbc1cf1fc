#include "erratic_peer.h"

#include "crypto/address.h"
#include "wire/codec.h"

namespace lh::sim {

ErraticPeer::ErraticPeer(Loop& loop, const Options& options, Origin::Kind kind)
    : random(options.seed),
      reach(*options.reach),
      identity(options.identity),
      colour(kind == Origin::Kind::kHost ? colour_of(identity.public_key())
                                         : other(colour_of(identity.public_key()))),
      origin(loop, {.kind = kind, .network = options.network}),
      sessions(random, kind == Origin::Kind::kHost, reach) {
  go_on();
}

// Some steps fall in one turn of the far side's loop, and some a round trip apart.
void ErraticPeer::go_on() {
  timer_.start(chance(30) ? 0ms : random.between(0ms, 60ms), [this] {
    go_on();
    if (origin.trouble(colour)) return;
    if (delegation.certificate.period != period())
      delegation = delegate(identity, period(), origin.roster()->parameters().period);
    step();
  });
}

ErraticPeer::Held ErraticPeer::hold(std::unique_ptr<Circuit> circuit) {
  if (held_.size() == 300) held_.pop_front();
  const Held& held = held_.emplace_back(std::make_shared<Held::element_type>(std::move(circuit)));
  (*held)->on_closed = [place = held.get()] { place->reset(); };
  return held;
}

ErraticPeer::Held ErraticPeer::dial(const NodeId& relay, wire::HopRole role,
                                    const std::function<void(ByteSpan)>& hear,
                                    const std::optional<DhPublic>& key) {
  Held held = hold(origin.connect(colour, relay, std::move(role), key));
  (*held)->on_reply = hear;
  (*held)->on_message = hear;
  return held;
}

ErraticPeer::Held ErraticPeer::dial_point(const NodeId& relay, const wire::IntroRequest& request,
                                          const std::function<void(ByteSpan)>& hear) {
  return dial(relay, wire::ToIntroPoint{wire::encode(request)}, hear);
}

Period ErraticPeer::period() const {
  return origin.roster()->calendar().period_at(origin.roster().now());
}

std::vector<NodeId> ErraticPeer::seats() {
  const auto seating = rings.locate(rings.ring_for(period()), delegation.certificate.blinded);
  std::vector<NodeId> ids;
  for (const SeatState& seat : seating.value().seats) ids.push_back(seat.id);
  return ids;
}

}  // namespace lh::sim
