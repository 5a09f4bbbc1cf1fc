#pragma once

#include "wire/chain.h"
#include "wire/feed.h"

// Between authorities (Topic::kAgreement). The link proves who sent each message; only what is
// passed on to a third party is signed.
namespace lh::wire {

inline constexpr std::size_t kMostWishes = 512;

// Motions are what an authority's operator votes for. This one adds, removes or replaces an
// authority; with the same id on both sides it moves one to new addresses.
struct ReplaceAuthority {
  std::optional<NodeId> leaving;
  std::optional<AuthorityCard> joining;
  LH_FIELDS(leaving, joining)
  auto operator<=>(const ReplaceAuthority&) const = default;
};
struct BarRelay {
  NodeId id;
  bool barred = true;
  LH_FIELDS(id, barred)
  auto operator<=>(const BarRelay&) const = default;
};
struct ApproveRelay {
  NodeId id;
  bool approved = true;
  LH_FIELDS(id, approved)
  auto operator<=>(const ApproveRelay&) const = default;
};
struct SetFamily {
  NodeId id;
  // Nothing goes back to what the relay declares.
  std::optional<Family> family;
  LH_FIELDS(id, family)
  auto operator<=>(const SetFamily&) const = default;
};
using Motion = OneOf<Kind<0, ReplaceAuthority>, Kind<1, BarRelay>, Kind<2, ApproveRelay>,
                     Kind<3, SetFamily>, Kind<4, SetAdmission>, Kind<5, SetParameter>>;

struct RemoveMember {
  Period period{};
  NodeId id;
  LH_FIELDS(period, id)
  auto operator<=>(const RemoveMember&) const = default;
};
struct ReplaceSeat {
  Period period{};
  NodeId id;
  Arc arc = 0;
  LH_FIELDS(period, id, arc)
  auto operator<=>(const ReplaceSeat&) const = default;
};
struct AnnounceRing {
  Period period{};
  LH_FIELDS(period)
  auto operator<=>(const AnnounceRing&) const = default;
};

// A change that one authority wants. A Description asks that the relay be listed so, and up.
using Wish = OneOf<Kind<0, Motion>, Kind<1, Description>, Kind<2, MarkDown>, Kind<3, RemoveMember>,
                   Kind<4, AnnounceRing>, Kind<5, ReplaceSeat>>;

// See scanner/capacity_steps.h.
using CapacityStep = std::uint8_t;
inline constexpr CapacityStep kUnmeasured = 0;

// One authority's view, for one height. An entry is a function of a quorum of these.
struct Report {
  Height height = 0;
  WallTime clock{};
  // To its share of the seed, should a draw begin at this height.
  Digest commitment;
  // Its share for the draw that is open.
  std::optional<Digest> share;
  // In ascending order.
  std::vector<Wish> wishes;
  // What it has measured, for the roster's relays in order. Any past the end are unmeasured.
  std::vector<CapacityStep> capacities;
  // A later release's wishes. It may make another entry of a value than this release would only if
  // a quorum of the reports call for that here, since only then can a quorum sign it.
  Extensions<> extensions = greased();
  LH_FIELDS(height, clock, commitment, share, wishes, capacities, extensions)
};

struct SignedReport {
  std::uint8_t authority = 0;
  Report report;
  Signature signature;
  LH_FIELDS(authority, report, signature)
};

// A value is an encoded vector<SignedReport>, in order of authority. This one has a quorum of
// prevotes behind it.
struct Backed {
  Bytes value;
  Certificate prevotes;
  LH_FIELDS(value, prevotes)
};

struct Proposal {
  Height height = 0;
  Round round = 0;
  Bytes value;
  // From an earlier round, when the value is proposed again.
  std::optional<Certificate> prevotes;
  Extensions<> extensions;
  LH_FIELDS(height, round, value, prevotes, extensions)
};

struct Vote {
  Ballot ballot;
  Signature signature;
  LH_FIELDS(ballot, signature)
};

using Nonce = Tagged<struct NonceRole, 16>;

// Where the sender stands.
struct Progress {
  // The height that it is deciding.
  Height height = 0;
  // Nothing until it has reason to decide that height.
  std::optional<Round> round;
  // The latest value that it knows to be backed, which is no earlier than its lock.
  std::optional<Backed> backed;
  LH_FIELDS(height, round, backed)
};

struct Status {
  SoftwareVersion software{};
  Progress progress;
  // Its chain's.
  Height rank = 0;
  Digest head;
  // It has no record of votes that fits its roster, so it votes for nothing, and is no witness.
  bool rejoining = false;
  // Nothing keeps it from voting for a good entry: not its record, its disk or its clock.
  // One that is not yet a member speaks of its disk and its clock.
  bool fit = false;
  // The authorities that it hears, with the lowest bit for the first.
  std::uint16_t hears = 0;
  // Drawn at each start, and the last one heard from the receiver, which shows that this is fresh.
  Nonce nonce;
  Nonce echo;
  Extensions<> extensions = greased();
  LH_FIELDS(software, progress, rank, head, rejoining, fit, hears, nonce, echo, extensions)
};

// An encoded Update, for an authority that is behind.
struct CatchUp {
  Bytes update;
  LH_FIELDS(update)
};

// A card goes only to a founder that has been voted out: see authority/signposts.h.
using AgreementMessage = OneOf<Kind<0, Status>, Kind<1, SignedReport>, Kind<2, Proposal>,
                               Kind<3, Vote>, Kind<4, CatchUp>, Kind<5, AuthorityCard>, LaterKinds>;

LH_MESSAGE(AgreementMessage);

}  // namespace lh::wire
