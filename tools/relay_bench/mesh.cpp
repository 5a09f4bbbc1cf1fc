// Lone cells through a relay that has thousands of links, nearly all idle.
#include <fmt/core.h>

#include "base/random.h"
#include "bench.h"
#include "relay/bridge.h"
#include "system/this_process.h"
#include "wire/onion.h"

namespace lh::bench {
namespace {

// Joins each circuit to the one that was opened before it.
class Hub final : public Node {
 public:
  explicit Hub(Loop& loop) : Node(loop) {
    links.share_window([](const NodeId& /*id*/) { return true; });
    links.sort_callers({.is_listed = [](const NodeId& /*id*/) { return true; }});
    links.serve(Topic::kCircuit, std::bind_front(&Hub::take, this));
  }

 private:
  struct Deaf final : Channel::Owner {
    void on_cell(Channel& /*channel*/, CellBody /*body*/) override {}
    void on_ended(Channel& /*channel*/) override {}
  };

  void take(std::unique_ptr<Channel> channel) {
    channel->set_owner(deaf_);
    if (!waiting_) return void(waiting_ = std::move(channel));
    bridges_.emplace_back(Side{std::move(waiting_), std::nullopt, 0},
                          Side{std::move(channel), std::nullopt, 0}, layer_size(0));
  }

  Deaf deaf_;
  std::unique_ptr<Channel> waiting_;
  std::list<Bridge> bridges_;
};

// Each has one link to the hub, and one circuit on it. A random one sends at each tick.
class Neighbours final : Channel::Owner {
 public:
  Neighbours(Loop& loop, const Peer& hub, std::size_t count, Duration gap, Counts& counts)
      : loop_(loop), hub_(hub), count_(count), gap_(gap), counts_(counts) {
    tick_.start(0s, [this] { tick(loop_.now()); });
  }

  Peer peer;

 private:
  void tick(Time due) {
    due += gap_;
    tick_.start_at(due, [this, due] { tick(due); });
    if (channels_.size() == count_) return send(*channels_[random_.below(count_)]);
    Links& links =
        links_.emplace_back(loop_, Links::Options{.identity = NodeKey(Secret::generate())});
    channels_.push_back(links.open(hub_, Topic::kCircuit));
    channels_.back()->set_owner(*this);
    send(*channels_.back());
  }
  static void send(Channel& channel) { std::ranges::fill(channel.append(), 0); }
  void on_cell(Channel& channel, CellBody body) override {
    channel.release(1);
    ++(all_zero(body) ? counts_.right : counts_.wrong);
  }
  void on_ended(Channel& /*channel*/) override { ++counts_.wrong; }

  Loop& loop_;
  const Peer hub_;
  const std::size_t count_;
  const Duration gap_;
  Counts& counts_;
  Random random_;
  std::list<Links> links_;
  std::vector<std::unique_ptr<Channel>> channels_;
  Timer tick_{loop_};
};

int run(const Arguments& arguments) {
  raise_open_file_limit();
  const std::size_t links = arguments["links"].number(2, 9000) / 2 * 2;
  const Duration gap = Duration(1s) / arguments["rate"].number(1, 10'000);
  Counts counts;
  OnThread<Hub> relay;
  const OnThread<Neighbours> neighbours(relay.peer(), links, gap, counts);
  // Half of the first cells are passed on, and the rest of this comes after the last dial.
  const std::uint64_t warm_up = links;
  const auto [cells, cores] = measure(relay.thread(), counts, warm_up, arguments["for"].duration());
  print_line(fmt::format("{} links: {:.0f} cells a second, at {:.1f} µs each", links, cells,
                         cores / cells * 1e6));
  return 0;
}

}  // namespace

Command mesh_command() {
  return {.name = "mesh",
          .summary = "Measure what a lone cell costs a relay that has many idle links.",
          .example = "relay_bench mesh --links 100",
          .options = {{"links", "N", "How many neighbours it has", Option::kValue, "3000"},
                      {"rate", "N", "Cells a second", Option::kValue, "400"},
                      {"for", "TIME", "How long to measure", Option::kValue, "30s"}},
          .run = run};
}

}  // namespace lh::bench
