#include "circuit/hop_handshake.h"

#include "wire/codec.h"

namespace lh {

std::optional<HopHandshake> HopHandshake::begin(const DhPublic& key,
                                                const wire::HopRequest& request) {
  noise::Initiator initiator(wire::hop_suite(request.position), bytes_of(wire::kHopPrologue), key);
  auto message = initiator.write(wire::encode(request));
  if (!message) return std::nullopt;
  return HopHandshake{std::move(initiator),
                      {wire::key_hint(key), std::move(*message), request.position}};
}

}  // namespace lh
