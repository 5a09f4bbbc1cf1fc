#pragma once

#include <list>
#include <map>

#include "base/owned.h"
#include "client/introducer.h"
#include "client/visits.h"
#include "ledger.h"

namespace lh::flood {

// Whether its first roster entry makes it a test network, and no authority has a public address.
bool is_test_network(const NetworkFile& network);

// Sends introductions to one service by the clock, whatever the replies. Each costs the service
// what a visitor's does: it names a rendezvous that is really waiting. The flood then hangs up
// without opening a stream. After busy, the rendezvous is kept for a later introduction.
//
// After any other setback it does as a client would, and tries again on new circuits, at another
// point if this one has failed. The ledger counts those repeats apart. One that has not left when a
// visit would be told `overloaded` has that outcome, but its tries go on, as an attacker's would.
class Flood {
 public:
  struct Options {
    NetworkFile network;
    ServiceKey service;
    std::uint16_t port = 0;
    // A second, while it is on.
    double rate = 0;
    Duration duration{};
    // It is on for `pulse` and then off for `rest`, in turn.
    Duration pulse{};
    Duration rest{};
    // Each has its own guards, so that those are not the limit.
    std::size_t clients = 1;
    // Threads that solve puzzles. Whatever they cannot pay for goes unpaid.
    std::size_t solvers = 0;
    // Each client forks all its circuits from one trunk, as a host does.
    bool keeps_trunks = false;
  };

  // The loop throws Error if the service cannot be found, or a relay has a public address.
  Flood(Loop& loop, Options options);

  // Every introduction has had its outcome.
  Callback<> on_over;

  const Ledger& ledger() const { return ledger_; }
  Time began() const { return began_.value_or(Time{}); }

 private:
  struct Shot;
  struct Target {
    ListedPoint point;
    // The last that the point asked for.
    wire::IntroBusy price;
    std::vector<Shot*> spares;
    int failures = 0;
    Time resting_until{};
  };
  // What the ledger counts once, however many tries it takes.
  struct Introduction {
    Time sent;
    int repeats = 0;
    // Any of its earlier tries.
    bool has_left = false;
    // It has had its outcome, and only a point's promise to a try that goes on is left to judge.
    bool settled = false;
  };
  // One try, and then its repeats.
  struct Shot {
    Shot(Scheduler& scheduler, std::shared_ptr<Target> aim)
        : target(std::move(aim)), limit(scheduler), due(scheduler), review(scheduler) {}
    std::shared_ptr<Target> target;
    Origin* origin = nullptr;
    // That of its client's newest circuit, when this try began.
    NodeId guard;
    std::unique_ptr<Introducer> introducer;
    puzzle::Effort effort = 0;
    // Set until its last try has ended.
    std::optional<Introduction> introduction;
    bool preparing = false;
    // When the point said that it held this try.
    std::optional<Time> reached_point;
    bool accepted = false;
    Timer limit;
    Timer due;
    Timer review;
  };

  Colour colour() const { return other(colour_of(options_.service)); }
  void await_ready();
  void look_up();
  void aim(const Fetched& descriptor);
  void tick();
  void fire();
  std::shared_ptr<Target> next_target(const Target* failed = nullptr);
  void introduce(Shot& shot);
  void await_point(Shot& shot);
  void await_reply(Shot& shot);
  bool is_held_back(const Shot& shot) const;
  void turn_away(Shot& shot);
  void review(Shot& shot);
  void close(const Shot& shot, Outcome outcome);
  void time_from_point(const Shot& shot, Outcome outcome);
  void explain(const Shot& shot, Outcome outcome);
  std::string address_of(const NodeId& relay) const;
  void count_repeat(const Shot& shot, Outcome outcome);
  void note_failure(Target& target) const;
  void fail(Shot& shot, Setback setback);
  void repeat_or_finish(Shot& shot, Outcome outcome);
  void leave(Shot& shot);
  void stop_preparing(Shot& shot);
  void settle(Shot& shot, Outcome outcome);
  void finish(Shot& shot, Outcome outcome);

  Loop& loop_;
  const Options options_;
  const Time made_;
  Workers solvers_;
  // `fire` does the rationing.
  PuzzleQueue puzzles_{solvers_, SIZE_MAX};
  SessionBudget budget_;
  std::list<Origin> origins_;
  std::optional<Visits> visits_;
  std::unique_ptr<Lookup> lookup_;
  std::optional<Fetched> descriptor_;
  std::vector<std::shared_ptr<Target>> targets_;
  std::map<Origin*, std::shared_ptr<VisitCircuits>> kept_;
  std::map<const Origin*, NodeId> newest_guards_;
  Owned<Shot> shots_;
  Ledger ledger_;
  std::optional<Time> began_;
  std::uint64_t fired_ = 0;
  std::size_t under_way_ = 0;
  std::size_t turn_ = 0;
  std::size_t solving_ = 0;
  Timer tick_{loop_};
  Timer look_{loop_};
};

}  // namespace lh::flood
