#pragma once

#include <cstdint>

namespace lh {

// What an origin has seen of its own way into the network. Unless that is sound, the far side's
// silence says nothing against the far side. The later ones explain more.
enum class OwnPath : std::uint8_t {
  kSound,
  // Its guard is silent. Stems that fail further on do not count: seats are middles too.
  kCutOff,
  // Relays refuse its circuits, those stand in long queues, or its guard says that the network is
  // full. A host may have met the same.
  kCongested,
};

}  // namespace lh
