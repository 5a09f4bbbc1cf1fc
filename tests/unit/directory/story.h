#pragma once

#include <set>

#include "scene.h"

namespace lh {

// Seven seats, a to g, that all hold the first revision, on a network that a test can cut to
// measure.
class Story : public Scene {
 public:
  using Nodes = std::vector<Node>;

  explicit Story(std::uint8_t width = 7, bool unanimous = false, bool fixes2 = false)
      : Scene(
            {.seats = width, .unanimous = unanimous, .fixes2 = fixes2, .only_service_arcs = true}) {
    fate = [this](const Message& message) {
      const auto among = [](const Nodes& nodes, Node node) {
        return std::ranges::count(nodes, node) > 0;
      };
      return Fate{.held = among(blocked_[message.kind], message.to),
                  .request_lost = among(cut_, message.from) != among(cut_, message.to) ||
                                  (message.kind == Kind::kBeat && among(cut_, message.from))};
    };
    refreshes = false;
    spread = [this] {
      for (Node node = 0; node < nodes(); ++node) {
        if (!uninformed.contains(node) && std::ranges::count(cut_, node) == 0)
          teach(node, newest());
      }
    };
    const std::uint64_t count = count_of(published().revision);
    EXPECT_TRUE(fixes2 ? count > 1 : count == 1) << count;
  }

  // Holds back the requests of that kind to those nodes, and lets go any that were to others.
  void block(Kind kind, Nodes nodes) {
    blocked_[kind] = std::move(nodes);
    release();
    run(500ms);
  }
  // They then reach only each other, and get no roster.
  void cut_off(Nodes nodes) {
    cut_ = std::move(nodes);
    spread();
  }
  void restart_with(Node process, const Disk& its) {
    crash(process);
    disk(process) = its;
    restart(process, 0);
  }
  void restart_intact(const Nodes& processes) {
    for (const Node process : processes) restart(process, known(process));
  }
  void kill_all(const Nodes& processes) {
    for (const Node process : processes) crash(process);
  }
  // Whether it is acknowledged within 10 s.
  bool publishes() {
    const Revision before = acknowledged(period());
    publish();
    for (int i = 0; i < 100 && acknowledged(period()) == before; ++i) run(100ms);
    check_every_quorum(period());
    return acknowledged(period()) > before;
  }
  void settle(Duration span = 10s) {
    for (; span > 0s; span -= 1s) {
      spread();
      run(1s);
      check_every_quorum(period());
    }
  }
  // The revision's count, or 0 for an error. "Not found" breaks a promise.
  std::uint64_t fetched() {
    const Seen& seen = fetch();
    return outcome(seen) == Outcome::kFound ? count_of(seen.result->found.revision) : 0;
  }
  // Returns the new seat.
  Node replace(Node seat) {
    const Nodes before = seats();
    const auto index = std::ranges::find(before, seat) - before.begin();
    EXPECT_TRUE(remove(seat));
    return seats()[index];
  }

  std::uint64_t acknowledged_count() const { return count_of(acknowledged(period())); }

  const Node a = seats()[0], b = seats()[1], c = seats()[2], d = seats()[3], e = seats()[4];
  // The last two.
  const Node f = seats().rbegin()[1], g = seats().back();
  // Those that get no roster.
  std::set<Node> uninformed;

 private:
  std::map<Kind, Nodes> blocked_;
  Nodes cut_;
};

}  // namespace lh
