#pragma once

#include "base/scheduler.h"

namespace lh {

// Decides whether work behind one colour's guards is tried on a second path, when, and on how many.
// Hedges are limited to a share of the work that is asked for, so that they cannot feed an
// overload.
class Hedger {
 public:
  explicit Hedger(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Whether another try would only wait in the same queue.
  std::function<bool()> is_held = [] { return false; };
  // How long an overdue step waits to ask again, when it could start no hedge.
  std::function<Duration()> pause = [] { return 1s; };

  // Whether one hedge may start now. If so, it is counted.
  [[nodiscard]] bool allow();
  // The second circuits of one session. They cannot help if a guard is what is slow, so each waits
  // twice as long as the last.
  struct Series {
    int started = 0;
    Time next{};
  };
  [[nodiscard]] bool allow(Series& series);
  // A stem has been used.
  void earn() { add(0.25); }
  // An overdue handshake has been answered, so the network is slow, and hedges only add to that.
  void regret();
  std::uint64_t spent() const { return spent_; }

  // When one piece of work makes its next try. No handler may destroy it.
  class Step {
   public:
    struct Work {
      // Whether there is another path to try, and trying it.
      std::function<bool()> can_hedge;
      Task hedge;
      // It is overdue and no hop has said why, so its pins should be checked. False if the work
      // wants no more hedges, and the step is to rest until it is next expected.
      std::function<bool()> suspect;
      // Whether paths are many and cheap enough for several at once.
      std::function<bool()> widens = [] { return false; };
      // Whether its answer is owed, whatever the budget says.
      std::function<bool()> insists = [] { return false; };
      // After an overdue step, with whether any hedge has started.
      std::function<void(bool)> on_round = [](bool /*started*/) {};
    };
    Step(Hedger& hedger, Work work)
        : hedger_(hedger), work_(std::move(work)), timer_(hedger.scheduler_) {}

    // The work is overdue after that.
    void expect(Duration patience) { expect_at(hedger_.scheduler_.now() + patience); }
    void expect_at(Time due);
    // In place of that, for work that has no try under way to fall back on. It costs no hedge.
    void go_on_at(Time due, Task next_try) { timer_.start_at(due, std::move(next_try)); }
    void stop() { timer_.stop(); }
    bool is_expected() const { return timer_.running(); }
    // A hop has said that the path is late. Returns how many hedges have started.
    int hedge_now(int most = 1);

   private:
    void pass_due();

    Hedger& hedger_;
    const Work work_;
    const Time began_ = hedger_.scheduler_.now();
    int hedges_ = 0;
    std::size_t rounds_ = 0;
    Timer timer_;
  };

 private:
  static constexpr double kMost = 48;
  void add(double hedges);

  Scheduler& scheduler_;
  double saved_ = kMost;
  // Time earns nothing before this.
  Time counted_;
  std::uint64_t spent_ = 0;
};

}  // namespace lh
