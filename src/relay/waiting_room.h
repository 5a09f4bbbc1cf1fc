#pragma once

#include <list>

#include "base/owned.h"
#include "base/random.h"
#include "link/channel.h"
#include "runtime/intake.h"

namespace lh {

// Where a new circuit waits for its handshake or fork, which is nearly all that it will cost this
// relay. Cells on existing circuits go before any handshake, and later hops get more turns than
// first ones, since work has gone into them. So an overload is turned away at first hops, where
// nothing has been spent on it. Every one is passed on or refused within its limit, unless its
// sender leaves. What waits counts against the links' memory budget.
class WaitingRoom {
 public:
  // By position. The last is for all later ones too.
  static constexpr std::array<Duration, 4> kLongestWait{250ms, 500ms, 500ms, 2s};

  // A link with this many channels is likely a host's, which needs a stem for every visit that has
  // come that far. Such links get as many first hops together as all others do.
  static constexpr std::size_t kBusyLink = 48;
  // Past this many from one link, the rest get few turns, and do not lengthen the others' wait.
  static constexpr std::size_t kMostFromOneLink = 64;

  // `others_have_room` is for work that an origin can give to any other middle.
  WaitingRoom(
      Scheduler& scheduler, std::function<Duration()> lag,
      std::function<bool()> others_have_room = [] { return false; });
  ~WaitingRoom();

  struct Request {
    std::size_t position = 0;
    // The bytes that `admit` holds.
    std::size_t size = 0;
    // One link's forks are admitted in the order that they came, since the next hop needs that.
    bool is_fork = false;
    std::function<void(std::unique_ptr<Channel>)> admit;
  };
  void enter(Request request, std::unique_ptr<Channel> channel);
  void refuse(Channel& channel);
  // How long other relays' circuits now wait here: for the processor, the bandwidth limit or the
  // line.
  Duration pressure() const { return std::max(usual_wait(), lag_()); }
  // How long the last such request waited, if that was just now.
  Duration queue(std::size_t position, const Channel& channel) const;
  std::uint64_t refused() const { return refused_; }

 private:
  class Guest;
  Duration usual_wait() const;
  void note_wait(const Channel& channel, Duration wait);
  bool sheds(Duration queue, Duration for_all);
  bool congested(std::size_t position, const Channel& channel);
  bool backed_up(std::size_t position, const Channel& channel);

  Scheduler& scheduler_;
  const std::function<Duration()> lag_;
  const std::function<bool()> others_have_room_;
  Random random_;
  Intake intake_;
  struct Party {
    // Those that are not in the lane for a link's excess.
    std::size_t seated = 0;
    std::size_t guests = 0;
    std::list<Guest*> forks;
  };
  HashMap<const Link*, Party> parties_;
  struct Wait {
    Time ended = Time::min();
    Duration length{};
  };
  // The newest in each lane.
  std::vector<Wait> waits_;
  Owned<Guest> guests_;
  std::uint64_t refused_ = 0;
  struct NeighbourWait {
    std::optional<NodeId> relay;
    Time ended{};
    Duration length{};
  };
  // The newest of each of the last few.
  std::array<NeighbourWait, 3> neighbours_;
};

}  // namespace lh
