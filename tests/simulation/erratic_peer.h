#pragma once

#include "circuit/origin.h"
#include "directory/descriptor.h"
#include "directory/rings.h"
#include "erratic_sessions.h"

namespace lh::sim {

// A node that holds real keys and builds real circuits, and says well-formed things on them in a
// random order. What it says is up to a subclass.
class ErraticPeer {
 public:
  // What the others have gone along with.
  struct Reach : ErraticSessions::Reach {
    int meetings = 0;
    int repeated_claims = 0;
    int answered_knocks = 0;
    int registrations = 0;
    int stored = 0;
  };
  struct Options {
    NetworkFile network;
    // The key of the service that it visits or hosts.
    Secret identity;
    std::uint64_t seed = 0;
    Reach* reach = nullptr;
  };

  virtual ~ErraticPeer() = default;

 protected:
  // A circuit, which is null once it has closed.
  using Held = std::shared_ptr<std::unique_ptr<Circuit>>;

  ErraticPeer(Loop& loop, const Options& options, Origin::Kind kind);
  virtual void step() = 0;

  bool chance(std::uint64_t percent) { return random.below(100) < percent; }
  template <class T>
  T& any_of(std::vector<T>& all) {
    return all[random.below(all.size())];
  }
  // Only the newest few hundred are kept.
  Held hold(std::unique_ptr<Circuit> circuit);
  // `hear` gets the reply and all later messages.
  Held dial(const NodeId& relay, wire::HopRole role, const std::function<void(ByteSpan)>& hear,
            const std::optional<DhPublic>& key = std::nullopt);
  Held dial_point(const NodeId& relay, const wire::IntroRequest& request,
                  const std::function<void(ByteSpan)>& hear);
  Period period() const;
  // Its seats for the present period.
  std::vector<NodeId> seats();

  Random random;
  Reach& reach;
  const IdentityKey identity;
  const Colour colour;
  Origin origin;
  const RosterRings rings{origin.roster(), [] {}};
  // For the present period.
  Delegation delegation;
  ErraticSessions sessions;

 private:
  void go_on();

  std::deque<Held> held_;
  Timer timer_{origin.loop()};
};

}  // namespace lh::sim
