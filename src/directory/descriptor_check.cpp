#include "directory/descriptor_check.h"

#include "wire/codec.h"

namespace lh {

DescriptorCheck::DescriptorCheck(const PublicationContext& context, const SavedPublication& saved,
                                 Duration patience)
    : context_(context),
      digest_(descriptor_digest(saved.descriptor)),
      patience_(patience),
      retries_left_(saved.holders.size()),
      timer_(context.scheduler) {
  const Certificate certificate = saved.certificate();
  request_ = {context.rings.ring_for(certificate.period), certificate.blinded};
  seating_ = context.rings.locate(request_.ring, request_.key).value_or(Seating());
  for (const NodeId& seat : saved.holders) {
    if (seating_.binding && seating_.has(seat)) unasked_.push_back(seat);
  }
  std::ranges::shuffle(unasked_, context.random);
  std::ranges::stable_partition(unasked_,
                                [&](const NodeId& seat) { return context.rings.is_down(seat); });
  timer_.start(0s, [this] { step(0); });
}

void DescriptorCheck::step(std::size_t more) {
  while (!unasked_.empty() && half_votes_ + 2 * asking_.size() < 2 * (kWitnesses + more)) {
    ask(unasked_.back());
    unasked_.pop_back();
  }
  if (asking_.empty()) return finish(false);
  timer_.start(patience_, [this] { step(context_.gate.is_calm() ? asking_.size() : 0); });
}

void DescriptorCheck::ask(const NodeId& seat) {
  asking_.emplace(seat, context_.courier())
      .first->second->ask(seat, wire::encode<wire::DirectoryRequest>(request_),
                          [this, seat](const std::optional<Bytes>& bytes) { take(seat, bytes); });
}

void DescriptorCheck::take(const NodeId& seat, const std::optional<Bytes>& bytes) {
  const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
  const auto* holding = reply ? std::get_if<wire::Holding>(&*reply) : nullptr;
  const NodeId asked = seat;
  asking_.erase(asked);
  if (holding != nullptr && holding->digest == digest_) {
    const bool is_sure =
        holding->standing.sure && holding->standing.generation >= seating_.generation;
    half_votes_ += is_sure ? 2 : 1;
    if (half_votes_ >= 2 * kWitnesses) return finish(true);
  } else if (holding != nullptr ? holding->standing.sure || holding->digest != Digest{}
                                : reply && std::holds_alternative<wire::Shown>(*reply)) {
    return finish(false);
  } else if (!reply && !context_.gate.is_calm() && retries_left_ > 0) {
    // To start afresh would take many more circuits, in a network that has none to spare.
    --retries_left_;
    unasked_.insert(unasked_.begin(), asked);
  }
  step(0);
}

void DescriptorCheck::finish(bool held) {
  timer_.stop();
  asking_.clear();
  on_done(held);
}

}  // namespace lh
