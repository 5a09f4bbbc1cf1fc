// A stranger with a fresh key checks in. This needs real Ed25519, as in authority_vote_test.cpp.
#include <gtest/gtest.h>
#include <malloc.h>

#include "authority/reception.h"
#include "feed/enrolment.h"
#include "support/loopback.h"
#include "support/test_network.h"
#include "system/system_loop.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Stranger : public testing::Test {
 protected:
  SystemLoop loop_;
  Random random_{1};
  TestNetwork network_{random_, 1, Parameters()};
  RosterView view_{loop_, network_.file};
  // It dials nothing.
  Census census_{loop_, view_, [](const auto&...) {}};
};

TEST_F(Stranger, CannotNameAPrivateAddressAsASourceOfTheRoster) {
  ListeningNode authority(loop_);
  CheckInDesk desk(loop_, authority.links, view_, census_);
  ListeningNode stranger(loop_);
  Conversation talk(stranger.links.open(authority.peer, Topic::kCheckIn), 64);
  int verdicts = 0;
  talk.on_message = [&](ByteSpan) { ++verdicts; };

  const wire::Description claimed{stranger.peer.id, {Endpoint::parse("192.0.2.1:9400").value()}};
  wire::Enrol enrolment = enrol(stranger.key, view_.chain().network(), claimed, "");
  const auto check_in = [&](int count) {
    talk.send(wire::encode<wire::CheckInMessage>(enrolment));
    talk.send(wire::encode<wire::CheckInMessage>(wire::Beat{.height = 99}));
    return run_until(loop_, [&] { return verdicts == count; });
  };
  ASSERT_TRUE(check_in(1));
  EXPECT_EQ(desk.ahead().size(), 1U);
  // No longer signed, so the census never judges it.
  enrolment.description.addresses = stranger.peer.addresses;
  ASSERT_TRUE(check_in(2));
  EXPECT_TRUE(desk.ahead().empty());
}

TEST_F(Stranger, CannotMakeAnAuthorityRememberItsArcs) {
  const std::size_t before = mallinfo2().uordblks;
  for (int i = 0; i < 100; ++i) {
    const auto id = random_.draw<NodeId>();
    census_.enrol({id, {loopback(9)}});
    census_.beat(id, {.seats = {std::vector<ArcOfPeriod>(kMostSureArcs)}});
  }
  EXPECT_LE(mallinfo2().uordblks, before + std::size_t{100} * 4096);
}

}  // namespace
}  // namespace lh
