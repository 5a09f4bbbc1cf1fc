#include "directory/forwarding.h"

#include <utility>

#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Time for a seat to get the newest roster, or to finish catching up.
constexpr Duration kPatience = 2s;
constexpr Duration kRetry = 500ms;

}  // namespace

Forwarding::Forwarding(const SeatContext& context, Seating seating, wire::PutDescriptor offer)
    : context_(context),
      seating_(std::move(seating)),
      offer_(std::move(offer)),
      digest_(descriptor_digest(offer_.descriptor)),
      deadline_(context.scheduler) {
  const wire::SeatSet wanted = std::exchange(offer_.forward_to, 0);
  for (std::size_t index = 0; index < seating_.seats.size(); ++index) {
    if ((wanted & seat_bit(index)) == 0) continue;
    if (context_.rings.is_down(seating_.seats[index].id)) {
      outcome_.missed |= seat_bit(index);
    } else {
      waiting_ |= seat_bit(index);
      send(index);
    }
  }
  deadline_.start(waiting_ != 0 ? kPatience : 0s, [this] { finish(); });
}

void Forwarding::send(std::size_t index) {
  context_.peers.ask(
      seating_.seats[index].id, wire::encode<wire::PeerRequest>(offer_),
      lifetime_.guard([this, index](const std::optional<Bytes>& bytes) { take(index, bytes); }));
}

void Forwarding::take(std::size_t index, const std::optional<Bytes>& bytes) {
  const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
  const auto* holding = reply ? std::get_if<wire::Holding>(&*reply) : nullptr;
  const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
  if (holding != nullptr && holding->digest == digest_ && seating_.vouches(*holding)) {
    outcome_.reached |= seat_bit(index);
  } else if (shown != nullptr && is_rival(*shown)) {
    outcome_.rival = *shown;
  } else {
    return retries_.emplace_back(context_.scheduler).start(kRetry, [this, index] { send(index); });
  }
  waiting_ ^= seat_bit(index);
  if (waiting_ == 0) finish();
}

bool Forwarding::is_rival(const wire::Shown& shown) const {
  const auto ours = parse_descriptor(offer_.descriptor).value_or(wire::Descriptor{});
  const auto theirs =
      check_descriptor(shown.descriptor, ours.certificate.blinded, ours.certificate.period);
  return theirs && theirs->revision >= ours.revision && shown.descriptor != offer_.descriptor;
}

void Forwarding::finish() {
  lifetime_.renew();
  retries_.clear();
  deadline_.stop();
  outcome_.missed |= waiting_;
  on_done(Outcome(outcome_));
}

}  // namespace lh
