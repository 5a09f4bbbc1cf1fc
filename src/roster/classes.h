#pragma once

#include <map>

#include "roster/kin.h"

// A relay is pinnable or visible, never both, so none sees both an origin's address and what that
// origin looks up or hosts. See docs/protocol/authority.md.
namespace lh {

// A network on real machines opens with this many unrelated relays in each class.
inline constexpr std::size_t kLeastInClass = 8;
// In kB/s. Behind a slower guard, one popular service's visitors would be turned away.
inline constexpr std::uint32_t kLeastGuardWeight = 1000;

// Gives relays their class, colour and roles, one after another. It aims at equal weight for amber
// guards, blue guards and visible relays, and keeps relatives together.
class Classifier {
 public:
  enum class Colouring { kFree, kKept };

  explicit Classifier(const RosterState& state);
  Classifier(const RosterState& state, std::uint32_t least_guard_weight);

  // For a relay with no role. One that has a class keeps it and its colour. It is returned as it
  // is if its relatives leave it no place, or the speed of one that has no class.
  RelayInfo place(RelayInfo relay, Colouring colouring = Colouring::kFree);
  // Whether each class has the unrelated relays that a network needs to open.
  bool complete() const;

 private:
  // Amber guards, blue guards and visible relays. A set of them is a mask.
  using Group = unsigned;
  using Mask = unsigned;
  struct Tally {
    std::size_t unrelated = 0;
    std::uint64_t weight = 0;
  };

  Mask relatives_of(const Kin& kin) const;
  Group neediest(Mask allowed) const;
  void add(const RelayInfo& relay);

  Parameters parameters_;
  std::uint32_t least_guard_weight_;
  std::array<Tally, 3> tallies_;
  std::map<KinKey, Mask> groups_of_kin_;
};

std::string_view name_of(RelayClass relay_class);
inline bool has_role(const RelayInfo& relay) { return relay.guard || relay.directory; }
// Whether it has been down for so long that it is not expected back.
bool gone(const RosterState& state, const RelayInfo& relay);
// Whether the first relays have been given their classes.
bool has_opened(const RosterState& state);
// Any relay may follow any other, so each has an address of one IP version: IPv4, unless no founder
// had that. Nothing can change it, or other relays could move a guard by changing their addresses.
bool has_common_version(const Endpoint& address, std::span<const AuthorityCard> founders);
// The relays that are up, with their classes, or none if they are too few to open the network.
std::vector<RelayInfo> founders(const RosterState& state);
// For a roster from before the classes. Relays past probation get one, and keep their colour.
// If that leaves a colour with no guard, a relay may change its colour or part from its relatives.
void introduce_classes(RosterState& state);

}  // namespace lh
