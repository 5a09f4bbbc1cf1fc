#pragma once

#include <set>

#include "base/owned.h"
#include "base/scheduler.h"
#include "directory/descriptor.h"
#include "service/config.h"

namespace lh {

// A host with this service's key, as a descriptor shows it.
struct Rival {
  DescriptorContents contents;
  bool is_private = false;
};

// One question to a rival, through one of its introduction points. Destroying it ends it.
class Knock {
 public:
  enum class Answer : std::uint8_t {
    // Sealed by the rival, for this knock alone.
    kAlive,
    // Both are the point's word only.
    kBusy,
    kGone,
    kNone,
  };
  virtual ~Knock() = default;
  Callback<Answer> on_answer;
};

// The network, as a Succession sees it.
class RivalPort {
 public:
  virtual ~RivalPort() = default;
  // While the host itself is cut off, a rival's silence means nothing.
  virtual bool online() const = 0;
  // How long a lookup or a knock should take at most.
  virtual Duration patience() const = 0;
  // Does nothing while the last is under way. `found` gets each newer descriptor, or nothing if a
  // quorum has none, and is not called if the directories cannot say. `ended` follows.
  virtual void look_up(std::function<void(std::optional<Rival>)> found, Task ended) = 0;
  // A knock that contests also has the rival check whose descriptor the directories hold.
  virtual std::unique_ptr<Knock> knock(const ListedPoint& point, bool is_private, bool contest) = 0;
};

// Decides whether this host is the one that serves an address, among all that have its key.
//
// It gives way only to a host of higher rank that has just proved to be alive, so no old descriptor
// and no relay can take a lone host off the air. Ranks are a total order, so of two live hosts
// exactly one gives way. It takes over when the one that it watches has been silent for 15 s or so.
// One that has been away looks again before it serves, since another may have taken over.
// A host that starts ranks itself just below the last one to publish, or just above to take over.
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
  // A standby that is promoted serves at once, unless it hears a rival and is not to take over.
  // Does not call `on_role`.
  void set_precedence(Precedence precedence);
  // A directory held that host's descriptor.
  void meet(const Rival& rival);
  // Visitors can find this host's descriptor, so the host that it replaced can be sent to look.
  void note_published();
  // False while a host of higher rank has been met, and may yet prove to be alive.
  bool may_publish() const { return role_ == Role::kServing && !timer_.running(); }

  // The role has changed from this one.
  Callback<Role> on_role;

 private:
  bool in_doubt() const { return silent_rounds_ > 1; }
  void begin(Role role);
  void turn_to(Role role);
  void rank_beside(const Rival& rival, bool above);
  void wait_for_rival();
  void end_look_if_sure();
  bool most_say_gone() const;
  bool is_silent() const;
  void contest_predecessor(int round);
  void give_up_on_rival();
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
  Role role_ = Role::kLooking;
  bool looked_up_ = false;
  // It has served, so its rank is known to others.
  bool ranked_ = false;
  // The last host that was knocked at in vain, whose descriptors are outbid at once until then.
  HostMark silent_;
  Time silent_until_{};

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

  // The host that served before this one, and may not know that it has been replaced.
  std::optional<Rival> predecessor_;
  Timer contest_{scheduler_};
};

}  // namespace lh
