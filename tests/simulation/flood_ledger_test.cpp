// The check `replies`, against ledgers with a fault planted in each.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "ledger.h"
#include "promises.h"

namespace lh::sim {
namespace {

using flood::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;

class FloodLedger : public testing::Test {
 protected:
  FloodLedger() {
    end(Outcome::kServed, 10s);
    end(Outcome::kBusy, 10s);
    end(Outcome::kOverloaded, 9s);
    ledger_.repeat(Outcome::kRendezvousLost, "point");
    ledger_.count_refused_repeat();
  }
  void end(Outcome outcome, Duration wait) {
    ledger_.open(0);
    ledger_.close(outcome, false, wait);
  }
  std::vector<std::string> faults() const { return faults_of_flood(ledger_.summary(), true, true); }

  flood::Ledger ledger_;
};

TEST_F(FloodLedger, ARefusalInTimeIsAReplyButDoesNotBalance) {
  EXPECT_THAT(faults(), testing::IsEmpty());
  EXPECT_FALSE(ledger_.balanced());
}

TEST_F(FloodLedger, ButNotWhereRelaysHaveNoLimitNorForAll) {
  EXPECT_THAT(faults_of_flood(ledger_.summary(), true, false), ElementsAre(HasSubstr("neither")));
  ledger_ = {};
  end(Outcome::kOverloaded, 1s);
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("neither")));
}

TEST_F(FloodLedger, OneLateRefusalIsAFaultEvenAmongOtherFaults) {
  end(Outcome::kOverloaded, 9001ms);
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("turned away late")));
  EXPECT_EQ(faults_of_flood(ledger_.summary(), false, true), faults());
}

TEST_F(FloodLedger, SoIsOneLateAnswer) {
  end(Outcome::kBusy, 10001ms);
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("answered late")));
}

TEST_F(FloodLedger, SoIsAnyOtherEnd) {
  const flood::Ledger sound = ledger_;
  for (const Outcome outcome :
       {Outcome::kSilent, Outcome::kGone, Outcome::kUnheard, Outcome::kRefused,
        Outcome::kPointUnreached, Outcome::kPointLost, Outcome::kRendezvousLost}) {
    ledger_ = sound;
    end(outcome, 1s);
    EXPECT_THAT(faults(), ElementsAre(HasSubstr("neither")));
  }
}

TEST_F(FloodLedger, SoIsOneThatNeverEnds) {
  ledger_.open(0);
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("neither")));
}

TEST_F(FloodLedger, SoIsARepeatThatNoGuardExplains) {
  ledger_.repeat(Outcome::kRendezvousLost, "point");
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("neither")));
}

TEST_F(FloodLedger, SoIsAPointsSilenceToATryThatWentOnAfterItsRefusal) {
  ledger_.time_from_point(Outcome::kSilent, 1s);
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("a point held")));
}

}  // namespace
}  // namespace lh::sim
