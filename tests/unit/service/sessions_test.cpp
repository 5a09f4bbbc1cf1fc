#include "service/sessions.h"

#include <gtest/gtest.h>

#include "support/loopback.h"
#include "system/system_loop.h"

namespace lh {
namespace {

TEST(Sessions, ThoseThatMakeRoomGetTimeToLeaveButOnlySoMany) {
  SystemLoop loop;
  Workers workers(loop, 0);
  Random random(1);
  SessionCommons commons(loop);
  Sessions sessions(loop, workers, random, commons);
  std::vector<wire::SessionId> ids;
  const auto begin = [&](std::size_t count) {
    for (; count > 0; --count) {
      ids.push_back(random.draw<wire::SessionId>());
      sessions.expect({{wire::Greeted::kPortClosed, {ids.back()}}});
      ASSERT_NE(sessions.find(ids.back()), nullptr);
    }
  };
  begin(Sessions::kMostIdle);
  run_for(loop, Sessions::kLeastIdle);

  begin(Sessions::kMostLeaving);
  ASSERT_TRUE(sessions.knows(ids.front()));
  EXPECT_FALSE(sessions.find(ids.front())->idle()) << "its client has not been told";

  begin(Sessions::kMostLeaving);
  EXPECT_FALSE(sessions.knows(ids.front()));
  EXPECT_EQ(sessions.size(), Sessions::kMostIdle + Sessions::kMostLeaving);
}

TEST(Sessions, AClientThatIsRevokedWhileItJoinsGetsNone) {
  SystemLoop loop;
  Workers workers(loop, 0);
  Random random(1);
  SessionCommons commons(loop);
  Sessions sessions(loop, workers, random, commons);
  const auto kept = random.draw<DhPublic>();
  const auto revoked = random.draw<DhPublic>();
  const auto greet = [&](const DhPublic& client) {
    const auto id = random.draw<wire::SessionId>();
    sessions.expect({{wire::Greeted::kPortClosed, {id}}, client});
    return id;
  };
  sessions.set_clients(std::vector{kept, revoked});
  const wire::SessionId of_kept = greet(kept);
  const wire::SessionId of_revoked = greet(revoked);
  sessions.set_clients(std::vector{kept});
  EXPECT_NE(sessions.find(of_kept), nullptr);
  EXPECT_EQ(sessions.find(of_revoked), nullptr);
}

}  // namespace
}  // namespace lh
