#pragma once

#include "base/time.h"
#include "crypto/fork_chain.h"
#include "wire/hop.h"

// How a circuit starts from a trunk. See docs/protocol/trunks.md.
namespace lh::wire {

// A relay ends a trunk at this age.
inline constexpr Duration kLongestTrunk = 1h;

// All that a hop needs for a circuit's keys. It is always within the channel's first cell.
struct ForkStep {
  std::uint8_t position = 0;
  TrunkId trunk;
  std::uint64_t step = 0;
  ForkSalt salt;
  LH_FIELDS(position, trunk, step, salt)
};

struct CircuitFork {
  ForkStep head;
  // A ForkRequest, padded to `fork_padding`.
  Bytes sealed;
  LH_FIELDS(head, sealed)
};

// The first message on a circuit's channel.
using Opening = OneOf<Kind<0, Create>, Kind<1, CircuitFork>>;
LH_MESSAGE(Opening);

inline std::size_t position_of(const Opening& opening) {
  const auto* fork = std::get_if<CircuitFork>(&opening);
  return fork != nullptr ? fork->head.position : std::get<Create>(opening).position;
}

struct ForkRequest {
  NodeId relay;
  Opening next;
  Extensions<> extensions;
  LH_FIELDS(relay, next, extensions)
};
LH_MESSAGE(ForkRequest);

// Hides from a hop how many forks are inside, and what the circuit is for.
constexpr std::size_t fork_padding(std::size_t position) { return 768 - 128 * position; }

// On a trunk: from now on, the hop sends an Echo unasked after each such gap.
struct AskForPulse {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};
LH_MESSAGE(AskForPulse);
inline constexpr Duration kShortestPulseGap = 1750ms;
inline constexpr Duration kLongestPulseGap = 2250ms;

// The answer to an empty message on a trunk.
struct Echo {
  // How long a fork would now wait for its turn at this hop.
  std::chrono::duration<std::uint16_t, std::milli> queue{};
  Extensions<> extensions;
  LH_FIELDS(queue, extensions)
};
LH_MESSAGE(Echo);

}  // namespace lh::wire
