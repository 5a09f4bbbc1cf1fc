#include "relay/switchboard.h"

#include "wire/codec.h"
#include "wire/key_notice.h"

namespace lh {
namespace {

// No role can be reached on a path shorter than the protocol's, or but through a trunk's keys for
// the first two hops.
bool may_stand_at(std::size_t position, const wire::HopRole& role) {
  if (std::holds_alternative<wire::KeepTrunk>(role)) return position <= 2;
  if (std::holds_alternative<wire::Forward>(role)) return position >= 2 && position + 1 < kMostHops;
  return position >= (std::holds_alternative<wire::Await>(role) ? 2 : 3) && position < kMostHops;
}

bool ends_path(const wire::HopRole& role) {
  return !std::holds_alternative<wire::Forward>(role) &&
         !std::holds_alternative<wire::KeepTrunk>(role);
}

bool may_end_with(const std::optional<Listing>& self, const wire::HopRole& role) {
  return !self || !self->pinnable ||
         (std::holds_alternative<wire::ToDirectory>(role) && self->in_old_ring);
}

}  // namespace

Switchboard::Switchboard(Loop& loop, Links& links, const NodeId& self, HandshakeKeys& keys,
                         AddressBook addresses, Roles roles)
    : loop_(loop),
      links_(links),
      self_(self),
      keys_(keys),
      addresses_(std::move(addresses)),
      roles_(std::move(roles)),
      waiting_(
          loop, [&links] { return links.lag(); },
          [this] { return is_visible(self_) && elsewhere_.exists(); }),
      // A pin's load would tell of its users.
      poll_(loop, links,
            [this] { return is_visible(self_) ? std::optional(pressure()) : std::nullopt; }),
      admission_(loop, [this] { poll_middle(); }) {
  poll_.on_sample = [this](const PressurePoll::Sample& sample) {
    if (is_visible(self_)) return elsewhere_.hear(sample);
    admission_.hear(sample);
    trunks_.warn_of_lottery(admission_.terms().least_luck);
  };
  poll_.on_alarm = [this](const NodeId& from) {
    if (is_visible(from) && !is_visible(self_)) admission_.alarm();
  };
  links.serve(Topic::kPressure, [this](std::unique_ptr<Channel> channel) {
    if (is_listed(channel->peer())) poll_.receive(std::move(channel));
  });
  links.share_window([this](const NodeId& id) { return addresses_(id).has_value(); });
  links.serve(Topic::kCircuit, std::bind_front(&Switchboard::receive, this));
}

bool Switchboard::is_visible(const NodeId& id) const {
  const auto listing = addresses_(id);
  return listing && listing->visible;
}

Duration Switchboard::pressure() const {
  return std::max(waiting_.pressure(), links_.delay_on_most());
}

void Switchboard::poll_middle() {
  if (const auto relay = roles_.draw_middle()) poll_.ask(*relay);
}

// So guards need not poll a network that has room.
void Switchboard::raise_alarm_if_full() {
  if (!is_visible(self_) || pressure() < wire::kFull || !alarms_.try_spend(loop_.now())) return;
  alarms_raised_.count(loop_.now());
  if (const auto guard = roles_.draw_guard()) poll_.raise_alarm(*guard);
}

bool Switchboard::was_full() const {
  constexpr double kShareOfTime = 0.2;
  return alarms_raised_.per_second(loop_.now()) * in_seconds(kAlarmGap) > kShareOfTime;
}

// A measurement can be far too low, so it counts only once the line has shown a queue.
ForkQueue::Line Switchboard::line() const {
  std::uint64_t rate = links_.bandwidth();
  if (rate == 0 && (origins_forks_.is_contended() || links_.lag() >= wire::kFull))
    rate = roles_.measured_rate();
  return {static_cast<double>(rate) / kCellSize, links_.traffic().brief_cells};
}

Duration Switchboard::queue_for(std::size_t position, const Channel& channel) const {
  return std::max(waiting_.queue(position, channel),
                  position == 0 ? origins_forks_.wait(channel) : 0s);
}

// Work is admitted once, by the first listed relay on its way.
TermsInForce Switchboard::terms_for(const Channel& channel) const {
  if (is_listed(channel.peer())) return {};
  wire::Terms terms = admission_.terms();
  // Any lottery stops hedges, and moves to or from this guard. Above 1 it also says "no room".
  if (origins_forks_.is_contended()) terms.least_luck = std::max<wire::Luck>(terms.least_luck, 2);
  return {terms, admission_.free_until()};
}

// An origin is next to its guard and to nobody else. Anyone can make an identity, so an unlisted
// one is at best a bridge, and comes only to a vanguard.
bool Switchboard::may_arrive(const std::optional<NodeId>& from, std::size_t position) const {
  const bool listed = is_listed(from);
  if (position <= 1 && is_visible(self_)) return false;
  if (position == 0) return !listed;
  if (roles_.first_hop_only || !from) return false;
  if (listed) return true;
  const auto self = addresses_(self_);
  return position == 1 && self && self->pinnable;
}

void Switchboard::receive(std::unique_ptr<Channel> channel) {
  const std::optional<NodeId> from = channel->peer();
  Arrival& arrival = arriving_.add(std::make_unique<Arrival>(trunks_, std::move(channel)));
  using Kind = ForkQueue::Kind;
  const auto queue = [this, from, &arrival](WaitingRoom::Request request,
                                            std::optional<Kind> kind) {
    auto arrived = arriving_.remove(arrival)->take_channel();
    if (!may_arrive(from, request.position)) return;
    if (is_listed(from)) return await_turn(std::move(request), std::move(arrived));
    // Anyone can pose as a bridge, so its circuits wait as first hops do.
    request.position = 0;
    if (!kind) return await_turn(std::move(request), std::move(arrived));
    const std::size_t size = request.size;
    origins_forks_.enter(std::move(arrived), size, *kind,
                         std::bind_front(&Switchboard::await_turn, this, std::move(request)));
  };
  arrival.on_closed = [this, &arrival] { arriving_.remove(arrival); };
  arrival.on_create = [this, queue](wire::Create& create, std::size_t size) {
    const std::size_t position = create.position;
    queue({position, size, false, std::bind_front(&Switchboard::answer, this, std::move(create))},
          position > 0 ? std::optional(Kind::kNewTrunk) : std::nullopt);
  };
  arrival.on_fork = [this, &arrival, queue](OpenedFork& fork, std::size_t size) {
    if (!trunks_.charge(fork.trunk, fork.request.pass)) {
      return waiting_.refuse(*arriving_.remove(arrival)->take_channel());
    }
    const std::size_t position = fork.position;
    const bool is_trunk = position == 0 && std::holds_alternative<wire::Create>(fork.request.next);
    queue({position, size, true, std::bind_front(&Switchboard::pass_on, this, std::move(fork))},
          is_trunk ? Kind::kNewTrunk : Kind::kOnTrunk);
  };
}

void Switchboard::await_turn(WaitingRoom::Request request, std::unique_ptr<Channel> channel) {
  waiting_.enter(std::move(request), std::move(channel));
  raise_alarm_if_full();
}

void Switchboard::answer(const wire::Create& create, std::unique_ptr<Channel> channel) {
  const DhKey* key = keys_.find(create.key_hint);
  const auto link = channel->link_transcript();
  if (key == nullptr && create.position >= 3 && roles_.identity) {
    return channel->append_message(wire::encode(wire::KeyNotice::make(
        *roles_.identity, wire::KeyNotice::name_of(create), keys_.current())));
  }
  if (key == nullptr || !link) return;
  ++handshakes_;
  auto handshake = noise::Responder::read(wire::hop_suite(create.position), noise::Pattern::kNk,
                                          bytes_of(wire::kHopPrologue), *key, create.handshake);
  if (!handshake) return;
  const auto request = wire::decode<wire::HopRequest>(handshake->payload());
  if (!request || request->position != create.position ||
      !may_stand_at(create.position, request->role)) {
    return;
  }
  if (ends_path(request->role) && (!may_end_with(addresses_(self_), request->role) ||
                                   !keys_.first_use(handshake->their_ephemeral()))) {
    return;
  }
  auto hop =
      std::make_unique<LastHop>(std::move(channel), request->position, std::move(*handshake));
  if (request->extensions.find(wire::TellIfLate::kTag)) hop->allow_late_signal();
  std::visit(
      Overloaded{
          [&](const wire::KeepTrunk&) {
            if (create.position > 0) return trunks_.add(std::move(hop), {});
            trunks_.add(std::move(hop), link->bytes,
                        request->extensions.find(wire::WarnOfLottery::kTag).has_value());
          },
          [&](const wire::Forward&) {
            hop->send({});
            forward(std::move(hop));
          },
          [&](const wire::Await& role) { rendezvous_.await(role, std::move(hop)); },
          [&](const wire::Join& role) { keep(rendezvous_.join(role, std::move(hop))); },
          [&](const wire::ToDirectory& role) { consult_directory(role.request, std::move(hop)); },
          [&](const wire::ToIntroPoint& role) { roles_.intro_point(role.request, std::move(hop)); },
      },
      request->role);
}

void Switchboard::pass_on(const OpenedFork& fork, std::unique_ptr<Channel> channel) {
  ++forks_;
  Side near{std::move(channel), fork.keys.at_relay(), fork.position};
  const NodeId& relay = fork.request.relay;
  const wire::Opening& next = fork.request.next;
  if (const auto* create = std::get_if<wire::Create>(&next)) {
    near.may_say_late = fork.request.extensions.find(wire::TellIfLate::kTag).has_value();
    return forward(std::make_unique<LastHop>(std::move(near))).extend({false, 0, relay, *create});
  }
  const auto listing = addresses_(relay);
  if (!listing) return near.write_message(wire::encode(wire::Extended{}));
  ForkForwarder& forwarder = watch(
      fork_forwarders_,
      std::make_unique<ForkForwarder>(std::move(near), links_.open(listing->peer, Topic::kCircuit),
                                      std::get<wire::CircuitFork>(next)));
  if (fork.position > 0) return;
  forwarder.stops_first_cell = [this, trunk = fork.trunk] { return trunks_.turns_away(trunk); };
}

Forwarder& Switchboard::forward(std::unique_ptr<LastHop> hop) {
  return watch(forwarders_,
               std::make_unique<Forwarder>(loop_, links_, late_, addresses_, std::move(hop)));
}

template <class Forwarding>
Forwarding& Switchboard::watch(Owned<Forwarding>& all, std::unique_ptr<Forwarding> added) {
  Forwarding& forwarder = all.add(std::move(added));
  forwarder.on_closed = [&all, &forwarder] { all.remove(forwarder); };
  forwarder.on_extended = [this, &all, &forwarder](std::unique_ptr<Bridge> bridge) {
    keep(std::move(bridge));
    all.remove(forwarder);
  };
  return forwarder;
}

void Switchboard::consult_directory(ByteSpan request, std::unique_ptr<LastHop> hop) {
  const std::uint64_t errand = next_errand_++;
  hop->on_closed = [this, errand] { errands_.erase(errand); };
  errands_.emplace(errand, std::move(hop));
  roles_.directory(request, lifetime_.guard([this, errand](const Bytes& reply) {
    if (const auto waiting = errands_.extract(errand)) waiting.mapped()->send(reply);
  }));
}

void Switchboard::keep(std::unique_ptr<Bridge> bridge) {
  if (!bridge) return;
  Bridge& kept = bridges_.add(std::move(bridge));
  kept.on_closed = [this, &kept] { bridges_.remove(kept); };
}

}  // namespace lh
