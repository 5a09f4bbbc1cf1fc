#pragma once

#include "base/hash_map.h"
#include "crypto/noise.h"
#include "wire/hop.h"

namespace lh {

// The origin's half of the key agreement with one hop. Both steps may run on any thread.
struct HopHandshake {
  // Fails if the relay's key has small order. With `key_proved` the reply proves nothing, and
  // counts only if GuardProofs accepts it.
  static std::optional<HopHandshake> begin(const DhPublic& key, const wire::HopRequest& request,
                                           bool key_proved = false);

  noise::Initiator initiator;
  wire::Create create;
};

// A link proves a guard's identity key, and the first circuit on it proves the daily handshake key.
// Later circuits need not prove either again. It holds one entry for each guard that was ever used.
class GuardProofs {
 public:
  // `link` is Channel::link_transcript.
  bool holds(const NodeId& guard, const DhPublic& key, const std::optional<Digest>& link) const;
  // Judges the payload of a first hop's reply, which names the link as the guard sees it.
  [[nodiscard]] bool accept(const NodeId& guard, const DhPublic& key,
                            const std::optional<Digest>& link, bool key_proved, ByteSpan payload);

 private:
  HashMap<NodeId, std::pair<DhPublic, Digest>> proved_;
};

}  // namespace lh
