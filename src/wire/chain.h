#pragma once

#include "wire/one_of.h"
#include "wire/roster.h"

// Entries of the roster's chain, and the proofs that go with them.
namespace lh::wire {

struct MarkDown {
  NodeId id;
  LH_FIELDS(id)
  auto operator<=>(const MarkDown&) const = default;
};
// The relay is up, as this process, and nothing else about it has changed.
struct MarkUp {
  NodeId id;
  Incarnation incarnation;
  LH_FIELDS(id, incarnation)
};
struct DropRelay {
  NodeId id;
  LH_FIELDS(id)
};
// Fixes the members: the directories that are up at this point of the entry.
struct BeginDraw {
  std::vector<Period> periods;
  std::vector<Commitment> commitments;
  LH_FIELDS(periods, commitments)
};
struct EndDraw {
  Digest seed;
  LH_FIELDS(seed)
};
struct RemoveMembers {
  Period period{};
  std::vector<NodeId> ids;
  LH_FIELDS(period, ids)
};
// Gives a member's seats on those arcs to members that are up.
struct ReplaceSeats {
  Period period{};
  NodeId id;
  std::vector<Arc> arcs;
  LH_FIELDS(period, id, arcs)
};
struct DropRing {
  Period period{};
  LH_FIELDS(period)
};
struct SetAuthorities {
  std::vector<AuthorityCard> authorities;
  LH_FIELDS(authorities)
};
struct SetAdmission {
  RelayAdmission admission = RelayAdmission::kAll;
  LH_FIELDS(admission)
  auto operator<=>(const SetAdmission&) const = default;
};
// Any release applies these two, whatever they mean. Nothing takes the value away.
struct SetParameter {
  ParameterKey key{};
  std::optional<std::uint64_t> value;
  LH_FIELDS(key, value)
  auto operator<=>(const SetParameter&) const = default;
};
struct SetAttribute {
  // Nothing for the roster as a whole.
  std::optional<NodeId> relay;
  ExtensionTag tag{};
  std::optional<Bytes> value;
  LH_FIELDS(relay, tag, value)
};

// A relay's index in the roster, as the changes before have left it.
using Place = std::uint16_t;

// The short forms of changes to listed relays: see roster/short_changes.h.
struct AmendAt {
  Place place = 0;
  // How many bytes at each end of its encoded RelayInfo stay.
  std::uint8_t front = 0;
  std::uint8_t back = 0;
  Bytes between;
  LH_FIELDS(place, front, back, between)
};
struct MarkDownAt {
  std::vector<Place> places;
  LH_FIELDS(places)
};
// Each as the process that it was before.
struct MarkUpAt {
  std::vector<Place> places;
  LH_FIELDS(places)
};
struct MarkRestartedAt {
  Place place = 0;
  Incarnation incarnation;
  LH_FIELDS(place, incarnation)
};
struct DropRelayAt {
  Place place = 0;
  LH_FIELDS(place)
};
struct RemoveMembersAt {
  // An index into the roster's rings.
  std::uint8_t ring = 0;
  std::vector<Place> places;
  LH_FIELDS(ring, places)
};
struct ReplaceSeatsAt {
  std::uint8_t ring = 0;
  Place place = 0;
  // A bit for each arc on which it sits, in order, from the lowest.
  std::uint16_t arcs = 0;
  LH_FIELDS(ring, place, arcs)
};

// A RelayInfo or a Ruling adds or replaces the one with its id. A MotionId says that it was
// carried. A later kind that can be skipped leaves the roster as it is.
using Change =
    OneOf<Kind<0, RelayInfo>, Kind<1, MarkDown>, Kind<2, DropRelay>, Kind<3, BeginDraw>,
          Kind<4, EndDraw>, Kind<5, RemoveMembers>, Kind<6, DropRing>, Kind<7, SetAuthorities>,
          Kind<8, Ruling>, Kind<9, SetAdmission>, Kind<11, ReplaceSeats>, Kind<12, MarkUp>,
          Kind<13, MotionId>, Kind<14, SetParameter>, Kind<15, SetAttribute>, Kind<16, AmendAt>,
          Kind<17, MarkDownAt>, Kind<18, MarkUpAt>, Kind<19, MarkRestartedAt>,
          Kind<20, DropRelayAt>, Kind<21, RemoveMembersAt>, Kind<22, ReplaceSeatsAt>, LaterKinds>;

// No later version may change the layout of headers, ballots, certificates or handovers, or the
// start of an Update. So a handover of any age verifies, and a node of any age can tell that the
// authorities have signed a head that it cannot read.
struct Header {
  static constexpr std::uint8_t kFirstWithExtensions = 4;

  std::uint8_t version = kRosterVersion;
  Height height = 0;
  WallTime time{};
  // Digests: of the header before, of the times and changes of this entry and all before it, of the
  // whole result, and of the result's authorities.
  Digest parent;
  Digest changes;
  Digest result;
  Digest authorities;
  UncheckedExtensions extensions;
  LH_FIELDS(version, height, time, parent, changes, result, authorities)

  void write_to(Writer& writer) const;
  [[nodiscard]] bool read_from(Reader& reader);
  // Whether this release can work from the roster that it names.
  bool understood() const { return version <= kRosterVersion && extensions.understood(); }
};

struct Entry {
  Header header;
  // An encoded vector<Change>, which is decoded only once it is known to be signed.
  Bytes changes;
  LH_FIELDS(header, changes)
};

// An entry without its header, which the reader works out.
struct Step {
  std::chrono::duration<std::uint16_t, std::milli> after_parent{};
  Bytes changes;
  LH_FIELDS(after_parent, changes)
};
// A reader hashes its whole roster for each.
inline constexpr std::size_t kMostSteps = 256;

// Its count comes first and is bounded, since a step takes ten times its bytes in memory.
struct Steps {
  std::vector<Step> list;
  LH_FIELDS(list)

  void write_to(Writer& writer) const {
    writer.put(static_cast<std::uint16_t>(list.size()));
    for (const Step& step : list) writer.put(step);
  }
  [[nodiscard]] bool read_from(Reader& reader) {
    std::uint16_t count = 0;
    if (!reader.get(count) || count > kMostSteps) return false;
    list.resize(count);
    return std::ranges::all_of(list, [&](Step& step) { return reader.get(step); });
  }
};

using Round = std::uint32_t;
enum class Phase : std::uint8_t { kPrevote, kPrecommit, kMaxValue = kPrecommit };

// What an authority signs to vote.
struct Ballot {
  Height height = 0;
  Round round = 0;
  Phase phase = Phase::kPrevote;
  // The digest of a header, or nothing for a vote against.
  std::optional<Digest> entry;
  LH_FIELDS(height, round, phase, entry)
};

struct Endorsement {
  // An index into the authorities that decide that height.
  std::uint8_t authority = 0;
  Signature signature;
  LH_FIELDS(authority, signature)
};

// Votes of one round and phase for one entry, from more than two thirds, in order of authority.
struct Certificate {
  Round round = 0;
  std::vector<Endorsement> votes;
  LH_FIELDS(round, votes)
};

// An entry that changed the authorities, signed by those before.
struct Handover {
  Header header;
  Certificate certificate;
  std::vector<AuthorityCard> authorities;
  LH_FIELDS(header, certificate, authorities)
};

struct Snapshot {
  RosterState state;
  std::vector<RingRecord> rings;
  LH_FIELDS(state, rings)
};

// A header, with what shows that the authorities signed it.
struct SignedHead {
  Header header;
  Certificate certificate;
  std::vector<Handover> handovers;
  LH_FIELDS(header, certificate, handovers)
};

// Two certified headers of one epoch, of which neither follows from the other.
struct Fork {
  SignedHead lower;
  SignedHead higher;
  // The ancestors of `higher` at the heights between the two, in ascending order.
  std::vector<Header> between;
  LH_FIELDS(lower, higher, between)
};

// Takes a node to the height of `head`.
struct Update {
  SignedHead head;
  // The entries or steps up to and including the head, or an encoded Snapshot in the head's format.
  std::variant<std::vector<Entry>, Bytes, Steps> body;
  std::optional<Fork> fork;
  // With a snapshot, which would otherwise hide a fork: the last headers below the head.
  std::vector<Header> ancestors;
  // The head comes early, so that old news costs little to dismiss.
  LH_FIELDS(fork, head, body, ancestors)
};

LH_MESSAGE(std::vector<Change>);
LH_MESSAGE(Snapshot);
LH_MESSAGE(Update);

}  // namespace lh::wire
