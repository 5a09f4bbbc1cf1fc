#pragma once

#include "crypto/key_generation.h"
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

// Orders the descriptors of one key.
struct Precedence {
  BlindedGeneration generation;
  Revision revision = 0;
  LH_FIELDS(generation, revision)
  auto operator<=>(const Precedence&) const = default;

  // Whether a Put may replace `held`. A twin may not, so that its host is shown the other.
  bool outbids(const Precedence& held) const {
    if (generation != held.generation) return generation > held.generation;
    return count_of(revision) > count_of(held.revision);
  }
};
inline Precedence precedence_of(const Descriptor& descriptor) {
  return {generation_of(descriptor.certificate.signer), descriptor.revision};
}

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
// An extension of PutDescriptor: the counts that its host has leapt over. A directory that holds a
// descriptor with one of them keeps that, and shows it.
struct SkippedCounts {
  static constexpr ExtensionTag kTag = may_ignore(1);
  // Neither is one of them.
  std::uint64_t above = 0;
  std::uint64_t below = 0;
  LH_FIELDS(above, below)

  bool has(Revision revision) const {
    return above < count_of(revision) && count_of(revision) < below;
  }
  // Whether a Put with these may replace `held`.
  bool lets_replace(const Precedence& offered, const Precedence& held) const {
    return offered.outbids(held) && (offered.generation != held.generation || !has(held.revision));
  }
};
// Answered with Holding or Toll, or with Shown if it lost to another.
struct PutDescriptor {
  bool derived = false;
  Bytes descriptor;
  std::optional<puzzle::Solution> work;
  Extensions<> extensions;
  LH_FIELDS(derived, descriptor, work, extensions)
};
// Answered with Holding, or with Shown if the seat has been told of a higher one.
struct AuditDescriptor {
  RingName ring;
  BlindedKey key;
  Extensions<> extensions;
  LH_FIELDS(ring, key, extensions)
};
// From a fetch that is about to give this descriptor. Answered with Holding.
struct NoteDescriptor {
  Bytes descriptor;
  Extensions<> extensions;
  LH_FIELDS(descriptor, extensions)
};
// The body of ToDirectory.
using DirectoryRequest = OneOf<Kind<0, GetDescriptor>, Kind<1, PutDescriptor>,
                               Kind<2, AuditDescriptor>, Kind<3, NoteDescriptor>>;
LH_MESSAGE(DirectoryRequest);

// An empty extension of Shown. The directory's time is not confirmed, and by its wall clock the
// period has expired.
inline constexpr ExtensionTag kSeemsExpired = may_ignore(1);

struct Shown {
  SeatStanding standing;
  // Empty if it has none.
  Bytes descriptor;
  Extensions<> extensions;
  LH_FIELDS(standing, descriptor, extensions)
};
struct Holding {
  SeatStanding standing;
  // Of the descriptor that is on its disk; zeros if there is none.
  Digest digest;
  Incarnation process;
  Extensions<> extensions;
  LH_FIELDS(standing, digest, process, extensions)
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
struct CatchUpRequest {
  ArcName arc;
  Generation generation = 0;
  BlindedKey first;
  // What the asker holds from `first` on, in order. With kMostListed, the page ends where they do.
  std::vector<Listed> held;
  Extensions<> extensions;
  LH_FIELDS(arc, generation, first, held, extensions)
};
LH_MESSAGE(CatchUpRequest);

// An arc's seats at one generation.
struct Membership {
  Generation generation = 0;
  std::vector<SeatHistory> seats;
  LH_FIELDS(generation, seats)
  bool operator==(const Membership&) const = default;
};
// What one disk knows of an arc, besides its descriptors.
struct DiskState {
  // The last generation at which a seat was sure with it.
  std::optional<Generation> sure_at;
  // It has stored the asker's generation, so it will never again count at an earlier one.
  bool sealed = false;
  // The last few in which it served.
  std::vector<Incarnation> incarnations;
  // From before recovery entries with which it has yet to catch up.
  std::vector<Membership> earlier;
  LH_FIELDS(sure_at, sealed, incarnations, earlier)
};
// A relay that cannot answer at the asker's generation closes the channel instead.
struct CatchUpReply {
  Incarnation process;
  DiskState disk;
  // Those that take precedence over what the asker listed.
  std::vector<Bytes> descriptors;
  // Where the next page starts, if there is one.
  std::optional<BlindedKey> next;
  Extensions<> extensions;
  LH_FIELDS(process, disk, descriptors, next, extensions)
};
LH_MESSAGE(CatchUpReply);

}  // namespace lh::wire
