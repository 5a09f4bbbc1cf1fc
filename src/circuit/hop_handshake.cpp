#include "circuit/hop_handshake.h"

#include <algorithm>

#include "wire/codec.h"

namespace lh {

std::optional<HopHandshake> HopHandshake::begin(const DhPublic& key,
                                                const wire::HopRequest& request, bool key_proved) {
  const ByteSpan prologue = bytes_of(wire::kHopPrologue);
  auto initiator = key_proved ? noise::Initiator::unauthenticated(prologue, key)
                              : noise::Initiator(wire::hop_suite(request.position), prologue, key);
  auto message = initiator.write(wire::encode(request));
  if (!message) return std::nullopt;
  return HopHandshake{std::move(initiator),
                      {wire::key_hint(key), std::move(*message), request.position, key_proved}};
}

bool GuardProofs::holds(const NodeId& guard, const DhPublic& key,
                        const std::optional<Digest>& link) const {
  const auto found = proved_.find(guard);
  return link && found != proved_.end() && found->second == std::pair(key, *link);
}

bool GuardProofs::accept(const NodeId& guard, const DhPublic& key,
                         const std::optional<Digest>& link, bool key_proved, ByteSpan payload) {
  // Otherwise a thief of the identity key could have the real guard answer, over a second link.
  if (!link || !std::ranges::equal(payload, link->bytes)) return false;
  if (key_proved) return holds(guard, key, link);
  proved_[guard] = {key, *link};
  return true;
}

}  // namespace lh
