#pragma once

#include <list>
#include <map>

#include "base/scheduler.h"
#include "crypto/puzzle.h"
#include "intro/capacity.h"
#include "intro/flood_meter.h"

namespace lh {

// Decides when a host starts on each introduction. Every introduction point has a lane, ordered by
// work, and lanes take turns: so a flood on one service, or a point that lies about work, delays
// the others by one turn. Credits bound what a lane holds. It must outlive its lanes and slots.
class Admission {
 public:
  // One that has waited this long is turned away, well before its point would give the host up.
  static constexpr Duration kLongestWait = 1500ms;

  // A share of the host's capacity, held from the start of an introduction until its join ends.
  class Slot {
   public:
    explicit Slot(Admission& admission);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

   private:
    Admission& admission_;
    std::uint64_t serial_;
  };

  // Runs exactly once, unless its lane is destroyed first, and gets null if it has waited too long.
  // It must not destroy a lane.
  using Turn = std::function<void(std::unique_ptr<Slot>)>;

  class Lane {
   public:
    // No new visitor is started while `backed_up` says that a join could not leave the host. While
    // `expects_resumes`, they leave no queue on the line for a resume to wait behind.
    Lane(Admission& admission, FloodMeter& flood, std::function<bool()> backed_up,
         std::function<bool()> expects_resumes)
        : admission_(admission),
          flood_(flood),
          backed_up_(std::move(backed_up)),
          expects_resumes_(std::move(expects_resumes)) {}
    Lane(const Lane&) = delete;
    Lane& operator=(const Lane&) = delete;
    ~Lane();

    // The most work first, and then the earliest.
    using Place = std::pair<int, std::uint64_t>;
    Place push(puzzle::Effort effort, Turn turn);
    // Puts one that still waits ahead of any amount of work.
    void put_first(Place place);
    // How long the earliest has been waiting.
    Duration delay() const;
    // Whether the host has found that it can take no more.
    bool saturated() const;
    // See FloodMeter::offered.
    void note_offered(double hellos, Duration ago, Duration span = 0s);
    // The one place that decides whether a hello which cannot be served in time is told busy, or
    // has only met a delay on the way. It goes by the host's own line and loop, and by a flood.
    // What a guard says of its load never counts: that is public, so it would lead visitors to the
    // guard.
    bool lacks_room() const;
    // Its point waits for an answer, or no longer does.
    void set_owing(bool owing);
    // How many of the host's points wait for one.
    std::size_t owing_lanes() const { return admission_.owing_; }

   private:
    friend class Admission;
    struct Entry {
      Time since;
      Turn turn;
    };
    using Entries = std::map<Place, Entry>;
    Entries::const_iterator earliest() const;
    bool may_start() const;
    void shed();
    void run(Entries::const_iterator entry, std::unique_ptr<Slot> slot);

    Admission& admission_;
    FloodMeter& flood_;
    const std::function<bool()> backed_up_;
    const std::function<bool()> expects_resumes_;
    bool owing_ = false;
    Entries entries_;
    std::uint64_t pushed_ = 0;
    // In the rota exactly while it has entries.
    std::list<Lane*>::iterator place_;
  };

  explicit Admission(Scheduler& scheduler)
      : scheduler_(scheduler), start_(scheduler), tick_(scheduler) {}

  // What TCP shows on the link to the guard. A guard that is short of time adds nothing to it. If
  // it cannot be seen, any late first hop is put down to the line.
  std::function<std::optional<Duration>()> line_queue = [] { return Duration{}; };

  // See Capacity.
  void reached_vanguard(Duration further) { capacity_.reached_vanguard(scheduler_.now(), further); }
  void reached_guard(Duration elapsed) { capacity_.reached_guard(scheduler_.now(), elapsed); }

  std::size_t limit() const { return capacity_.limit(); }
  std::size_t running() const { return running_.size(); }

 private:
  void start_soon();
  void start();
  void tick(Time due);
  void plan_tick();
  std::size_t prompt_limit() const;

  Scheduler& scheduler_;
  Capacity capacity_;
  // Its line or its loop has lately held something up.
  Time short_until_ = Time::min();
  std::list<Lane*> rota_;
  // When each began.
  std::map<std::uint64_t, Time> running_;
  Rate ended_{2s};
  std::uint64_t next_serial_ = 0;
  std::size_t owing_ = 0;
  int late_ticks_ = 0;
  Timer start_;
  Timer tick_;
};

}  // namespace lh
