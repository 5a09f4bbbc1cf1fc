// The host's half of Node.
#include <nlohmann/json.hpp>

#include "node/extra_loops.h"

namespace lh::node {

struct Node::Hosted final : Hosting {
  Hosted(SystemLoop& loop, const Host::Options& options) : host(loop, options) {}

  void on_other_loops(const std::function<void(Node&)>& task) override {
    if (extra_loops) extra_loops->each(task);
  }
  void note_asleep() override { host.note_asleep(); }
  void note_links_cut() override { host.origin().note_links_cut(); }

  Host host;
  std::unique_ptr<ExtraLoops> extra_loops;
};

Node::Hosted& Node::hosted() { return dynamic_cast<Hosted&>(*hosting_); }

Host& Node::start_host(const Path& state, Host::Options options, std::size_t loops) {
  options.state = state;
  options.source = settings_.source;
  options.route = &route_;
  hosting_ = std::make_unique<Hosted>(loop_, options);
  Host& host = *(host_ = &hosted().host);
  if (loops > 1)
    hosted().extra_loops = std::make_unique<ExtraLoops>(loop_, host, settings_, options, loops - 1);
  return host;
}

Json Node::host_status() {
  Json status = hosted().host.status();
  if (hosted().extra_loops) hosted().extra_loops->add_counts(status);
  return status;
}

void Node::drain_host(Duration longest, const Task& done) {
  hosted().extra_loops ? hosted().extra_loops->drain(longest, done)
                       : hosted().host.drain(longest, done);
}

void Node::follow(const Pins& pins, ByteSpan roster) {
  std::vector<NodeId> guards;
  for (const PinnedRelays& of_colour : pins.guards) {
    for (const PinnedRelays::Pin& pin : of_colour.pins) guards.push_back(pin.id);
  }
  route_.keep_to(std::move(guards));
  Origin& origin = hosted().host.origin();
  origin.roster().adopt(roster);
  origin.set_pins(pins);
}

}  // namespace lh::node
