// A request whose acknowledgement is overdue is given a second circuit before the first seems lost.

#include <gmock/gmock.h>

#include "world.h"

namespace lh::sim {
namespace {

using testing::IsEmpty;

class RequestHedge : public testing::Test {
 protected:
  // The session has been used, and is idle.
  RequestHedge() {
    world_.client->on_overdue = [this] {
      ++weighed_;
      if (allowed_) world_.client->hedge();
    };
    world_.open().visitor.crash();
    world_.clock.advance(1min);
  }
  Talk& request() {
    Talk& talk = world_.open();
    talk.visitor.write(80);
    return talk;
  }
  Duration time_to_ask() {
    return world_.run_until([this] { return !world_.asks.empty(); });
  }

  World world_{{.one_way = 175ms}};
  bool allowed_ = true;
  int weighed_ = 0;
};

TEST_F(RequestHedge, ItLeavesSoonerThanAResumeAndTheRequestArrivesOnce) {
  const auto first = world_.circuit;
  first->freeze(1);
  Talk& talk = request();
  talk.backend.write(500);
  EXPECT_LT(time_to_ask(), 700ms);
  world_.clock.advance(2s);
  first->thaw();
  world_.clock.advance(2s);
  EXPECT_EQ(world_.resumes, 1);
  EXPECT_EQ(talk.backend.received, 80U);
  EXPECT_EQ(talk.visitor.received, 500U);
  EXPECT_THAT(world_.faults, IsEmpty());
}

TEST_F(RequestHedge, IfNoneIsAllowedTheSessionStillResumes) {
  allowed_ = false;
  world_.circuit->freeze();
  request();
  const Duration waited = time_to_ask();
  EXPECT_GE(waited, 750ms);
  EXPECT_LT(waited, 900ms);
  EXPECT_EQ(weighed_, 1);
}

TEST_F(RequestHedge, OneThatIsAllowedAfterTheAnswerAsksForNothing) {
  allowed_ = false;
  world_.circuit->freeze();
  request();
  world_.run_until([this] { return weighed_ == 1; });
  world_.circuit->thaw();
  world_.run_until([this] { return !world_.client->could_hedge(); });
  world_.client->hedge();
  world_.clock.advance(1s);
  EXPECT_THAT(world_.asks, IsEmpty());
}

TEST_F(RequestHedge, ASlowBackendIsNoSlowPath) {
  world_.dial_time = 5s;
  request();
  world_.clock.advance(30s);
  EXPECT_EQ(weighed_, 0);
  EXPECT_THAT(world_.asks, IsEmpty());
}

TEST_F(RequestHedge, APingIsNotHedged) {
  request();
  world_.clock.advance(1s);
  world_.circuit->freeze();
  time_to_ask();
  EXPECT_EQ(weighed_, 0);
}

TEST_F(RequestHedge, NorIsAnUpload) {
  world_.circuit->freeze();
  request().visitor.write(100'000);
  time_to_ask();
  EXPECT_EQ(weighed_, 0);
}

}  // namespace
}  // namespace lh::sim
