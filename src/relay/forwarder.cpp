#include "relay/forwarder.h"

#include "wire/codec.h"
#include "wire/fork.h"

namespace lh {
namespace {

constexpr Duration kExtendLimit = 10s;
constexpr Duration kHoldLimit = 40ms;

// Errands are for directories. Earlier on a path they would buy many handshakes for the price of
// one.
bool may_follow(const wire::Extend& request, std::size_t position) {
  return request.create.position == position + 1 && (!request.errand || position >= 2);
}

// Pins stand at the first three positions. So whatever a descriptor or a hello names, an honest
// middle takes no circuit back to a relay that may be its guard.
bool may_reach(const Listing& next, const wire::Extend& request) {
  return !next.pinnable || request.create.position <= 2 || (request.errand && next.in_old_ring);
}

}  // namespace

Forwarder::Forwarder(Loop& loop, Links& links, const AddressBook& addresses,
                     std::unique_ptr<LastHop> hop)
    : loop_(loop), links_(links), addresses_(addresses), hop_(std::move(hop)) {
  hop_->on_message = [this](ByteSpan message) {
    const auto request = wire::decode<wire::Extend>(message);
    request ? extend(*request) : on_closed();
  };
  hop_->on_closed = [this] { on_closed(); };
}

void Forwarder::extend(const wire::Extend& request) {
  if (for_good_ || ++asked_ > wire::kMostErrands || attempts_.contains(request.tag) ||
      (!request.errand && !attempts_.empty()) || !may_follow(request, hop_->position())) {
    return on_closed();
  }
  const std::uint8_t tag = request.tag;
  const auto next = addresses_(request.relay);
  if (!next || !may_reach(*next, request))
    return hop_->send(wire::encode(wire::Extended{tag, std::nullopt}));

  for_good_ = !request.errand;
  auto channel = links_.open(next->peer, Topic::kCircuit);
  channel->take_cause_of(hop_->channel());
  Attempt& attempt = attempts_.try_emplace(tag, loop_, std::move(channel)).first->second;
  attempt.next.on_message = [this, tag](ByteSpan reply) { finish(tag, copy_of(reply)); };
  attempt.next.on_closed = [this, tag] { finish(tag, std::nullopt); };
  attempt.limit.start(kExtendLimit, [this, tag] { finish(tag, std::nullopt); });
  attempt.next.send(wire::encode<wire::Opening>(request.create));
}

void Forwarder::finish(std::uint8_t tag, std::optional<Bytes> reply) {
  if (reply && hop_->position() < 2) on_answered(reply->empty());
  const bool joins = std::exchange(for_good_, false) && reply && !reply->empty();
  auto channel = attempts_.extract(tag).mapped().next.take_channel();
  const bool may_wait = reply && !reply->empty() && std::exchange(answered_, true);
  held_.push_back(wire::encode(wire::Extended{tag, std::move(reply)}));
  // A visit goes on with the first reply, and a quorum needs the last. One between can share its
  // packets.
  if (may_wait && attempts_.size() == 1 && held_.size() == 1) {
    return hold_.start(kHoldLimit, [this] { send_held(); });
  }
  if (attempts_.empty()) answered_ = false;
  send_held();
  if (!joins) return;
  if (hop_->in_message()) return on_closed();
  const std::size_t position = hop_->position() + 1;
  on_extended(std::make_unique<Bridge>(
      hop_->take_side(), Side{std::move(channel), std::nullopt, position}, layer_size(position)));
}

void Forwarder::send_held() {
  hold_.stop();
  for (const Bytes& message : std::exchange(held_, {})) hop_->send(message);
}

}  // namespace lh
