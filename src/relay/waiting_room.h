#pragma once

#include "base/owned.h"
#include "base/random.h"
#include "link/conversation.h"
#include "runtime/intake.h"
#include "wire/hop.h"

namespace lh {

// Where a new circuit waits for its handshake, which is nearly all that it will cost this relay.
// Cells on existing circuits go before any handshake, and later hops get more turns than first
// ones, since work has gone into them. So an overload is turned away at first hops, where nothing
// has been spent on it. Every Create is passed on or refused within its limit, unless its sender
// leaves. What waits counts against the links' memory budget.
class WaitingRoom {
 public:
  // By position. The last is for all later ones too.
  static constexpr std::array<Duration, 4> kLongestWait{250ms, 500ms, 500ms, 2s};

  // A link with this many channels is likely a host's, which needs a stem for every visit that has
  // come that far. Such links get as many first hops together as all others do.
  static constexpr std::size_t kBusyLink = 48;
  // Past this many from one link, the rest get few turns, and do not lengthen the others' wait.
  static constexpr std::size_t kMostFromOneLink = 64;

  using Admit = std::function<void(const wire::Create&, std::unique_ptr<Channel>)>;
  WaitingRoom(Scheduler& scheduler, Admit admit, std::function<Duration()> lag);
  ~WaitingRoom();

  // Only a listed relay may ask for a position other than 0.
  void enter(std::unique_ptr<Channel> channel, bool after_relay);
  // Another relay has answered a Create that this one passed on.
  void note_neighbour(bool refused);
  std::uint64_t refused() const { return refused_; }

 private:
  class Guest;
  bool sheds(Duration queue, Duration for_all, int one_passes_in);
  bool congested(std::size_t position, const Channel& channel);
  bool backed_up(std::size_t position, const Channel& channel);
  void seat(ByteSpan message, std::unique_ptr<Channel> channel, bool after_relay);

  Scheduler& scheduler_;
  const Admit admit_;
  const std::function<Duration()> lag_;
  Random random_;
  Intake intake_;
  // Guests of each link that are not in the lane for its excess.
  HashMap<const Link*, std::size_t> seated_;
  Owned<Conversation> arriving_;
  Owned<Guest> guests_;
  std::uint64_t refused_ = 0;
  double neighbours_refusing_ = 0;
  Time network_full_until_;
};

}  // namespace lh
