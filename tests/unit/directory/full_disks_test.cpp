// Seats that answer, but whose disks take no writes.
#include "story.h"

namespace lh {
namespace {

class FullDisks : public testing::Test, public Story {
 protected:
  void fill(const Nodes& relays, bool full = true) {
    for (const Node relay : relays) disk(relay).failing = full;
  }
};

TEST_F(FullDisks, ThoseThatWereFullFromOneStartToTheNextDoNotLookEmptied) {
  kill_service();
  Nodes all;
  for (Node relay = 0; relay < options.relays; ++relay) all.push_back(relay);
  fill(all);
  restart_intact(all);
  run(300ms);
  const Period coming = next(period());
  announce(coming);
  settle();
  kill_all(all);
  fill(all, false);
  restart_intact(all);
  settle();
  for (const Node seat : seats(coming)) EXPECT_TRUE(sure(seat, coming));
}

TEST_F(FullDisks, AProcessIsListedOnceItsDiskNamesIt) {
  fill({a});
  restart_intact({a});
  settle();
  EXPECT_FALSE(listed(a));
  EXPECT_TRUE(sure(a, period()));
  fill({a}, false);
  settle();
  EXPECT_TRUE(listed(a));
}

}  // namespace
}  // namespace lh
