#include <gmock/gmock.h>

#include "scene.h"
#include "wire/codec.h"

namespace lh {
namespace {

using puzzle::Effort;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

// A host whose first seats ask those tolls.
class Tolled {
 public:
  explicit Tolled(const std::vector<Effort>& asked, TollStage stage = TollStage::kSteadyRequired)
      : scene({.seats = 7, .steady = stage, .only_service_arcs = true}) {
    for (const Effort toll : asked) tolls.emplace(scene.id(seats[tolls.size()]), toll);
    publisher.set_contents({});
  }

  bool acknowledged() const { return publisher.status().trouble.empty(); }
  // Until it has no work left.
  void finish() {
    do {
      scene.run_signed(5s);
    } while (publisher.status().toll > 0);
    scene.run_signed(5s);
  }
  Effort working_on() {
    scene.slice_time = 1h;
    for (int step = 0; step < 1000 && publisher.status().toll == 0; ++step) scene.run(1ms);
    const Effort first = publisher.status().toll;
    scene.run(1s);
    EXPECT_EQ(publisher.status().toll, first);
    return first;
  }

  // More services, on the same arc.
  void add_neighbours(std::size_t count) {
    const Period period = scene.period();
    while (neighbours.size() < count) {
      const IdentityKey identity(scene.random.draw<Secret>());
      Delegation keys = delegate(identity, period, scene.options.period);
      if (scene.roster().ring(period)->arc_of(keys.certificate.blinded) != scene.arc(period).index)
        continue;
      Publisher::Options options{identity.public_key(), [keys](Period) { return keys; },
                                 [this] { return std::make_unique<Gate>(*this); }};
      options.period = period;
      neighbours.emplace_back(pool, std::move(options)).set_contents({});
    }
  }
  std::size_t neighbours_acknowledged() const {
    return std::ranges::count_if(
        neighbours, [](const Publisher& one) { return !one.acknowledgements().empty(); });
  }

  Scene scene;
  const std::vector<World::Node> seats = scene.seats();
  std::map<NodeId, Effort> tolls;
  bool takes_work = true;
  // The effort of each Put, by directory.
  std::map<NodeId, std::vector<Effort>> puts;
  std::set<puzzle::Solution> solutions;
  std::set<Bytes> descriptors;
  PublisherPool pool{scene.scheduler, scene.random, scene.rings(scene.service), scene.gate,
                     scene.solvers};
  Publisher publisher{
      pool,
      {scene.identity.public_key(), [this](Period period) { return scene.delegation(period); },
       [this] { return std::make_unique<Gate>(*this); }}};
  std::list<Publisher> neighbours;

 private:
  class Gate final : public Courier {
   public:
    explicit Gate(Tolled& host) : host_(host), usual_(host.scene.courier(host.scene.service)) {}

    void ask(const NodeId& directory, Bytes request, Answered done) override {
      const auto decoded = wire::decode<wire::DirectoryRequest>(request).value();
      const auto* put = std::get_if<wire::PutDescriptor>(&decoded);
      if (put == nullptr) return usual_->ask(directory, request, std::move(done));
      const Effort paid = put->work.value_or(puzzle::Solution{}).effort;
      host_.puts[directory].push_back(paid);
      host_.descriptors.insert(put->descriptor);
      if (put->work) host_.solutions.insert(*put->work);
      const auto toll = host_.tolls.find(directory);
      if (toll == host_.tolls.end() || (paid >= toll->second && host_.takes_work))
        return usual_->ask(directory, request, std::move(done));
      const wire::DirectoryReply reply = wire::Toll{toll->second};
      host_.scene.after(20ms, lifetime_.guard([=] { done(wire::encode(reply)); }));
    }

   private:
    Tolled& host_;
    std::unique_ptr<Courier> usual_;
    Lifetime lifetime_;
  };
};

TEST(Paying, OneSeatsLargeTollIsPaidOnlyIfAQuorumNeedsThatSeat) {
  for (const bool needed : {false, true}) {
    Tolled host({11});
    if (needed) {
      host.scene.kill(host.seats[1]);
      host.scene.kill(host.seats[2]);
    }
    host.scene.run_signed(20s);
    EXPECT_EQ(count_of(host.publisher.status().revision), 1U);
    EXPECT_EQ(host.solutions.size(), needed ? 1U : 0U);
  }
}

TEST(Paying, ItWorksOnTheLeastThatMakesAQuorum) {
  EXPECT_EQ(Tolled({}).working_on(), 0);
  EXPECT_EQ(Tolled({22, 22}).working_on(), 0);
  EXPECT_EQ(Tolled({22, 22, 18}).working_on(), 18);
  EXPECT_EQ(Tolled({22, 22, 22}).working_on(), 22);
  EXPECT_EQ(Tolled({18, 18, 18}, TollStage::kSteadyStarted).working_on(), 0);
  EXPECT_EQ(Tolled({13, 8, 8, 8, 8, 8, 8}).working_on(), 8);
  EXPECT_EQ(Tolled({13, 13, 8, 8, 8, 8, 8}).working_on(), 8);
}

TEST(Paying, BeyondAQuorumItPaysTenForOneSeatAndSixteenForTwo) {
  EXPECT_EQ(Tolled({10}).working_on(), 10);
  EXPECT_EQ(Tolled({11}).working_on(), 0);
  EXPECT_EQ(Tolled({16, 16}).working_on(), 16);
  EXPECT_EQ(Tolled({22, 14}).working_on(), 14);
  EXPECT_EQ(Tolled({17, 17}).working_on(), 0);
}

TEST(Paying, ASeatIsSentOnePutForItsPriceAndOneWithTheWorkAndSparesNone) {
  Tolled host({13, 6, 6, 6, 6, 6, 6});
  host.scene.slice_time = 30s;
  host.scene.run(10s);
  host.publisher.retry();
  EXPECT_THAT(host.publisher.status().trouble, HasSubstr("toll of 6 will take about"));
  host.finish();
  EXPECT_TRUE(host.acknowledged());
  EXPECT_EQ(host.puts.size(), host.seats.size());
  EXPECT_THAT(host.puts[host.scene.id(host.seats[0])], ElementsAre(0));
  for (std::size_t i = 1; i < host.seats.size(); ++i)
    EXPECT_THAT(host.puts[host.scene.id(host.seats[i])], ElementsAre(0, 6));
}

TEST(Paying, ADearTollEndsWithTheFaultThatCalledForIt) {
  Tolled host({22, 4, 4, 4, 4, 4, 4});
  host.scene.slice_time = 1s;
  bool away = true;
  host.scene.fate = [&](const World::Message& message) {
    const bool is_cut = message.to == host.seats[1] || message.to == host.seats[2];
    return World::Fate{.request_lost = away && is_cut && message.from == host.scene.service};
  };
  host.scene.run_signed(30s);
  EXPECT_EQ(host.publisher.status().toll, 22);
  EXPECT_TRUE(host.publisher.status().findable);
  away = false;
  host.scene.run_signed(30s);
  EXPECT_TRUE(host.acknowledged());
  EXPECT_EQ(host.publisher.status().toll, 0);
  const std::size_t slices = host.scene.slices;
  host.scene.run_signed(30s);
  EXPECT_EQ(host.scene.slices, slices);
}

TEST(Paying, OneSolutionServesEveryRevision) {
  Tolled host({6, 6, 6, 6, 6, 6, 6});
  host.finish();
  host.puts.clear();
  host.publisher.set_contents({});
  host.finish();
  EXPECT_EQ(count_of(host.publisher.status().revision), 2U);
  EXPECT_EQ(host.solutions.size(), 1U);
  EXPECT_THAT(host.puts, Each(testing::Pair(testing::_, ElementsAre(6))));
}

TEST(Paying, APriceThatHasFallenIsFoundOut) {
  Tolled host({22, 22, 22});
  host.scene.slice_time = 5min;
  host.scene.run(1s);
  host.tolls.clear();
  host.scene.run_signed(45s);
  EXPECT_TRUE(host.acknowledged());
}

TEST(Paying, EveryServiceThatLacksAQuorumSoonLearnsThatItsPriceHasFallen) {
  Tolled host({22, 22, 22, 22, 22, 22, 22});
  host.scene.slice_time = 1h;
  host.add_neighbours(40);
  host.scene.run_signed(1min);
  EXPECT_EQ(host.neighbours_acknowledged(), 0U);
  for (std::size_t i = 2; i < host.seats.size(); ++i)
    host.tolls.erase(host.scene.id(host.seats[i]));
  host.scene.run_signed(45s);
  EXPECT_TRUE(host.acknowledged());
  EXPECT_EQ(host.neighbours_acknowledged(), 40U);
}

TEST(Paying, OneServiceAsksAgainForAllAndNoSeatAloneCanCallUpTheRest) {
  Tolled host({22, 22, 22, 22, 22, 22, 22});
  host.scene.slice_time = 1h;
  host.add_neighbours(40);
  host.scene.run_signed(5s);
  host.puts.clear();
  host.descriptors.clear();
  host.scene.run_signed(1min);
  host.tolls.erase(host.scene.id(host.seats[0]));
  host.scene.run_signed(1min);
  EXPECT_EQ(host.descriptors.size(), 1U);
  EXPECT_THAT(host.puts, Each(testing::Pair(testing::_, testing::SizeIs(testing::Le(16U)))));
}

TEST(Paying, SeatsThatRefuseTheWorkHaveFailedAndAreNamed) {
  Tolled host({4, 4, 4, 4, 4, 4, 4});
  host.takes_work = false;
  host.scene.run_signed(30s);
  EXPECT_THAT(host.publisher.status().trouble, HasSubstr("one asks a toll of 4"));
  EXPECT_EQ(host.solutions.size(), 1U);
  EXPECT_LT(host.puts[host.scene.id(host.seats[0])].size(), 15U);
  EXPECT_GT(host.puts.size(), host.seats.size());
}

TEST(Paying, AServiceThatStopsWorksNoMore) {
  Tolled host({22, 22, 22});
  host.scene.run(100ms);
  host.publisher.stop();
  const std::size_t slices = host.scene.slices;
  host.scene.run(10s);
  EXPECT_LE(host.scene.slices, slices + 1);
}

}  // namespace
}  // namespace lh
