#pragma once

#include <benchmark/benchmark.h>

namespace lh {

using benchmark::State;

template <class Work>
void repeat(State& state, Work work) {
  for ([[maybe_unused]] auto turn : state) benchmark::DoNotOptimize(work());
}

}  // namespace lh
