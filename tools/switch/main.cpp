// Joins network namespaces by lines with real conditions, on a kernel that has no netem.
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/command.h"
#include "switch.h"

namespace lh::fabric {
namespace {

int run(const Arguments& arguments) {
  const std::size_t ports = arguments["ports"].number(1, 10'000);
  const std::size_t threads = arguments["threads"].number(1, 64);
  const std::uint64_t seed = arguments["seed"].number(0, UINT32_MAX);
  std::optional<Switch> fabric;
  try {
    for (std::string line; std::getline(std::cin, line);) {
      if (!fabric) {
        fabric.emplace(Settings::read(nlohmann::json::parse(line), ports), threads, seed);
        print_line("null");
      } else if (line.empty()) {
        print_line(fabric->take_counts().dump());
      } else {
        fabric->change(Settings::read(nlohmann::json::parse(line), ports));
        print_line("null");
      }
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error(std::string("bad settings: ") + error.what());
  }
  return 0;
}

Command command() {
  return {.name = "switch",
          .summary =
              "Make TUN devices port0, port1 and so on, and carry IPv4 between them. Each line of\n"
              "input is answered with one of JSON: it gives all the settings anew, or is empty to\n"
              "take the counts. The rig runs this; rig/fabric.py writes the settings.",
          .example = "build/tools/switch --ports 34 < settings.jsonl",
          .options = {{"ports", "N", "How many devices", Option::kValue, "2"},
                      {"threads", "N", "Threads that carry packets", Option::kValue, "4"},
                      {"seed", "N", "For the packets that are lost", Option::kValue, "1"}},
          .run = run};
}

}  // namespace
}  // namespace lh::fabric

int main(int argc, char** argv) { return lh::run_only_command(lh::fabric::command(), argc, argv); }
