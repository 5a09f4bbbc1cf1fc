#include "authority/seat_marks.h"

#include <gmock/gmock.h>

#include "roster/edit.h"
#include "roster/generation.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using enum SeatMark;
using testing::ElementsAre;

// The first arc of a ring. Seats go by their index.
class SeatMarks : public testing::Test {
 protected:
  SeatMarks() {
    RingRecord record;
    RosterState state;
    for (std::uint8_t i = 0; i < 8; ++i) {
      record.members.push_back({{{i}}});
      state.relays.push_back({.id = {{i}}});
    }
    roster_ = std::make_shared<Roster>(state, std::vector{std::make_shared<const Ring>(record, 5)});
  }

  const Ring& ring() const { return *roster_->rings()[0]; }
  void ask(const std::vector<std::uint8_t>& askers, const std::vector<std::uint8_t>& seats,
           SeatMark mark, Incarnation incarnation = {}) {
    std::vector<SeatRequest> requests;
    requests.reserve(seats.size());
    for (const std::uint8_t seat : seats) {
      requests.push_back({{}, generation_of(*roster_, ring(), 0), {0, seat, mark}});
    }
    for (const auto asker : askers)
      marker_.hear(*roster_, ring().seats(0)[asker], incarnation, requests);
  }
  std::vector<SeatMark> grant(const std::vector<wire::Wish>& wishes) {
    RosterEdit edit(*roster_);
    edit.begin_entry({});
    for (const wire::MarkSeats& marks : lawful_marks(*roster_, wishes)) edit.apply(marks);
    roster_ = std::make_shared<Roster>(edit.state, edit.rings);
    std::vector<SeatMark> marks;
    for (const SeatState& seat : ring().states(0)) marks.push_back(seat.mark);
    return marks;
  }
  std::vector<SeatMark> agree() { return grant(marker_.wishes(*roster_)); }

  ManualScheduler clock_;
  SeatMarker marker_{clock_};
  RosterPtr roster_;
};

TEST_F(SeatMarks, ASeatIsMarkedOnlyWhenKOtherCompleteSeatsAsk) {
  ask({0, 1, 4}, {4}, kBehind);
  ask({2}, {4}, kBehind, {{1}});
  EXPECT_EQ(agree()[4], kComplete);
  ask({2}, {4}, kBehind);
  EXPECT_EQ(agree()[4], kBehind);
  ask({0, 1, 4}, {3}, kBehind);
  EXPECT_EQ(agree()[3], kComplete);
}

TEST_F(SeatMarks, ASeatThatIsMarkedInTheSameEntryDoesNotCount) {
  ask({0, 1}, {3, 4}, kBehind);
  ask({3}, {4}, kBehind);
  ask({4}, {3}, kBehind);
  EXPECT_EQ(std::ranges::count(agree(), kBehind), 1);
}

TEST_F(SeatMarks, RequestsLapseWhenTheirSeatsFallSilent) {
  ask({0, 1}, {4}, kBehind);
  clock_.advance(5s);
  ask({2}, {4}, kBehind);
  EXPECT_EQ(agree()[4], kComplete);
}

TEST_F(SeatMarks, ARequestEndsWithItsProcess) {
  ask({0, 1, 2}, {4}, kBehind);
  marker_.forget(ring().seats(0)[0]);
  EXPECT_EQ(agree()[4], kComplete);
  ask({0}, {4}, kBehind);
  ask({1}, {}, kBehind, {{1}});
  EXPECT_EQ(agree()[4], kComplete);
}

TEST_F(SeatMarks, NoEntryLeavesFewerThanKCompleteOrSkipsJoining) {
  const auto all = [](SeatMark mark) {
    std::vector<wire::Wish> wishes;
    wishes.reserve(6);
    for (std::uint8_t seat = 0; seat < 6; ++seat)
      wishes.emplace_back(wire::MarkSeat{{}, {0, seat, mark}});
    return wishes;
  };
  EXPECT_THAT(grant(all(kBehind)), ElementsAre(kBehind, kBehind, kComplete, kComplete, kComplete));
  EXPECT_THAT(grant(all(kComplete)),
              ElementsAre(kBehind, kBehind, kComplete, kComplete, kComplete));
  EXPECT_THAT(grant(all(kJoining)),
              ElementsAre(kJoining, kJoining, kComplete, kComplete, kComplete));
}

TEST_F(SeatMarks, OnlyASeatItselfCanAskToRejoinAndItWaitsLongerEachTime) {
  for (const int wait : {3, 6, 12}) {
    ask({0, 1, 2}, {4}, kBehind);
    ASSERT_EQ(agree()[4], kBehind);
    ask({0, 1, 2}, {4}, kJoining);
    EXPECT_TRUE(marker_.wishes(*roster_).empty());
    int waited = 0;
    for (; ask({4}, {4}, kJoining), agree()[4] == kBehind; ++waited) clock_.advance(1s);
    EXPECT_EQ(waited, wait);
  }
}

TEST_F(SeatMarks, ASeatThatCannotStoreIsReplacedOnItsOwnWordOnlyIfItsArcIsStuck) {
  ask({0}, {0}, kBehind);
  ask({1}, {1}, kBehind);
  EXPECT_TRUE(marker_.wishes(*roster_).empty());
  ask({2}, {2}, kBehind);
  const auto marks = agree();
  ASSERT_EQ(std::ranges::count(marks, kBehind), 1);
  const NodeId first = ring().seats(0)[std::ranges::find(marks, kBehind) - marks.begin()];
  EXPECT_FALSE(ring().relies_on(first));
  EXPECT_EQ(marker_.wishes(*roster_), (std::vector<wire::Wish>{wire::RemoveMember{{}, first}}));
}

}  // namespace
}  // namespace lh
