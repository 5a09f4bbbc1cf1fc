#pragma once

#include <map>
#include <set>

#include "service/config.h"
#include "service/contest.h"

namespace lh {

// Decides whether this host is the one that serves an address, among all that have its key.
//
// It gives way only to a host of higher rank that has just proved to be alive, so no old descriptor
// and no relay can take a lone host off the air. Ranks are a total order, so of two live hosts
// exactly one gives way. It takes over when the one that it watches has been silent for 15 s or so.
// One that has been away looks again before it serves, since another may have taken over.
// A host that starts ranks itself just below the last one to publish, or just above to take over.
//
// No host is displaced unawares. The publisher is shown each descriptor that it is about to outbid.
// Its host is knocked at first, so that it keeps checking even if this one then dies, and is
// contested afterwards.
class Succession {
 public:
  enum class Role : std::uint8_t {
    // It sets up its points, and publishes nothing until it knows that no other host is serving.
    kLooking,
    kServing,
    // It stands by, but the directories may still list its descriptor.
    kYielding,
    kStandingBy,
  };

  // A standby starts by watching. Any other host starts in kLooking, and waits for `look`.
  Succession(Scheduler& scheduler, Random& random, RivalPort& port, Precedence precedence);

  Role role() const { return role_; }
  bool is_standby() const { return precedence_ == Precedence::kStandby; }
  // For this host's descriptors. Its `host` is the rank.
  HostMark mark() const;
  // Whether the host that it watches answered lately.
  bool hears_rival() const { return heard_ && !in_doubt(); }

  bool may_look() const { return role_ == Role::kLooking && !timer_.running(); }
  // Waits for the directories, and then for the host that they name, each within `patience`.
  void look();
  // Takes a serving host back to kLooking, with the rank that it has.
  void look_again();
  // A host that is now to take over serves, and outranks all that it has seen. Any other standby
  // that is promoted serves unless it hears a rival. Does not call `on_role`.
  void set_precedence(Precedence precedence);
  // A directory held that host's descriptor, which the publisher will outbid once it may.
  void meet(const Rival& rival);
  // Visitors can find this host's descriptor, so the hosts that it displaced can be sent to look.
  void note_published();
  // False while a host that has been met may yet answer.
  bool may_publish() const { return role_ == Role::kServing && !timer_.running(); }

  // The role has changed from this one.
  Callback<Role> on_role;

 private:
  bool in_doubt() const { return silent_rounds_ > 1; }
  void begin(Role role);
  void turn_to(Role role);
  void rank_beside(std::uint64_t rival, bool above);
  void rank_apart_from(const Rival& rival);
  void wait_for_rival();
  void end_look_if_sure();
  bool all_say_gone() const;
  void displace(const Rival& rival, bool said_gone);
  void pass_rival();
  void round();
  void found(std::optional<Rival> rival);
  void knock(const ListedPoint& point, bool contest);
  void hear(const NodeId& point, Knock::Answer answer);
  void aim_at(std::optional<Rival> rival);

  Scheduler& scheduler_;
  Random& random_;
  RivalPort& port_;
  const std::uint64_t start_;
  Precedence precedence_;
  // Without the bit that standbys lack.
  std::uint64_t rank_;
  // Of all the other hosts whose descriptors it has seen.
  std::uint64_t highest_rival_ = 0;
  Role role_ = Role::kLooking;
  bool looked_up_ = false;
  // It has served, so its rank is known to others.
  bool ranked_ = false;
  // The last host that was knocked at and passed, whose descriptors are outbid at once until then.
  HostMark passed_;
  Time passed_until_{};
  // Met while this host was looking.
  std::optional<Rival> met_;

  std::optional<Rival> rival_;
  // All are for `rival_`. Each ends within 15 s, so there are a few for each point at most.
  Owned<Knock> knocks_;
  std::set<NodeId> busy_;
  std::set<NodeId> gone_;
  int silent_rounds_ = 0;
  bool heard_ = false;
  // The directories may hold this host's descriptor, and the rival not know it.
  bool listed_ = false;
  Time next_lookup_{};
  Timer timer_;

  // With each host that may not know that it has been displaced, by its `start`.
  std::map<std::uint64_t, Contest> contests_;
};

}  // namespace lh
