#pragma once

#include <array>
#include <map>

#include "base/random.h"
#include "base/rate.h"
#include "base/scheduler.h"
#include "circuit/rank.h"

namespace lh {

// Decides what follows one guard's refusals: how fast an origin's new circuits go to that guard, in
// which order, and for how long it builds no stock. Nothing waits unless the guard has lately
// refused. Only the guard's own word may reach it, or a later hop could slow one visit and look for
// the delay in another. It must outlive its turns. See journal/fork-pacer.md.
class ForkPacer {
 public:
  ForkPacer(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  // One circuit's place. It keeps its age from try to try, and destroying it gives it up.
  class Turn {
   public:
    Turn() = default;
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() { leave(); }

    Rank rank() const { return rank_; }
    void set_rank(Rank rank);
    void leave();

   private:
    friend class ForkPacer;
    // While it waits.
    ForkPacer* pacer_ = nullptr;
    Task go_;
    std::uint64_t number_ = 0;
    Rank rank_ = Rank::kVisit;
  };

  // True if the circuit may go now. Otherwise `go` runs when it may.
  [[nodiscard]] bool try_pass(Turn& turn, Task go);

  void note_refusal();
  // The guard says that this origin's forks wait there for that long.
  void note_queue(Duration queue);

  // Whether the guard has just refused or held up a circuit, or one still waits for that reason.
  bool holds_back() const;
  // So many wait that a new visit's circuits would only take their places.
  bool has_backlog() const;
  // A stem that nobody needs has been refused. Gives the time until another may be started, which
  // grows with that guard's `lag` and while it goes on refusing.
  Duration rest_for_stock(Duration lag, Duration longest);

 private:
  using Line = std::map<std::uint64_t, Turn*>;

  Line& line_of(Rank rank) { return lines_.at(static_cast<std::size_t>(rank)); }
  bool is_pacing() const;
  std::size_t waiting_for_use() const;
  Duration gap() const;
  void count_pass();
  void serve();

  Scheduler& scheduler_;
  Random& random_;
  std::array<Line, static_cast<std::size_t>(Rank::kStock) + 1> lines_;
  std::uint64_t turns_ = 0;
  Rate sent_{1s};
  // A second, while it is pacing.
  double rate_ = 0;
  Time next_ = Time::min();
  Time refused_at_ = Time::min();
  Time held_until_ = Time::min();
  Time rest_ends_ = Time::min();
  int rests_ = 0;
  Timer timer_{scheduler_};
};

}  // namespace lh
