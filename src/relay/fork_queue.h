#pragma once

#include <list>
#include <map>

#include "base/expiring.h"
#include "link/channel.h"

namespace lh {

// Decides when a guard passes on an origin's fork, so that a flood waits here, and not in lines
// that other origins need too. Forks go on spare bandwidth, and whoever has asked least goes first.
// Those that make a trunk begin a visit, and so yield to the others, which carry one on. Each kind
// has a small reserve, for when other traffic fills the line.
class ForkQueue {
 public:
  enum class Kind : std::uint8_t { kOnTrunk, kNewTrunk };
  // By kind. A refusal brings a retry, which costs the guard cells and its source its place. So a
  // trunk waits nearly as long as an origin waits for it.
  static constexpr std::array<Duration, 2> kLongestWait{2500ms, 12s};
  // Of one kind, from one source.
  static constexpr std::size_t kMostWaiting = 63;
  // So many sources that wait together are contention.
  static constexpr std::size_t kCrowd = 4;

  struct Line {
    // In cells a second. If it is 0, nothing waits.
    double rate = 0;
    // See Links::Traffic.
    std::uint64_t brief_cells = 0;
  };
  using Next = std::function<void(std::unique_ptr<Channel>)>;

  ForkQueue(Scheduler& scheduler, std::function<Line()> line, std::function<void(Channel&)> refuse);
  ~ForkQueue();

  // `next` holds `size` bytes. One source's forks on trunks go on in the order that they came.
  void enter(std::unique_ptr<Channel> channel, std::size_t size, Kind kind, Next next);
  // How long the oldest fork from that channel's source has waited.
  Duration wait(const Channel& channel) const;
  // It lasts a few seconds after the contention.
  bool is_contended() const { return scheduler_.now() < contended_until_; }

 private:
  class Fork;
  struct Policy;
  using Source = std::size_t;
  // By virtual time, so the source of a few forks that have waited long passes a new one.
  using Turns = std::multimap<Time, Source>;
  struct Backlog {
    std::list<Fork> forks;
    Turns::iterator turn;
  };
  struct Lane {
    Lane(Scheduler& scheduler, Kind kind);
    const Policy& policy;
    // Each fork that a source asks for, granted or not, pushes its virtual time ahead.
    Expiring<Source, Time> clocks;
    HashMap<Source, Backlog> backlogs;
    Turns turns;
    // In forks.
    double reserve = 0;
  };

  static void remove(Lane& lane, Source source, std::list<Fork>::iterator fork);
  double steps_ahead(const Lane& lane, Time clock) const;
  bool has_reserve(const Lane& lane) const;
  void serve();
  void pass_next(Lane& lane);

  Scheduler& scheduler_;
  const std::function<Line()> line_;
  const std::function<void(Channel&)> refuse_;
  std::array<Lane, 2> lanes_;
  // In cells, as of that time and that count of brief cells.
  double spare_ = 0;
  Time counted_at_{};
  std::uint64_t counted_ = 0;
  Time contended_until_ = Time::min();
  Timer tick_;
};

}  // namespace lh
