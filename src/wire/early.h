#pragma once

#include "base/time.h"
#include "crypto/dh.h"
#include "wire/cell.h"
#include "wire/fragments.h"

// A request that leaves before the rendezvous is complete. See docs/protocol/early-data.md.
namespace lh::wire {

// Looks random, but the run of the service that made it knows it again.
using EarlyStamp = Tagged<struct EarlyStampRole, 16>;

// Drawn by a host for each of its points. At a seat the point's key outlives the host's process, so
// only this shows that a greeting comes from the process that can open the early data.
using KeeperId = Tagged<struct KeeperRole, 8>;

// A host erases an early key this long after making it, at the latest.
inline constexpr Duration kEarlyKeyLife = 150s;

// From a host to its introduction point, and on to each visitor. So it has no extensions.
struct EarlyKey {
  // The key that the descriptor lists for the point, in Ed25519 form.
  NodeId signer;
  DhPublic key;
  EarlyStamp stamp;
  KeeperId keeper;
  Signature signature;
  LH_FIELDS(signer, key, stamp, keeper, signature)
};

using ClaimId = Tagged<struct ClaimRole, 16>;

// All hellos with one claim lead to one session.
struct Claim {
  ClaimId id;
  // Set once early data has left, under the key with this stamp.
  std::optional<EarlyStamp> follows;
  LH_FIELDS(id, follows)
};

// The one message that a client may leave at its rendezvous point, which fills a cell.
inline constexpr std::size_t kEarlyMessageSize = kPayloadSize - kFragmentHeader;
inline constexpr std::size_t kMostEarlyData = 880;

}  // namespace lh::wire
