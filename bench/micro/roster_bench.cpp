// What following a roster of 3,000 relays and two rings costs each node.
#include <benchmark/benchmark.h>

#include "support/test_network.h"

namespace lh {
namespace {

constexpr WallTime kTime{1'800'000'000s};

TestNetwork full_size(Random& random) {
  TestNetwork network(random, 4, test_parameters(3000));
  std::vector<wire::Change> changes;
  while (changes.size() < 3000) changes.emplace_back(draw_relay(random));
  changes.insert(changes.end(), {wire::BeginDraw{{Period{1}, Period{2}}}, wire::EndDraw{}});
  network.extend(kTime, changes);
  return network;
}

// With 0, a snapshot; otherwise that many entries, each of which lists one relay.
void adopt(benchmark::State& state) {
  Random random(1);
  TestNetwork network = full_size(random);
  Chain before(network.file);
  if (state.range(0) > 0) before.adopt(network.chain.update_from(0));
  for (int i = 0; i < state.range(0); ++i) network.extend(kTime, {draw_relay(random)});
  const Bytes update = network.chain.update_from(before.roster()->height());
  while (state.KeepRunning()) {
    if (Chain(before).adopt(update) != Adoption::kAdopted) state.SkipWithError("refused");
  }
  state.counters["bytes"] = static_cast<double>(update.size());
}
BENCHMARK(adopt)->Arg(0)->Arg(1)->Arg(4)->Unit(benchmark::kMillisecond);

void pick(benchmark::State& state) {
  Random random(1);
  const RosterPtr roster = full_size(random).chain.roster();
  while (state.KeepRunning()) benchmark::DoNotOptimize(roster->pick(random, Purpose::kMiddle));
}
BENCHMARK(pick);

}  // namespace
}  // namespace lh
