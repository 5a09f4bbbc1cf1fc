#include "circuit/hop_handshake.h"

#include "wire/codec.h"

namespace lh {

std::optional<HopHandshake> HopHandshake::begin(const DhPublic& key,
                                                const wire::HopRequest& request) {
  const ByteSpan prologue = bytes_of(wire::kHopPrologue);
  auto initiator = request.position == 0 ? noise::Initiator::unauthenticated(prologue, key)
                                         : noise::Initiator(prologue, key);
  auto message = initiator.write(wire::encode(request));
  if (!message) return std::nullopt;
  return HopHandshake{std::move(initiator),
                      {wire::key_hint(key), std::move(*message), request.position}};
}

}  // namespace lh
