// A ring that release 0.3.0 drew, around a recovery entry.
#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Five seats, a to e.
class RecoveredOldRing : public testing::Test, public Story {
 protected:
  RecoveredOldRing() : Story(5, true) { kill_service(); }

  // Leaves its descriptors, and what release 0.3.0 stored of a seat that was sure in that epoch.
  void stop_as_old_release(const Nodes& seats, Epoch epoch) {
    const Bytes name = wire::encode(arc(period()));
    const Bytes seed = wire::encode(roster().ring(period())->seed());
    const auto joined = [](std::initializer_list<Bytes> parts) {
      Bytes whole;
      for (const Bytes& part : parts) append(whole, part);
      return whole;
    };
    const Bytes basis = joined({wire::encode(Height{0}), wire::encode(epoch), seed});
    const std::vector<std::pair<Bytes, Bytes>> old{
        {{0}, joined({{0, 1}, name, {0, 0, 1}})},
        {{0, 2}, joined({Bytes(8), {1}, name, {1}, basis, {0, 0}})}};
    for (const Node seat : seats) {
      crash(seat);
      auto& records = disk(seat).records;
      std::erase_if(records, [](const auto& record) { return record.first[0] == 0; });
      for (const auto& record : old) records.insert(record);
    }
  }

  // Release 0.3.0 acknowledged this once it had marked the other two seats behind.
  void store_second_revision_on_three() {
    const Bytes put = wire::encode<wire::DirectoryRequest>(
        wire::PutDescriptor{false, seal_descriptor(identity.public_key(), delegation(period()),
                                                   2 * kRevisionsInCount, {}, {}, random)});
    for (const Node seat : {a, b, c}) directory(seat)->handle(put, [](const auto&) {});
    run(1s);
  }

  const std::size_t founded = newest();
};

TEST_F(RecoveredOldRing, OutlastsADeadSeatIfTheRecoveryEndedBeforeTheUpgrade) {
  stop_as_old_release(seats(), 1);
  recover(newest());
  restart_intact({b, c, d, e});
  mark_down(a, scheduler.wall());
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
  run_signed(75s);
  EXPECT_TRUE(publishes());
}

TEST_F(RecoveredOldRing, AndIfTheRecoveryFollowsTheUpgrade) {
  stop_as_old_release(seats(), 0);
  restart_intact({b, c, d, e});
  run_signed(10s);
  recover(newest());
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(RecoveredOldRing, AndIfThereIsOneOnEitherSideOfTheUpgrade) {
  stop_as_old_release(seats(), 1);
  recover(newest());
  restart_intact({b, c, d, e});
  run_signed(10s);
  recover(newest());
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
}

// Only the dead seat has the revision, and nothing that is left tells of the marks.
TEST_F(RecoveredOldRing, GivesNothingOldIfTheRecoveryLeftOutMarks) {
  stop_as_old_release({b, c}, 0);
  const Disk old_b = disk(b), old_c = disk(c);
  restart_intact({b, c});
  store_second_revision_on_three();
  stop_as_old_release(seats(), 0);
  disk(b) = old_b;
  disk(c) = old_c;
  recover(founded);
  restart_intact({b, c, d, e});
  run_signed(20s);
  EXPECT_EQ(fetched(), 0U);
  restart_intact({a});
  run_signed(10s);
  EXPECT_EQ(fetched(), 2U);
}

}  // namespace
}  // namespace lh
