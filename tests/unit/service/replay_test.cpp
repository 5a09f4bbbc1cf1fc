// A point that sends a host the same hello again.
#include <gtest/gtest.h>

#include "service/reception.h"
#include "support/cut_off_loop.h"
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

// Its key is the period's, so the time in it is what bounds the memory.
TEST(ReplayedHello, ABlindOneIsActedOnOnceAndOnlyNearItsTime) {
  SystemLoop loop;
  Random random(1);
  TestNetwork network(random, 1, Parameters());
  network.extend(loop.wall(), {});
  Origin origin(loop, {.kind = Origin::Kind::kHost,
                       .network = network.file,
                       .chain = std::make_shared<Chain>(network.chain)});
  SessionCommons commons(loop);
  Sessions sessions(loop, origin.workers(), random, commons);
  const auto service = random.draw<ServiceKey>();
  Reception reception(origin, service, sessions);
  const auto point = std::make_shared<PointKey>(
      PointKey{.key = DhKey::generate(), .replays = HelloMemory(100), .leeway = Leeway{90s, 90s}});

  const auto hello = [&](std::chrono::minutes ahead) {
    const ClientHandshake::Request request{
        .cookie = random.draw<wire::Cookie>(),
        .port = 80,
        .period = wire::minute_of(origin.roster().now() + ahead)};
    return ClientHandshake::start_blind({service}, request).message();
  };
  const Bytes first = hello(0min);
  std::uint64_t taken = 0;
  for (const auto& [sealed, fresh] : {std::pair(first, true),
                                      {first, false},
                                      {hello(-4min), false},
                                      {hello(4min), false},
                                      {hello(1min), true}}) {
    reception.receive({.point = point, .sealed = sealed, .deadline = loop.now() + 100ms});
    taken += fresh ? 1 : 0;
    ASSERT_TRUE(run_until(loop, [&] { return reception.counts().refused >= taken; }));
    run_for(loop, 200ms);
    EXPECT_EQ(reception.counts().refused, taken);
  }
}

TEST(ReplayedHello, OneThatIsReadWhileTheBootClockIsAheadShutsNoLaterOneOut) {
  for (const bool blind : {false, true}) {
    CutOffLoop loop;
    Random random(1);
    TestNetwork network(random, 1, Parameters());
    Origin origin(loop, {.kind = Origin::Kind::kHost, .network = network.file});
    origin.roster().adopt(network.extend(loop.wall(), {}));
    SessionCommons commons(loop);
    Sessions sessions(loop, origin.workers(), random, commons);
    const auto service = random.draw<ServiceKey>();
    Reception reception(origin, service, sessions);
    const auto point = std::make_shared<PointKey>(
        PointKey{.key = DhKey::generate(),
                 .replays = HelloMemory(100),
                 .leeway = blind ? std::optional(Leeway{90s, 90s}) : std::nullopt});
    const auto is_acted_on = [&] {
      const ClientHandshake::Request request{
          .cookie = random.draw<wire::Cookie>(),
          .port = 80,
          .period =
              blind ? wire::minute_of(loop.wall()) : Calendar(Parameters()).period_at(loop.wall())};
      const Bytes sealed =
          blind ? ClientHandshake::start_blind({service}, request).message()
                : ClientHandshake::start({service}, point->key.public_key(), request)->message();
      const std::uint64_t before = reception.counts().refused;
      reception.receive({.point = point, .sealed = sealed, .deadline = loop.now() + 100ms});
      loop.advance(1s);
      return reception.counts().refused > before;
    };
    ASSERT_TRUE(is_acted_on());
    loop.stall(6h);
    loop.wall_at_start -= 6h;
    is_acted_on();
    origin.roster().adopt(network.extend(loop.wall(), {}));
    EXPECT_TRUE(is_acted_on()) << blind;
  }
}

}  // namespace
}  // namespace lh
