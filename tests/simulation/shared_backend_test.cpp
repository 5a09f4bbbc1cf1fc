// Two ports of a host lead to one backend, which is 50 ms away.
#include <gtest/gtest.h>

#include "backend/backend.h"
#include "machine/fabric.h"
#include "machine/process.h"

namespace lh::sim {
namespace {

TEST(SharedBackend, AConfirmedVisitorWaitsForAsLongAsAnotherPortsAreTaken) {
  constexpr int kAhead = 1500;
  Fabric fabric{{}};
  Process host(fabric.add_node(fabric.add_machine({}), Role::kHost));
  Process server(fabric.add_node(fabric.add_machine({}), Role::kRelay));
  const Endpoint address = server.node().address(80);
  std::optional<Listener> listener;
  server.defer([&] { listener.emplace(server, address, [](auto /*socket*/) {}); });

  std::optional<Workers> workers;
  std::map<int, BackendDial> dials;
  int served = 0;
  Time last_served;
  host.defer([&] {
    workers.emplace(host, 0);
    const auto commons = std::make_shared<LoopCommons>();
    const auto first = std::make_shared<Backend>(host, address, std::nullopt, commons);
    const auto second = std::make_shared<Backend>(host, address, std::nullopt, commons);
    for (int n = 0; n <= kAhead; ++n) {
      const BackendDial::Caller caller{.awaits = false, .max_dials = 1};
      BackendDial& dial =
          dials.try_emplace(n, n < kAhead ? first : second, *workers, nullptr, caller)
              .first->second;
      dial.on_failed = [&dials, n](bool /*busy*/) { dials.erase(n); };
      dial.on_connected = [&, n](std::unique_ptr<Pipe> /*pipe*/) {
        ++served;
        last_served = host.now();
        dials.erase(n);
      };
    }
  });
  fabric.run_until(Fabric::kStart + 3min);
  EXPECT_GT(last_served, Fabric::kStart + 1min);
  EXPECT_EQ(served, kAhead + 1);
}

}  // namespace
}  // namespace lh::sim
