// What one thread of a relay can do, with its neighbours on others. See docs/performance.md.
#include <pthread.h>

#include "base/error.h"
#include "bench.h"
#include "relay/relay.h"

namespace lh::bench {
namespace {

double cpu_seconds(std::jthread& thread) {
  clockid_t clock{};
  pthread_getcpuclockid(thread.native_handle(), &clock);
  timespec time{};
  clock_gettime(clock, &time);
  return in_seconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

}  // namespace

Node::Node(Loop& loop)
    : links(loop, {.identity = key, .memory = Relay::Options().memory}),
      peer{key.public_key(), std::vector{links.listen(*Endpoint::parse("127.0.0.1:0"))}} {}

Measured measure(std::jthread& relay, const Counts& counts, std::uint64_t warm_up,
                 Duration length) {
  while (counts.right < warm_up && counts.wrong == 0) std::this_thread::sleep_for(10ms);
  const auto began = std::chrono::steady_clock::now();
  const std::uint64_t before = counts.right;
  const double cpu = cpu_seconds(relay);
  std::this_thread::sleep_for(length);
  if (counts.wrong > 0) throw Error("the relay ended a circuit, or sent something wrong");
  const double seconds = in_seconds(std::chrono::steady_clock::now() - began);
  return {static_cast<double>(counts.right - before) / seconds,
          (cpu_seconds(relay) - cpu) / seconds};
}

std::vector<Option> common_options() {
  return {{"neighbours", "N", "Threads that load the relay, on each side", Option::kValue, "3"},
          {"for", "TIME", "How long to measure", Option::kValue, "5s"}};
}

}  // namespace lh::bench

int main(int argc, char** argv) {
  using namespace lh::bench;
  return lh::run_command({cells_command(), handshakes_command(), mesh_command()},
                         {argv + 1, argv + argc});
}
