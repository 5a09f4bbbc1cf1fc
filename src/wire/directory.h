#pragma once

#include "crypto/puzzle.h"
#include "wire/descriptor.h"
#include "wire/roster.h"

// What services, clients and other seats say to a directory. See docs/protocol/directory.md.
namespace lh::wire {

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

// A stretch of an arc's history in which the same seats must acknowledge. Within a generation,
// marks only take seats out of that set.
struct Term {
  Generation generation = 0;
  // How many seats are behind.
  std::uint8_t behind = 0;
  LH_FIELDS(generation, behind)
  auto operator<=>(const Term&) const = default;
};

// Orders the descriptors of one key. A host that restarts, or shares its key, can sign twins: two
// descriptors of one revision. If one was acknowledged, it has the later term.
struct Precedence {
  Revision revision = 0;
  // The last in which a seat that is needed for acknowledgements vouched for it, if one has.
  std::optional<Term> term;
  LH_FIELDS(revision, term)
  auto operator<=>(const Precedence&) const = default;
};

// A bit for each of an arc's seats, in their order.
using SeatSet = std::uint16_t;

// Where a directory stands with the arc in question, as it answers.
struct SeatStanding {
  // Whether it has the period's announced ring.
  bool announced = false;
  Generation generation = 0;
  bool sure = false;
  // By its time, the next period has begun.
  bool period_over = false;
  LH_FIELDS(announced, generation, sure, period_over)
};

// Answered with Shown.
struct GetDescriptor {
  RingName ring;
  BlindedKey key;
  Extensions<> extensions;
  LH_FIELDS(ring, key, extensions)
};
// Answered with Holding or Toll, or with Shown if it lost to another.
struct PutDescriptor {
  bool derived = false;
  Bytes descriptor;
  std::optional<puzzle::Solution> work;
  // The seats that the service could not get to hold it.
  SeatSet forward_to = 0;
  Extensions<> extensions;
  LH_FIELDS(derived, descriptor, work, forward_to, extensions)
};
// Answered with Holding.
struct AuditDescriptor {
  RingName ring;
  BlindedKey key;
  Extensions<> extensions;
  LH_FIELDS(ring, key, extensions)
};
// The body of ToDirectory.
using DirectoryRequest =
    OneOf<Kind<0, GetDescriptor>, Kind<1, PutDescriptor>, Kind<2, AuditDescriptor>>;
LH_MESSAGE(DirectoryRequest);

struct Shown {
  SeatStanding standing;
  // Empty if it has none.
  Bytes descriptor;
  std::optional<Term> term;
  Extensions<> extensions;
  LH_FIELDS(standing, descriptor, term, extensions)
};
struct Holding {
  SeatStanding standing;
  // Of the descriptor that is on its disk; zeros if there is none.
  Digest digest;
  std::optional<Term> term;
  // Those of `forward_to` that it has seen vouch for the descriptor, in that term or a later one.
  SeatSet forwarded = 0;
  Extensions<> extensions;
  LH_FIELDS(standing, digest, term, forwarded, extensions)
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
  Extensions<> extensions;
  LH_FIELDS(effort, extensions)
};
// For a GetDescriptor whose period has expired by its time.
struct Expired {
  Period present{};
  Extensions<> extensions;
  LH_FIELDS(present, extensions)
};
using DirectoryReply =
    OneOf<Kind<0, Shown>, Kind<1, Holding>, Kind<2, Declined>, Kind<3, Toll>, Kind<4, Expired>>;
LH_MESSAGE(DirectoryReply);

// Between seats, one request and one reply on each channel of Topic::kCatchUp.
inline constexpr std::size_t kMostListed = 256;
inline constexpr std::size_t kCatchUpPageSize = std::size_t{32} * 1024;
inline constexpr std::size_t kMostCatchUpMessage = 2 * kCatchUpPageSize;

struct Listed {
  BlindedKey key;
  Precedence precedence;
  LH_FIELDS(key, precedence)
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
  // Nothing to ask only where it stands.
  std::optional<PageWanted> page;
  Extensions<> extensions;
  LH_FIELDS(arc, generation, page, extensions)
};
struct Copied {
  Bytes descriptor;
  std::optional<Term> term;
  LH_FIELDS(descriptor, term)
};
// A relay that took that seat, in entries that a recovery entry left out.
struct Successor {
  std::uint8_t seat = 0;
  NodeId id;
  LH_FIELDS(seat, id)
};
// A seat that cannot answer at the asker's generation closes the channel instead.
struct CatchUpReply {
  SeatStanding standing;
  bool once_sure = false;
  // Those that take precedence over what the asker listed.
  std::vector<Copied> descriptors;
  // Where the next page starts, if there is one.
  std::optional<BlindedKey> next;
  std::vector<Successor> successors;
  // Its disk is known to be no old copy.
  bool current = false;
  Extensions<> extensions;
  LH_FIELDS(standing, once_sure, descriptors, next, successors, current, extensions)
};
LH_MESSAGE(CatchUpReply);
// A descriptor that is forwarded is answered with a DirectoryReply, as if its service had sent it.
using PeerRequest = OneOf<Kind<0, CatchUpRequest>, Kind<1, PutDescriptor>>;
LH_MESSAGE(PeerRequest);

}  // namespace lh::wire
