// One visit's wait for its guard's terms.
#include <gtest/gtest.h>

#include "circuit/admission.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

// It is offered about four times its capacity.
constexpr std::string_view kFullNetwork = R"(
duration_s = 200
warm_up_s = 40
lead_in_s = 0
machines = [{name = "authority", authorities = 1},
            {name = "relays", count = 4, relays = 24, cores = 1, speed = 0.03},
            {name = "users", count = 2, hosts = 2, services = 4, clients = 100},
            {name = "watched", speed = 0.1}]
traffic = [{kind = "visits", rate = 70, sizes = [100], weights = [1], at_s = 5}]
)";

class Applicant {
 public:
  explicit Applicant(Member& client) : client_(client) {}
  ~Applicant() {
    const Acting acting(client_.node);
    admission_.reset();
  }
  // Inside the client.
  Origin& origin() { return inside<Client>(client_).origin(); }
  std::shared_ptr<Trunk> trunk() { return origin().guard_trunk(Colour::kAmber); }
  void apply() {
    begun = false;
    admission_.emplace(origin(), Colour::kAmber).await([this] { begun = true; });
  }
  void give_up() { admission_.reset(); }

  bool begun = false;

 private:
  Member& client_;
  std::optional<VisitAdmission> admission_;
};

TEST(VisitAdmission, AVisitWhoseQuestionCannotLeaveDoesNotBeginAheadOfItsTerms) {
  SmallNetwork network(1);
  ASSERT_EQ(network.visit(1), 1);
  Applicant applicant(network.client);
  for (const int echoes_owed : {0, 16}) {
    network.client.process->defer([&] {
      for (int sent = 0; sent < echoes_owed; ++sent) applicant.trunk()->time_queue([](Duration) {});
      applicant.apply();
      EXPECT_EQ(applicant.begun, echoes_owed == 0);
    });
    network.run_for(3s);
    EXPECT_TRUE(applicant.begun);
  }
}

// Each is warned at a random time, and later by a guard whose lottery is mild.
TEST(VisitAdmission, ClientsThatWereIdleAsASurgeBeganAskFirstUntilTheyHearOfRoom) {
  constexpr int kClients = 24;
  std::string scenario(kFullNetwork);
  scenario.replace(scenario.find("at_s = 5"), 8, "at_s = 5, until_s = 120");
  scenario.replace(scenario.find("duration_s = 200"), 16, "duration_s = 400");
  scenario.replace(scenario.find("rate = 70"), 9, "rate = 140");
  scenario.replace(scenario.find("speed = 0.1"), 11, "speed = 1");
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 1); ++seed) {
    Cast cast(Scenario::parse(scenario, "network"), seed);
    const Director director(cast, false);
    cast.fabric.run_until(cast.zero - 15s);
    std::list<std::pair<Member&, Applicant>> clients;
    while (clients.size() < kClients) {
      Member& client = cast.add(*cast.machines[3][0], 3, Role::kClient);
      launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
      clients.emplace_back(client, client);
    }
    const auto asking_first = [&](Duration at) {
      cast.fabric.run_until(cast.zero + at);
      int asking = 0;
      for (auto& client : clients) {
        client.first.process->defer([&asking, &applicant = client.second] {
          applicant.apply();
          asking += applicant.begun ? 0 : 1;
        });
      }
      cast.fabric.run_until(cast.fabric.now() + 1s);
      for (auto& client : clients)
        client.first.process->defer([&applicant = client.second] { applicant.give_up(); });
      return asking;
    };
    EXPECT_EQ(asking_first(0s), 0) << seed;
    EXPECT_GE(asking_first(115s), kClients / 4) << seed;
    asking_first(395s);
    EXPECT_EQ(asking_first(398s), 0) << seed;
  }
}

TEST(VisitAdmission, APathIsCongestedWhileItsGuardAsksAPriceThoughAllAreAdmitted) {
  std::string scenario(kFullNetwork);
  scenario.replace(scenario.find("at_s = 5"), 8, "at_s = 5, until_s = 20");
  Cast cast(Scenario::parse(scenario, "network"), 1);
  const Director director(cast, false);
  cast.fabric.run_until(cast.zero - 15s);
  Member& client = cast.add(*cast.machines[3][0], 3, Role::kClient);
  launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
  Applicant applicant(client);
  int priced = 0;
  OwnPath path = OwnPath::kCutOff;
  for (Duration at = 20s; at < 150s; at += 2s) {
    cast.fabric.run_until(cast.zero + at);
    client.process->defer([&] {
      const wire::Terms terms = applicant.trunk()->terms();
      path = applicant.origin().own_path(Colour::kAmber);
      if (terms.effort > 0 && terms.least_luck == 0) {
        ++priced;
        EXPECT_EQ(path, OwnPath::kCongested);
      }
      applicant.apply();
    });
  }
  EXPECT_GT(priced, 0);
  EXPECT_EQ(path, OwnPath::kSound);
}

TEST(VisitAdmission, AVisitBeginsThoughTheTrunkThatItIsPayingOnRetires) {
  Cast cast(Scenario::parse(kFullNetwork, "network"), 1);
  const Director director(cast, false);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  cast.fabric.run_until(cast.zero - 5s);
  Member& client = cast.add(*cast.machines[3][0], 3, Role::kClient);
  launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
  run_for(20s);
  Applicant applicant(client);
  bool retired = false;
  client.process->defer([&] { applicant.apply(); });
  while (!retired && cast.fabric.now() < cast.zero + 180s) {
    client.process->defer([&] {
      if (retired) return;
      if (applicant.begun) return applicant.apply();
      const auto trunk = applicant.trunk();
      retired = trunk && trunk->ready() && trunk->purse().is_solving();
      if (retired) trunk->on_retired();
    });
    run_for(2ms);
  }
  ASSERT_TRUE(retired);
  run_for(10s);
  EXPECT_TRUE(applicant.begun);
}

}  // namespace
}  // namespace lh::sim
