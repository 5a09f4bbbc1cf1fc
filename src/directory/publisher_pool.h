#pragma once

#include "directory/rings.h"
#include "directory/toll_queue.h"
#include "directory/toll_watch.h"
#include "directory/turnstile.h"

namespace lh {

// What a host's publishers of one colour share. It paces them, so that thousands of services do not
// all ask for circuits at once, however slow the network is. It must outlive them.
class PublisherPool {
 public:
  PublisherPool(Scheduler& scheduler, Random& random, RosterRings& rings, UpkeepGate& gate,
                TollQueue::Threads solvers, std::size_t fewest_at_once = 4)
      : scheduler_(scheduler),
        random_(random),
        rings_(rings),
        roster_(rings.view()),
        gate_(gate),
        first_tries_(scheduler, {fewest_at_once, kMostFirstTries}, gate),
        repairs_(scheduler, {2 * fewest_at_once, kMostRepairs}, gate),
        tolls_(scheduler, std::move(solvers)),
        prices_(scheduler, random) {}

  // If it gives a roster, repairs wait until that one shows the change: see SettledRoster.
  std::function<const Roster*()> settled = [] { return nullptr; };

  Scheduler& scheduler() const { return scheduler_; }
  Random& random() const { return random_; }
  RosterRings& rings() const { return rings_; }
  // Unlike the view of `rings`, it is never a passing copy.
  RosterView& roster() const { return roster_; }
  // A turn is one descriptor on its first way out, to every seat.
  Turnstile& first_tries() { return first_tries_; }
  // A turn is one later request, for a descriptor that has no quorum.
  Turnstile& repairs() { return repairs_; }
  // For the requests of one that has.
  UpkeepGate& gate() const { return gate_; }
  // How many descriptors have set out.
  std::uint64_t begun() const { return first_tries_.begun(); }
  TollQueue& tolls() { return tolls_; }
  TollWatch& prices() { return prices_; }

 private:
  static constexpr std::size_t kMostFirstTries = 512;
  static constexpr std::size_t kMostRepairs = 64;

  Scheduler& scheduler_;
  Random& random_;
  RosterRings& rings_;
  RosterView& roster_;
  UpkeepGate& gate_;
  Turnstile first_tries_;
  Turnstile repairs_;
  TollQueue tolls_;
  TollWatch prices_;
};

}  // namespace lh
