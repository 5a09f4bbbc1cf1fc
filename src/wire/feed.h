#pragma once

#include "base/time.h"
#include "wire/one_of.h"
#include "wire/roster.h"

// Following the roster (Topic::kRoster), and a relay's check-in (Topic::kCheckIn).
namespace lh::wire {

inline constexpr std::size_t kUpdatePartSize = 16'000;

// An update that was cut short.
struct Resumption {
  // Of its head.
  Height height = 0;
  // How many of its parts came.
  std::uint16_t parts = 0;
  LH_FIELDS(height, parts)
};

// One at a time: the next may follow the last part of the answer.
struct AskForUpdate {
  Height height = 0;
  Digest head;
  // Answer only once there is something newer.
  bool wait = false;
  // Makes it a standing order: each answer is followed by more, with about this rest between.
  std::optional<std::chrono::duration<std::uint16_t, std::milli>> rest;
  std::optional<Resumption> resume;
  Extensions<> extensions = greased();
  LH_FIELDS(height, head, wait, rest, resume, extensions)
};

// An empty extension of a standing order. Its later answers may come in short frames.
inline constexpr ExtensionTag kTakesShortFrames = may_ignore(1);

// Under a standing order, entries that only tell the time wait until this long after the last
// answer.
inline constexpr Duration kTimeOnlyWait = 20s;

// The parts join to an encoded Update, or to nothing if there is nothing newer.
struct UpdatePart {
  // An answer begins with 0, unless it resumes.
  std::uint16_t index = 0;
  Bytes bytes;
  bool last = true;
  Extensions<> extensions;
  LH_FIELDS(index, bytes, last, extensions)
};

inline constexpr std::size_t kMostListedExtensionBytes = 64;

// What a relay says of itself.
struct Description {
  NodeId id;
  std::vector<Endpoint> addresses;
  DhPublic handshake_key;
  Incarnation incarnation;
  SoftwareVersion version{};
  // In kB/s; 0 if it declares none.
  std::uint32_t bandwidth = 0;
  Family family;
  Capabilities capabilities;
  // They go into the roster, and so are at most kMostListedExtensionBytes when encoded.
  Extensions<> extensions;
  LH_FIELDS(id, addresses, handshake_key, incarnation, version, bandwidth, family, capabilities,
            extensions)
  auto operator<=>(const Description&) const = default;
};

using FamilyKey = PublicKey<struct FamilyKeyRole>;

// Shows that a relay knows its family's name, so that a stranger cannot join the family.
struct FamilyProof {
  FamilyKey key;
  Signature signature;
  LH_FIELDS(key, signature)
};

// First, and again when the description changes.
struct Enrol {
  Description description;
  Signature signature;
  std::optional<FamilyProof> family;
  // For the authorities' operators alone. It is not in the roster.
  Bytes contact;
  Extensions<> extensions = greased();
  LH_FIELDS(description, signature, family, contact, extensions)
};

struct Beat {
  Height height = 0;
  SeatHealth seats;
  Digest head;
  Extensions<> extensions;
  LH_FIELDS(height, seats, head, extensions)
};

// An empty extension of Beat. The relay cannot store, but can still seal a newcomer's generation.
inline constexpr ExtensionTag kSealsByLabel = may_ignore(2);

using CheckInMessage = OneOf<Kind<0, Enrol>, Kind<1, Beat>, LaterKinds>;

// What one authority makes of a relay.
enum class Standing : std::uint8_t {
  kProbing,
  kReachable,
  kUnreachable,
  kSecondUnreachable,
  kPrivateAddress,
  kBarred,
  kNotApproved,
  kCrowded,
  kOtherNetwork,
  kMaxValue = kOtherNetwork,
};

// The answer to each Beat.
struct CheckInVerdict {
  Standing standing = Standing::kProbing;
  Height height = 0;
  Extensions<> extensions;
  LH_FIELDS(standing, height, extensions)
};

LH_MESSAGE(AskForUpdate);
LH_MESSAGE(UpdatePart);
LH_MESSAGE(CheckInMessage);
LH_MESSAGE(CheckInVerdict);

}  // namespace lh::wire
