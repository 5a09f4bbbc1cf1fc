#pragma once

#include <map>

#include "base/scheduler.h"
#include "relay/hop.h"
#include "wire/intro.h"

namespace lh {

// What an introduction point knows of hosts that it has lost, and the visitors who wait for them.
//
// A broken circuit does not show that its host has ended, so the registration stands for a *lease*:
// the time in which a live host would be back. A visitor who is told that the host is missing keeps
// its circuit, and hears when the host is back or the lease has ended, so that it need not poll.
// A lease takes about 200 bytes, and a visitor about 600.
class IntroLeases {
 public:
  static constexpr Duration kShortest = 10s;
  static constexpr Duration kLongestInOverload = 1h;
  // Past this many, a visitor's circuit is closed after its outcome, and it asks again.
  static constexpr std::size_t kMostWatchers = 8192;
  static constexpr Duration kLongestWatch = 15s;

  IntroLeases(Scheduler& scheduler, std::size_t most);

  // Over how long this network's nodes spread their repairs. No lease is shorter.
  std::function<Duration()> spread = [] { return 0s; };
  // How many circuits the relay has refused. One may have been a host's, so its lease is renewed.
  std::function<std::uint64_t()> refusals = [] { return 0; };
  // Whether the relay has been full for much of the last minutes. A host with many services can
  // then need far longer than any lease to get back to all its points.
  std::function<bool()> was_full = [] { return false; };

  // How a host's circuit ended. One that was late or silent is likelier cut off than dead, and
  // slow to come back.
  enum class Parting : std::uint8_t { kSudden, kFaltering, kWithdrawn };
  void grant(const wire::IntroToken& token, Parting parting);
  // The host has a circuit again, or has spoken on one that was silent.
  void note_return(const wire::IntroToken& token);

  // Answers a visitor to a host that has no circuit.
  void answer(const wire::IntroToken& token, std::unique_ptr<Hop> visitor);
  // Keeps one who has had an outcome.
  void watch(const wire::IntroToken& token, std::unique_ptr<Hop> visitor);

 private:
  // It outlasts its host's return, so that a second break does not shorten it.
  struct Lease {
    explicit Lease(Scheduler& scheduler) : end(scheduler) {}
    // Nothing once the host is back.
    std::optional<Parting> parting;
    Time granted{};
    Timer end;
  };
  struct Watcher {
    explicit Watcher(Scheduler& scheduler) : limit(scheduler) {}
    std::unique_ptr<Hop> hop;
    Timer limit;
  };

  Duration term() const;
  std::optional<Time> renewal(Time granted, std::uint64_t refused) const;
  void stay_blind(Time since, Time until);
  void run(const wire::IntroToken& token, Time until);

  Scheduler& scheduler_;
  const std::size_t most_;
  std::map<wire::IntroToken, Lease> leases_;
  std::multimap<wire::IntroToken, Watcher> watchers_;
  // The lease of all circuits that may have broken unrecorded: before a start, or with no room.
  Timer blind_;
};

}  // namespace lh
