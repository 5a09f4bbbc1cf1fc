// Runs one scenario in simulated time, and prints its report.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "director.h"
#include "report.h"

namespace lh::sim {
namespace {

// With fewer clients than this for each, threads wait for one another more than they work.
constexpr std::size_t kClientsForAThread = 2000;

struct Choices {
  std::string file;
  std::uint64_t seed = 1;
  std::size_t threads = 0;
  bool logs = false;
  bool progress = false;
};

std::size_t usual_threads(const Cast& cast) {
  std::size_t clients = 0;
  for (const MachineGroup& group : cast.scenario.machines) clients += group.clients;
  return std::min<std::size_t>({clients / kClientsForAThread + 1, cast.fabric.machines().size(),
                                std::max(std::thread::hardware_concurrency(), 1U)});
}

void print_progress(const Cast& cast, std::chrono::steady_clock::time_point began) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(stderr, "at {:.0f} s, after {:.0f} s and {} s of CPU, in {} MiB\n",
             in_seconds(cast.fabric.now() - cast.zero),
             in_seconds(std::chrono::steady_clock::now() - began),
             usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, usage.ru_maxrss / 1024);
}

[[noreturn]] void run(const Choices& choices) {
  const auto began = std::chrono::steady_clock::now();
  std::ostringstream text;
  text << std::ifstream(choices.file).rdbuf();
  Cast cast(Scenario::parse(text.str(), choices.file), choices.seed);
  const Director director(cast, choices.logs);
  const std::size_t threads = choices.threads > 0 ? choices.threads : usual_threads(cast);
  while (cast.fabric.now() < director.end()) {
    cast.fabric.run_until(std::min(cast.fabric.now() + kSlice, director.end()), threads);
    if (choices.progress) print_progress(cast, began);
  }
  const Json result = report(cast);
  fmt::print("{}\n", result.dump(2));
  const bool printed = std::fflush(stdout) == 0;
  // Taking a large network apart would take minutes.
  std::_Exit(printed && result["passed"] == true ? 0 : 1);
}

int run_command(int argc, char** argv) {
  Choices choices;
  CLI::App app("Run a scenario in simulated time, and print its report as JSON.", "simulate");
  app.footer(
      "It exits with 1 if a goal was missed or a promise broken.\n"
      "Example: scripts/simulate small --seed 7");
  app.add_option("scenario", choices.file, "Its file")->required()->check(CLI::ExistingFile);
  app.add_option("--seed", choices.seed, "The same seed gives the same report (default: 1)");
  app.add_option("--threads", choices.threads, "Changes nothing but the time that it takes")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--logs", choices.logs, "Print every node's log on standard error");
  app.add_flag("--progress", choices.progress, "Print the time and memory used on standard error");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  run(choices);
}

int fail(const std::exception& error, int status) {
  std::cerr << "simulate: " << error.what() << '\n';
  return status;
}

}  // namespace
}  // namespace lh::sim

int main(int argc, char** argv) {
  try {
    return lh::sim::run_command(argc, argv);
  } catch (const lh::UsageError& error) {
    return lh::sim::fail(error, 2);
  } catch (const std::exception& error) {
    return lh::sim::fail(error, 1);
  }
}
