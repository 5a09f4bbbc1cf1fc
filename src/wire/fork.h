#pragma once

#include "base/time.h"
#include "crypto/fork_chain.h"
#include "wire/hop.h"
#include "wire/pass.h"
#include "wire/pressure.h"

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
  std::optional<Pass> pass;
  Extensions<TellIfLate> extensions;
  LH_FIELDS(relay, next, pass, extensions)
};
LH_MESSAGE(ForkRequest);

// Hides from a hop how many forks are inside, and what the circuit is for.
constexpr std::size_t fork_padding(std::size_t position) { return 768 - 128 * position; }

// On a trunk: from now on, the hop sends an Echo unasked after each such gap.
struct AskForPulse {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};
inline constexpr Duration kShortestPulseGap = 1750ms;
inline constexpr Duration kLongestPulseGap = 2250ms;

// On a guard's trunk: a visit is beginning, and its first step follows. It is answered by an Echo.
// If the terms shut that visit out, the guard closes the next stem that this origin uses.
struct BeginVisit {
  Luck luck = 0;
  Extensions<> extensions;
  LH_FIELDS(luck, extensions)
};

// On a trunk, besides the empty message.
using TrunkRequest = OneOf<Kind<0, AskForPulse>, Kind<1, BeginVisit>>;
LH_MESSAGE(TrunkRequest);

// The answer to an empty message on a trunk.
struct Echo {
  // How long a fork would now wait for its turn at this hop.
  Millis queue{};
  Terms terms;
  Extensions<> extensions;
  LH_FIELDS(queue, terms, extensions)
};
LH_MESSAGE(Echo);

}  // namespace lh::wire
