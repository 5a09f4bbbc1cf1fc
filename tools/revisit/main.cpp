// A client that takes a fresh rendezvous for every connection, but keeps its descriptors. The real
// one does so only for new credentials, which also cost a lookup that the host never sees.
#include <nlohmann/json.hpp>

#include "cli/visiting.h"
#include "client/client.h"
#include "client/socks.h"
#include "runtime/system_loop.h"

namespace lh::revisit {
namespace {

constexpr Duration kSweepGap = 500ms;

class Revisitor {
 public:
  Revisitor(SystemLoop& loop, const NetworkFile& network, const Endpoint& socks)
      : solver_(make_solver(loop)),
        origin_(loop, {.network = network}),
        visits_(origin_, *solver_, budget_, Path()),
        files_(loop),
        proxy_(
            loop, files_, socks, [] { return std::make_unique<Socks>(Socks::Replies::kExtended); },
            [this](const Destination& to) { return tables_.emplace_back(visits_).connect(to); }),
        sweep_(loop) {
    origin_.on_ready = [this] {
      origin_.on_ready = nullptr;
      visits_.mark_ready();
      print_line("ready");
    };
    sweep();
  }

 private:
  void sweep() {
    tables_.remove_if([](const Calls& table) { return !table.busy(); });
    sweep_.start(kSweepGap, [this] { sweep(); });
  }

  std::shared_ptr<Workers> solver_;
  SessionBudget budget_;
  Origin origin_;
  Visits visits_;
  // One for each connection, so that none finds another's session.
  std::list<Calls> tables_;
  OpenFiles files_;
  Proxy proxy_;
  Timer sweep_;
};

int run(const Arguments& arguments) {
  SystemLoop loop;
  const Revisitor revisitor(loop, NetworkFile::load(arguments["network"].path()),
                            application_endpoint(arguments["socks"]));
  loop.run();
  return 0;
}

Command command() {
  return {.name = "revisit",
          .summary = "Offer SOCKS5, with a fresh rendezvous and no lookup for each connection.",
          .example = "build/tools/revisit --network network.toml --socks 127.0.0.1:9450",
          .options = {network_option(),
                      {.name = "socks",
                       .placeholder = "HOST:PORT",
                       .help = "Where to offer SOCKS5",
                       .fallback = "127.0.0.1:9450"}},
          .run = run};
}

}  // namespace
}  // namespace lh::revisit

int main(int argc, char** argv) { return lh::run_only_command(lh::revisit::command(), argc, argv); }
