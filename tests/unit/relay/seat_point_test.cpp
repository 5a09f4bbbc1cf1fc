#include "directory/descriptor.h"
#include "intro_point_fixture.h"

namespace lh::points {
namespace {

class SeatPointTest : public IntroPointTest {
 protected:
  SeatPointTest() { hold(3); }

  void hold(Revision revision) {
    const Bytes descriptor =
        seal_descriptor(identity_.public_key(), delegation_, revision, {}, std::nullopt, random_);
    shown_ = wire::encode<wire::DirectoryReply>(wire::Shown{.descriptor = descriptor});
  }
  wire::RegisterAtSeat registration(Revision revision, const NodeId& seat) const {
    const wire::IntroToken token = wire::seat_token(seat, key_);
    return {delegation_.certificate,
            delegation_.signing_key().sign(wire::kSeatRegistrationLabel, token.bytes), revision, 2};
  }
  End& attend(const wire::RegisterAtSeat& message) {
    End& host = connect(wire::Attend{});
    host.say(message);
    return host;
  }
  End& attend(Revision revision = 3) { return attend(registration(revision, id_)); }
  // Whatever becomes of the hello, the first reply must hold the directory's answer.
  End& ride(std::uint8_t name = 1) {
    End& client = connect(
        wire::Ride{wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{{}, key_}), {name}});
    const auto reply = wire::decode<wire::RideReply>(client.heard.at(0)).value();
    EXPECT_EQ(reply.lookup, shown_);
    client.heard[0] = reply.introduction;
    return client;
  }

  IdentityKey identity_{Secret::generate()};
  Delegation delegation_ = delegate(identity_, Period{5}, 4h);
  BlindedKey key_ = delegation_.certificate.blinded;
};

TEST_F(SeatPointTest, AHelloGoesOnAndHasOneOutcome) {
  const End& host = attend();
  const End& client = ride(7);
  EXPECT_EQ(forwarded(host), (std::vector<std::pair<int, int>>{{7, 0}}));
  answer(host, wire::Verdict::kAccepted);
  clock_.advance(20s);
  EXPECT_EQ(client.replies(), "WA");
}

TEST_F(SeatPointTest, AcceptedWaitsForASecondOrARefusal) {
  const End& host = attend();
  const End& client = ride();
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(client.replies(), "W");
  host.say(wire::Answers{.refusals = {{0, {1}}}});
  clock_.advance(20s);
  EXPECT_EQ(client.replies(), "WAR");

  const End& last = ride();
  answer(host, wire::Verdict::kAccepted);
  host.hop->on_closed();
  EXPECT_EQ(last.replies(), "WA");
}

TEST_F(SeatPointTest, WithNoHostTheLookupIsStillAnswered) { EXPECT_EQ(ride().replies(), "G"); }

TEST_F(SeatPointTest, OnlyTheCertifiedKeyRegistersAndOnlyWhereItSigned) {
  EXPECT_EQ(attend(registration(3, random_.draw<NodeId>())).hop, nullptr);
  delegation_ = delegate(IdentityKey(Secret::generate()), Period{5}, 4h);
  delegation_.certificate.blinded = key_;
  EXPECT_EQ(attend().hop, nullptr);
  EXPECT_EQ(ride().replies(), "G");
}

TEST_F(SeatPointTest, ASeatsTokenIsNoWayIn) {
  clock_.advance(IntroLeases::kShortest);
  const End& host = attend();
  EXPECT_EQ(connect(wire::Introduce{wire::seat_token(id_, key_), {}, {1}}).replies(), "G");
  EXPECT_TRUE(forwarded(host).empty());
}

TEST_F(SeatPointTest, AHostThatIsBehindTheDescriptorGetsNoHello) {
  const End& host = attend();
  hold(4);
  EXPECT_EQ(ride().replies(), "G");
  host.say(wire::Serving{4});
  EXPECT_EQ(ride().replies(), "W");
}

TEST_F(SeatPointTest, AReplacedHostCannotPushOutItsSuccessor) {
  const End& old_host = attend(3);
  const End& stranded = ride();
  const End& successor = attend(4);
  EXPECT_EQ(old_host.hop, nullptr);
  EXPECT_EQ(stranded.replies(), "WG");
  EXPECT_EQ(attend(3).hop, nullptr);
  ride();
  EXPECT_EQ(forwarded(successor).size(), 1);
}

TEST_F(SeatPointTest, InAFloodNothingWaitsAndEveryLookupIsAnswered) {
  const End& host = attend();
  int declined = 0;
  for (int i = 0; i < 1000; ++i) declined += ride().replies() == "G" ? 1 : 0;
  EXPECT_EQ(forwarded(host).size(), 4);
  EXPECT_EQ(declined, 996);
  EXPECT_EQ(verifications_, 0);
}

TEST_F(SeatPointTest, AHostThatIsLoadedOrSilentGetsNoMore) {
  const End& host = attend();
  host.say(wire::Answers{.credit = 5, .load = wire::Load::kBehind});
  EXPECT_EQ(ride().replies(), "G");
  clock_.advance(1s);
  EXPECT_EQ(ride().replies(), "W");
  clock_.advance(1s);
  EXPECT_EQ(ride().replies(), "G");
}

TEST_F(SeatPointTest, NothingButAGetRides) {
  const End& client =
      connect(wire::Ride{wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{}), {1}});
  EXPECT_TRUE(client.heard.empty());
  EXPECT_EQ(client.hop, nullptr);
}

TEST_F(SeatPointTest, AListedPointTakesNoRevision) {
  const End& host = enrol();
  host.say(wire::Serving{1});
  EXPECT_EQ(host.hop, nullptr);
}

TEST_F(SeatPointTest, SupersededKeysGetNoHelloAtAnyRevision) {
  const auto stolen = registration(std::numeric_limits<Revision>::max(), id_);
  const End& thief = attend(stolen);
  delegation_ = delegate(identity_, Period{5}, 4h, {.number = 1});
  hold(1);
  EXPECT_EQ(ride().replies(), "G");
  const End& owner = attend(1);
  EXPECT_EQ(thief.hop, nullptr);
  EXPECT_EQ(attend(stolen).hop, nullptr);
  ride();
  EXPECT_EQ(forwarded(owner).size(), 1);
}

}  // namespace
}  // namespace lh::points
