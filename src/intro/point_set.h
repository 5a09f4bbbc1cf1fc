#pragma once

#include <list>

#include "base/allowance.h"
#include "base/rate.h"
#include "intro/point.h"

namespace lh {

struct SavedPoint {
  NodeId relay;
  PointSecrets secrets;
  // Of its term, by the machine's clock.
  WallTime ends;
  LH_FIELDS(relay, secrets, ends)
};

// Keeps one service's introduction points: three, and more under load. It replaces those that die,
// and retires a key before its replay memory fills, keeping the old one open while the new spreads.
//
// A relay that the roster marks down is replaced for free. Any other failure spends from a small
// allowance, or whoever can break circuits could walk the service onto relays of their choosing.
class PointSet {
 public:
  static constexpr std::size_t kUsualPoints = 3;
  static constexpr int kMostReplacements = 12;
  static constexpr Duration kReplacementGap = 5min;
  // With no point. It is longer than it takes to replace a guard.
  static constexpr Duration kLongAbsence = 10s;

  // It never lists more than `most`.
  PointSet(const PointContext& context, std::size_t most);

  // Those that are listed. Empty while one of them is retired.
  std::vector<SavedPoint> saved() const;
  // Straight after it is made: it lists those at once, and registers them again.
  void restore(const std::vector<SavedPoint>& saved);
  // Gives up every point, and begins again as a new service does.
  void start_afresh();

  // The roster has changed.
  void review_soon();
  // The host's network is back.
  void wake();
  void offer_early_keys();
  void set_most(std::size_t most);
  // While only its sessions can be told of new points, it replaces none but dead ones, and goes on
  // dialling those for a while.
  void set_frozen(bool frozen);
  // The service is stopping, for good.
  void withdraw();
  // It will serve nobody again, so it gives up its points and opens no more.
  void close();
  // Someone who knows the present tokens and keys may no longer visit, so each is replaced.
  void renew();
  // Visitors can find what is `listed` now, so those that were renewed can close.
  void note_published();

  // What the descriptor should say. Empty until the first point is registered.
  const std::vector<ListedPoint>& listed() const { return listed_; }
  // How many points of a descriptor would take an introduction now.
  std::size_t working(const std::vector<ListedPoint>& listed) const;

  // Whether so many are introduced that a missing point would hold up many of them.
  bool popular() const;
  // Either of the first two may have changed.
  Callback<> on_change;
  // Whether any of the service's sessions has an open stream.
  std::function<bool()> has_streams = [] { return false; };

 private:
  struct Entry {
    Entry(const PointContext& context, const NodeId& relay, Time end,
          const std::optional<PointSecrets>& secrets)
        : point(context, relay, secrets), ends(end) {}
    bool down() const { return down_since != Time::max(); }
    Point point;
    // When it is due to be retired or, once it is, to be closed.
    Time ends;
    bool disclosed = false;
    // Since when the roster has had its relay down.
    Time down_since = Time::max();
  };
  using Entries = std::list<Entry>;

  void clear();
  void review();
  bool is_unvisited() const;
  Time next_calm_review() const;
  Time probe_if_quiet();
  void replace_failed();
  void retire_worn();
  void retire(Entries::iterator entry);
  void fill();
  void add(const NodeId& relay, Time ends, const std::optional<PointSecrets>& secrets = {});
  Point::Turn prompt_turn() const;
  void give_turns();
  void announce(bool waited);
  bool is_worth_gathering() const;
  void weigh_load(std::size_t introductions, const Point& point);

  PointContext context_;
  std::size_t most_;
  std::size_t wanted_ = kUsualPoints;
  bool frozen_ = false;
  bool withdrawn_ = false;
  // How many were registered at the last review.
  std::ptrdiff_t registered_ = 0;
  // Since when none has been registered.
  Time bare_since_ = Time::max();
  Entries points_;
  Entries retired_;
  std::vector<ListedPoint> listed_;
  // The last few that failed, which are picked again only if there is nothing else.
  std::vector<NodeId> shunned_;
  Allowance<> replacements_{kReplacementGap, kMostReplacements};

  Rate arrivals_{2s};
  Rate popularity_{30s};
  Time visited_ = context_.scheduler.now();
  bool ever_visited_ = false;
  Time load_began_{};
  Time load_seen_{};

  // Until its first points are listed, or have had their time.
  std::optional<Turnstile::Turn> start_;
  std::optional<Time> begun_;
  Timer review_;
  Timer gather_;
};

}  // namespace lh
