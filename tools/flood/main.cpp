#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "daemon/visiting.h"
#include "flood.h"
#include "proxy/dialect.h"
#include "system/system_loop.h"

namespace lh::flood {
namespace {

ServiceKey read_service(const Setting& address) {
  const auto destination = destination_of({}, address.word(), 0);
  if (const auto* failure = std::get_if<Failure>(&destination)) address.fail(failure->message());
  return std::get<Destination>(destination).visitor.service;
}

Duration milliseconds(const Setting& setting, std::uint64_t least) {
  return std::chrono::milliseconds(setting.number(least, 3'600'000));
}

int run(const Arguments& arguments) {
  const Flood::Options options{
      .network = NetworkFile::load(arguments["network"].path()),
      .service = read_service(arguments["address"]),
      .port = static_cast<std::uint16_t>(arguments["port"].number(1, 65535)),
      .rate = static_cast<double>(arguments["rate"].number(1, 100'000)),
      .duration = arguments["duration"].duration(),
      .pulse = milliseconds(arguments["pulse-ms"], 1),
      .rest = milliseconds(arguments["rest-ms"], 0),
      .clients = arguments["clients"].number(1, 256),
      .solvers = arguments["solvers"].number(0, 256)};
  if (!is_test_network(options.network)) {
    arguments["network"].fail("is not a test network, and this tool loads no other");
  }
  SystemLoop loop;
  Flood flood(loop, options);
  flood.on_over = [&loop] { loop.stop(); };
  loop.run();
  Json summary = flood.ledger().summary();
  summary["began_s"] = in_seconds(flood.began().time_since_epoch());
  print_line(summary.dump());
  return flood.ledger().balanced() ? 0 : 1;
}

Option valued(std::string name, std::string placeholder, std::string help, std::string fallback) {
  return {std::move(name), std::move(placeholder), std::move(help), Option::kValue,
          std::move(fallback)};
}

Command command() {
  return {
      .name = "flood",
      .summary =
          "Send introductions to a service on a test network, and account for every reply.\n"
          "Prints one JSON object. The status is 1 unless each was served or told busy in 10 s.",
      .example = "build/tools/flood --network network.toml --rate 833 --duration 60s ADDRESS",
      .options = {address_operand(), network_option(),
                  valued("rate", "N", "Introductions a second, while a pulse lasts", "100"),
                  valued("duration", "TIME", "How long to send for", "10s"),
                  valued("pulse-ms", "N", "How long each pulse lasts", "1000"),
                  valued("rest-ms", "N", "The pause between pulses", "0"),
                  valued("solvers", "N", "Threads that do the work that points ask for", "0"),
                  valued("clients", "N", "How many clients to be, each with its own guards", "4"),
                  valued("port", "PORT", "The port that each introduction names", "80")},
      .run = run};
}

}  // namespace
}  // namespace lh::flood

int main(int argc, char** argv) { return lh::run_only_command(lh::flood::command(), argc, argv); }
