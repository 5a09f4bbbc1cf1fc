// A point that sends a host the same hello again.
#include <gtest/gtest.h>

#include "service/reception.h"
#include "support/run_loop.h"
#include "support/test_network.h"

namespace lh {
namespace {

// This host has no network, so each hello that it acts on ends in a refusal, which is counted.
TEST(ReplayedHello, IsNotActedOnAgain) {
  SystemLoop loop;
  Random random(1);
  const TestNetwork network(random, 1, Parameters());
  Origin origin(loop, {.kind = Origin::Kind::kHost, .network = network.file});
  SessionCommons commons(loop);
  Sessions sessions(loop, origin.workers(), random, commons);
  const auto service = random.draw<ServiceKey>();
  Reception reception(origin, service, sessions);
  const auto point = std::make_shared<PointKey>(PointKey{{}, DhKey::generate(), HelloMemory(100)});

  const auto hello = [&](const std::optional<wire::Ticket>& resume) {
    const ClientHandshake::Request request{
        .cookie = random.draw<wire::Cookie>(), .port = 80, .resume = resume};
    return ClientHandshake::start({service}, point->key.public_key(), request)->message();
  };
  const auto send = [&](const Bytes& sealed) {
    reception.receive({.point = point, .sealed = sealed, .deadline = loop.now() + 100ms});
  };
  const auto reaches = [&](std::uint64_t count) {
    return run_until(loop, [&] { return reception.counts().refused >= count; });
  };
  for (const auto& resume : {std::optional<wire::Ticket>(), std::optional(wire::Ticket())}) {
    const std::uint64_t before = reception.counts().refused;
    const Bytes first = hello(resume);
    send(first);
    ASSERT_TRUE(reaches(before + 1));
    send(first);
    send(hello(resume));
    ASSERT_TRUE(reaches(before + 2));
    run_for(loop, 300ms);
    EXPECT_EQ(reception.counts().refused, before + 2);
  }
}

}  // namespace
}  // namespace lh
