#pragma once

#include <variant>

#include "crypto/puzzle.h"
#include "wire/roster.h"

// What services, clients and other seats say to a directory. See docs/protocol/directory.md.
namespace lh {

// Counts from 1 in each period.
using Revision = std::uint64_t;

namespace wire {

inline constexpr std::uint8_t kDescriptorVersion = 1;

struct Descriptor {
  std::uint8_t version = kDescriptorVersion;
  lh::Certificate certificate;
  Revision revision = 0;
  Bytes sealed;
  // By the certified key, over all that comes before.
  Signature signature;
  LH_FIELDS(version, certificate, revision, sealed, signature)
};

struct RingName {
  Period period{};
  // The hint-only ring that stands in while none is announced.
  bool derived = false;
  LH_FIELDS(period, derived)
  auto operator<=>(const RingName&) const = default;
};

struct ArcName {
  RingName ring;
  Arc index = 0;
  LH_FIELDS(ring, index)
  auto operator<=>(const ArcName&) const = default;
};

// Where a directory stands with the arc in question, as it answers.
struct SeatStanding {
  // Whether it has the period's announced ring.
  bool announced = false;
  Generation generation = 0;
  bool sure = false;
  LH_FIELDS(announced, generation, sure)
};

// Answered with Shown.
struct GetDescriptor {
  RingName ring;
  BlindedKey key;
  LH_FIELDS(ring, key)
};
// The first round of publishing. Answered with Holding or Toll, or with Shown if it lost to
// another.
struct PutDescriptor {
  bool derived = false;
  Bytes descriptor;
  std::optional<puzzle::Solution> work;
  LH_FIELDS(derived, descriptor, work)
};
// The second round. Answered with Holding.
struct ConfirmDescriptor {
  RingName ring;
  BlindedKey key;
  LH_FIELDS(ring, key)
};
// The body of ToDirectory.
using DirectoryRequest = std::variant<GetDescriptor, PutDescriptor, ConfirmDescriptor>;

struct Shown {
  SeatStanding standing;
  // Empty if it has none.
  Bytes descriptor;
  LH_FIELDS(standing, descriptor)
};
struct Holding {
  SeatStanding standing;
  Incarnation incarnation;
  // Of the descriptor that is on its disk; zeros if there is none, or there are twins.
  Digest digest;
  LH_FIELDS(standing, incarnation, digest)
};
enum class Declined : std::uint8_t {
  kInvalid,
  // By its roster it is neither a seat nor a spare holder, or the period is not in use.
  kNotResponsible,
  kFull,
  kDiskFailed,
  kBusy,
  kMaxValue = kBusy,
};
// It will take the descriptor with this much work.
struct Toll {
  puzzle::Effort effort = 0;
  LH_FIELDS(effort)
};
using DirectoryReply = std::variant<Shown, Holding, Declined, Toll>;

// Between seats, one request and one reply on each channel of Topic::kCatchUp.
inline constexpr std::size_t kMostListed = 256;
inline constexpr std::size_t kCatchUpPageSize = std::size_t{32} * 1024;
inline constexpr std::size_t kMostCatchUpMessage = 2 * kCatchUpPageSize;

struct Listed {
  BlindedKey key;
  Revision revision = 0;
  Digest digest;
  LH_FIELDS(key, revision, digest)
};
struct PageWanted {
  BlindedKey first;
  // What the asker holds from `first` on, in order. With kMostListed, the page ends where they do.
  std::vector<Listed> held;
  LH_FIELDS(first, held)
};
struct CatchUpRequest {
  ArcName arc;
  Generation generation = 0;
  // Nothing in the second round.
  std::optional<PageWanted> page;
  LH_FIELDS(arc, generation, page)
};
// A seat that cannot answer at the asker's generation closes the channel instead.
struct CatchUpReply {
  SeatStanding standing;
  Incarnation incarnation;
  bool once_sure = false;
  // Those that the asker did not list, unless it listed a higher revision.
  std::vector<Bytes> descriptors;
  // Where the next page starts, if there is one.
  std::optional<BlindedKey> next;
  LH_FIELDS(standing, incarnation, once_sure, descriptors, next)
};

}  // namespace wire
}  // namespace lh
