// A guard's queue on a clock that stands still, so that no bandwidth is spare until a test says so.
#include "relay/fork_queue.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include "link/conversation.h"
#include "support/loopback.h"
#include "support/manual_scheduler.h"
#include "system/system_loop.h"

namespace {
bool callers_are_public = false;
}  // namespace

int real_getpeername(int socket, sockaddr* address, socklen_t* size) asm("__real_getpeername");
int public_getpeername(int socket, sockaddr* address, socklen_t* size) asm("__wrap_getpeername");

// A caller from 127.a.b.c then seems to come from 8.a.b.c.
int public_getpeername(int socket, sockaddr* address, socklen_t* size) {
  const int result = real_getpeername(socket, address, size);
  if (callers_are_public && result == 0 && address->sa_family == AF_INET) {
    in_addr_t& ip = reinterpret_cast<sockaddr_in*>(address)->sin_addr.s_addr;
    ip = htonl((ntohl(ip) & 0xffffffU) | 8U << 24U);
  }
  return result;
}

namespace lh {
namespace {

using Kind = ForkQueue::Kind;
using testing::ElementsAre;

class ForkQueueTest : public testing::Test {
 protected:
  struct Caller {
    Caller(SystemLoop& loop, std::uint8_t named, const std::optional<Endpoint>& source)
        : name(named), links(loop, {.source = source}) {}
    std::uint8_t name;
    Links links;
    std::list<Conversation> talks;
  };

  ForkQueueTest() {
    // The links go by the real clock, and are long past their handicap by this one.
    clock_.advance(loop_.now() - clock_.now() + 1h);
    relay_.links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
      Conversation& talk = arriving_.emplace_back(std::move(channel), 100);
      talk.on_message = [this, &talk](ByteSpan message) {
        ++arrived_;
        queue_.enter(talk.take_channel(), 100, kind_,
                     [this, name = message[0], number = message[1]](auto /*channel*/) {
                       passed_.push_back(name);
                       numbers_.push_back(number);
                     });
      };
    });
  }
  ~ForkQueueTest() override { callers_are_public = false; }

  Caller& caller(const std::string& ip = "127.0.0.1") {
    Endpoint source = Endpoint::parse(ip + ":1").value();
    source.port = 0;
    return callers_.emplace_back(loop_, callers_.size(), source);
  }
  void ask(Caller& caller, std::size_t count) {
    const std::size_t expected = arrived_ + count;
    for (std::size_t i = 0; i < count; ++i) {
      const Bytes message{caller.name, static_cast<std::uint8_t>(caller.talks.size())};
      caller.talks.emplace_back(caller.links.open(relay_.peer, Topic::kCircuit), 100).send(message);
    }
    ASSERT_TRUE(run_until(loop_, [&] { return arrived_ == expected; }));
  }
  // Other traffic takes all of the line for that long.
  void fill_line(Duration span) {
    for (; span > 0s; span -= 10ms) {
      ++line_.brief_cells;
      clock_.advance(10ms);
    }
  }
  // Leaves nothing spare or in reserve, and nothing waiting.
  void use_up_line() {
    line_.brief_cells += 1'000'000'000;
    ask(caller(), 1);
    passed_.clear();
    numbers_.clear();
  }
  std::size_t passed(const Caller& caller) const {
    return std::ranges::count(passed_, caller.name);
  }

  SystemLoop loop_;
  ManualScheduler clock_;
  ListeningNode relay_{loop_};
  ForkQueue::Line line_{.rate = 100};
  Kind kind_ = Kind::kNewTrunk;
  std::size_t refused_ = 0;
  ForkQueue queue_{clock_, [this] { return line_; }, [this](Channel& /*channel*/) { ++refused_; }};
  std::list<Conversation> arriving_;
  std::list<Caller> callers_;
  std::size_t arrived_ = 0;
  std::vector<int> passed_;
  std::vector<int> numbers_;
};

TEST_F(ForkQueueTest, WithNoKnownRateNothingWaits) {
  use_up_line();
  ask(caller(), 10);
  line_.rate = 0;
  ask(caller(), 100);
  EXPECT_EQ(passed_.size(), 110U);
}

TEST_F(ForkQueueTest, HeavySourcesAreSlowedOnlyInEachOthersCompany) {
  ask(caller(), 60);
  clock_.advance(1s);
  EXPECT_EQ(passed_.size(), 60U);
  use_up_line();
  ask(caller(), 60);
  ask(caller(), 60);
  clock_.advance(10s);
  EXPECT_THAT(passed_.size(), testing::AllOf(testing::Ge(4U), testing::Le(12U)));
}

TEST_F(ForkQueueTest, WhoeverAskedLeastGoesFirstAndTheHeaviestTakeTurns) {
  use_up_line();
  ask(caller(), 40);
  ask(caller(), 40);
  ask(caller(), 2);
  clock_.advance(10s);
  passed_.resize(6);
  EXPECT_THAT(passed_, ElementsAre(3, 3, 1, 2, 1, 2));
}

TEST_F(ForkQueueTest, AHeavySourceThatStopsAskingStillTakesTurns) {
  use_up_line();
  ask(caller(), 40);
  fill_line(100ms);
  ask(caller(), 40);
  clock_.advance(10s);
  passed_.resize(4);
  EXPECT_THAT(passed_, ElementsAre(1, 2, 1, 2));
}

TEST_F(ForkQueueTest, AHostsForksGoOnThoughOthersFillTheLine) {
  use_up_line();
  Caller& flood = caller();
  ask(flood, 40);
  kind_ = Kind::kOnTrunk;
  Caller& host = caller();
  ask(host, 20);
  fill_line(2s);
  EXPECT_EQ(passed(host), 20U);
  EXPECT_EQ(passed(flood), 1U);
}

TEST_F(ForkQueueTest, SoDoAFetchsTrunks) {
  use_up_line();
  ask(caller(), 7);
  fill_line(4s);
  EXPECT_EQ(passed_.size(), 7U);
}

TEST_F(ForkQueueTest, OfASourcesManyNewTrunksTheNewestGoFirstAndTheRestAreRefused) {
  use_up_line();
  ask(caller(), 40);
  fill_line(ForkQueue::kLongestWait.back());
  ASSERT_GT(numbers_.size(), 3U);
  EXPECT_EQ(numbers_.front(), 39);
  EXPECT_TRUE(std::ranges::is_sorted(numbers_, std::greater()));
  EXPECT_EQ(numbers_.size() + refused_, 40U);
  EXPECT_EQ(relay_.links.held_bytes(), 0U);
}

TEST_F(ForkQueueTest, EachForkOnATrunkIsPassedOnInOrderOrRefused) {
  kind_ = Kind::kOnTrunk;
  // This kind has a reserve of five.
  for (int i = 0; i < 5; ++i) use_up_line();
  ask(caller(), 100);
  EXPECT_EQ(refused_, 100 - ForkQueue::kMostWaiting);
  fill_line(ForkQueue::kLongestWait.back());
  EXPECT_GT(numbers_.size(), 3U);
  EXPECT_TRUE(std::ranges::is_sorted(numbers_));
  EXPECT_EQ(numbers_.size() + refused_, 100U);
  EXPECT_EQ(relay_.links.held_bytes(), 0U);
}

TEST_F(ForkQueueTest, ACrowdIsContentionUntilItHasLeft) {
  use_up_line();
  for (std::size_t i = 0; i < ForkQueue::kCrowd; ++i) {
    EXPECT_FALSE(queue_.is_contended());
    ask(caller(), 10);
  }
  EXPECT_TRUE(queue_.is_contended());
  callers_.clear();
  ASSERT_TRUE(run_until(loop_, [&] { return relay_.links.channel_count() == 0; }));
  clock_.advance(ForkQueue::kLongestWait.back());
  EXPECT_EQ(passed_.size() + refused_, 0U);
  EXPECT_FALSE(queue_.is_contended());
}

TEST_F(ForkQueueTest, LinksFromOnePublicSubnetAreOneSource) {
  use_up_line();
  callers_are_public = true;
  ask(caller("127.1.1.1"), 40);
  Caller& neighbour = caller("127.1.1.2");
  Caller& stranger = caller("127.1.2.1");
  ask(neighbour, 2);
  ask(stranger, 2);
  fill_line(1s);
  EXPECT_EQ(passed(neighbour), 0U);
  EXPECT_EQ(passed(stranger), 2U);
}

}  // namespace
}  // namespace lh
