#include "relay/seat_point.h"

#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

// A client's circuit, whose first reply carries the directory's answer too.
class RidingHop final : public Hop {
 public:
  RidingHop(std::unique_ptr<Hop> hop, Bytes shown)
      : hop_(std::move(hop)), shown_(std::move(shown)) {
    hop_->on_message = [this](ByteSpan message) { on_message(message); };
    hop_->on_closed = [this] { on_closed(); };
  }

  void send(ByteSpan message) override {
    if (auto shown = std::exchange(shown_, std::nullopt)) {
      return hop_->send(wire::encode(wire::RideReply{std::move(*shown), copy_of(message)}));
    }
    hop_->send(message);
  }
  void say_late() override { hop_->say_late(); }

 private:
  std::unique_ptr<Hop> hop_;
  std::optional<Bytes> shown_;
};

// A public service's descriptor is small, and a large one leaves no room for an early key.
std::optional<wire::Precedence> precedence_of_small(ByteSpan directory_reply) {
  const auto reply = wire::decode<wire::DirectoryReply>(directory_reply);
  const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
  if (shown == nullptr || shown->descriptor.size() != kSmallDescriptor) return std::nullopt;
  const auto descriptor = parse_descriptor(shown->descriptor);
  return descriptor ? std::optional(precedence_of(*descriptor)) : std::nullopt;
}

}  // namespace

void SeatPoint::enrol(const wire::RegisterAtSeat& registration, std::unique_ptr<Hop> host) {
  const Certificate& certificate = registration.certificate;
  const BlindedKey key = certificate.blinded;
  const auto held = registrations_.find(key);
  const wire::Precedence offered{generation_of(certificate.signer), registration.revision};
  // A host that does not yet know that it has been replaced must not push its successor out.
  const bool has_place = held == registrations_.end() ? registrations_.size() < most_
                                                      : held->second.precedence() <= offered;
  if (!has_place || registration.credit > wire::kMostCredit || !verify(certificate) ||
      !verify(certificate.signer, wire::kSeatRegistrationLabel, wire::seat_token(self_, key).bytes,
              registration.signature)) {
    return;
  }
  drop(key);
  auto queue = std::make_unique<IntroQueue>(commons_, std::move(host), registration.credit,
                                            registration.revision);
  queue->on_over = [this, key] { drop(key); };
  registrations_.emplace(key, Registration{offered.generation, std::move(queue)});
}

void SeatPoint::drop(BlindedKey key) {
  const auto held = registrations_.extract(key);
  if (!held) return;
  for (const auto& client : held.mapped().queue->take_clients())
    client->send(wire::encode<wire::IntroReply>(wire::IntroGone{}));
}

void SeatPoint::take(wire::Ride ride, std::unique_ptr<Hop> client) {
  const auto request = wire::decode<wire::DirectoryRequest>(ride.lookup);
  const auto* get = request ? std::get_if<wire::GetDescriptor>(&*request) : nullptr;
  if (get == nullptr || ride.sealed.size() > wire::kMostSealedIntroduction) return;
  const std::uint64_t serial = next_serial_++;
  client->on_closed = [this, serial] { asking_.erase(serial); };
  asking_.emplace(serial, std::move(client));
  directory_(ride.lookup, lifetime_.guard([this, serial, key = get->key,
                                           sealed = std::move(ride.sealed)](Bytes shown) mutable {
    if (auto asked = asking_.extract(serial))
      answer(key, std::move(shown), std::move(sealed), std::move(asked.mapped()));
  }));
}

void SeatPoint::answer(const BlindedKey& key, Bytes shown, Bytes sealed,
                       std::unique_ptr<Hop> client) {
  const auto precedence = precedence_of_small(shown);
  const auto held = registrations_.find(key);
  auto hop = std::make_unique<RidingHop>(std::move(client), std::move(shown));
  if (!precedence || held == registrations_.end() || held->second.precedence() < *precedence ||
      !held->second.queue->is_free()) {
    ++declined_;
    return hop->send(wire::encode<wire::IntroReply>(wire::IntroGone{}));
  }
  ++passed_on_;
  held->second.queue->introduce({.sealed = std::move(sealed)}, std::move(hop));
}

}  // namespace lh
