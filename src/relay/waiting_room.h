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

  WaitingRoom(Scheduler& scheduler, std::function<Duration()> lag);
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
  // How long work now waits here, for the processor or for the line.
  Duration pressure() const;
  // How long the last such request waited, if that was just now. Never short in a congestion.
  Duration queue(std::size_t position, const Channel& channel) const;
  // Another relay has answered a request that this one passed on.
  void note_neighbour(bool refused);
  std::uint64_t refused() const { return refused_; }

 private:
  class Guest;
  void note_wait(Duration wait);
  bool sheds(Duration queue, Duration for_all, int one_passes_in);
  bool congested(std::size_t position, const Channel& channel);
  bool backed_up(std::size_t position, const Channel& channel);

  Scheduler& scheduler_;
  const std::function<Duration()> lag_;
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
  double neighbours_refusing_ = 0;
  Time network_full_until_;
  Time congested_until_;
  // The mean of the last few.
  Wait usual_;
};

}  // namespace lh
