// Seats whose stores are whole, but cannot be opened as they start.
#include "story.h"

namespace lh {
namespace {

class LateStores : public testing::Test, public Story {
 protected:
  void open_late(const Nodes& relays) {
    for (const Node relay : relays) disk(relay).unreadable = true;
    restart_intact(relays);
    settle(5s);
    for (const Node relay : relays) disk(relay).unreadable = false;
  }
};

TEST_F(LateStores, TheyCountAgainWithWhatTheyHeld) {
  kill_service();
  open_late({a, b, c, d, e});
  settle(30s);
  for (const Node seat : seats()) EXPECT_TRUE(sure(seat, period()));
  EXPECT_EQ(fetched(), 1U);
  EXPECT_EQ(broken, "");
}

TEST_F(LateStores, TheirDisksStillNameTheProcessesThatTheyServed) {
  kill_service();
  const std::vector<Incarnation> before = directory(a)->descriptors().incarnations();
  open_late({a});
  settle(30s);
  restart_intact({a});
  const std::vector<Incarnation>& after = directory(a)->descriptors().incarnations();
  ASSERT_EQ(after.size(), before.size() + 2);
  EXPECT_EQ(after.back(), before.back());
}

}  // namespace
}  // namespace lh
