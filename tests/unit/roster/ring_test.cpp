#include <gtest/gtest.h>

#include <set>

#include "roster/edit.h"
#include "roster/generation.h"
#include "support/test_network.h"

namespace lh {
namespace {

constexpr std::size_t kSeats = 7;

// With `families` of each kind to draw from; 0 for none.
Ring draw_ring(Random& random, std::size_t size, std::uint64_t families = 0) {
  RingRecord record{.period = Period{9}, .seed = random.draw<Digest>(), .width = kSeats};
  while (record.members.size() < size) {
    Kin kin;
    if (families > 0) {
      kin = {{{static_cast<std::uint8_t>(random.below(families))}},
             static_cast<std::uint32_t>(random.below(families))};
    }
    record.members.push_back({random.draw<NodeId>(), random.draw<Incarnation>(), kin});
  }
  return Ring(record);
}

std::set<NodeId> seat_set(const Ring& ring, Arc arc) {
  const auto seats = ring.seats(arc);
  return {seats.begin(), seats.end()};
}

Generation generation(const Ring& ring, Arc arc) { return generation_of(Roster({}), ring, arc); }

void expect_no_relatives(const Ring& ring, Arc arc) {
  const auto kin = [&](const NodeId& id) { return find_by_id(ring.record().members, id)->kin; };
  for (const NodeId& a : ring.seats(arc)) {
    for (const NodeId& b : ring.seats(arc)) EXPECT_TRUE(a == b || !related(kin(a), kin(b)));
  }
}

TEST(Ring, SeatsAreTheNextMembers) {
  Random random(1);
  const Ring ring = draw_ring(random, 20);
  for (Arc arc = 0; arc < 20; ++arc) {
    ASSERT_EQ(seat_set(ring, arc).size(), kSeats);
    for (std::size_t i = 0; i < kSeats; ++i) {
      EXPECT_EQ(ring.seats(arc)[i], ring.seats((arc + i) % 20)[0]);
    }
    EXPECT_EQ(ring.arcs_of(ring.seats(arc)[0]).size(), kSeats);
  }
  EXPECT_TRUE(ring.seats(20).empty());
  EXPECT_FALSE(ring.sits_on(ring.seats(0)[0], 0xffff));
}

TEST(Ring, IsWiderWithOverTenKMembers) {
  Random random(1);
  for (const auto& [members, width] : {std::pair{6U, 6U}, {7U, 7U}, {30U, 7U}, {31U, 9U}}) {
    const RingRecord record{.members = draw_ring(random, members).record().members};
    EXPECT_EQ(Ring::widest(record, {}).width(), width);
  }
}

TEST(Ring, LosingATenthOfALargeOneLeavesUnderNineArcsInAThousandWithNoQuorum) {
  constexpr std::size_t kMembers = 1500;
  constexpr std::size_t kLosses = 4000;
  Random random(1);
  const std::vector<RingMember> members = draw_ring(random, kMembers).record().members;
  const Ring ring = Ring::widest({.members = members}, {});
  std::vector<std::vector<Arc>> arcs;
  arcs.reserve(kMembers);
  for (const RingMember& member : members) arcs.push_back(ring.arcs_of(member.id));
  std::size_t stuck = 0;
  for (std::size_t loss = 0; loss < kLosses; ++loss) {
    std::ranges::shuffle(arcs, random);
    std::vector<std::size_t> live(kMembers, ring.width());
    for (const auto& its : std::span(arcs).first(kMembers / 10)) {
      for (const Arc arc : its) --live[arc];
    }
    stuck += std::ranges::count_if(live, [&](std::size_t seats) {
      return seats < std::max(read_quorum(ring.width(), 3), write_quorum(ring.width(), 3));
    });
  }
  RecordProperty("stuck", static_cast<int>(stuck));
  EXPECT_LT(stuck, kMembers * kLosses * 9 / 1000);
}

TEST(Ring, RemembersTheLastFewHoldersOfASeatAndStoresThem) {
  Random random(1);
  Ring ring = draw_ring(random, 30);
  SeatHistory all = ring.histories(0)[2];
  for (Height height = 1; height < 9; ++height) {
    // A successor that is removed by the same entry never holds it.
    const NodeId holder = ring.seats(0)[2];
    const std::vector<NodeId> removed{holder, ring.without(holder, height).seats(0)[2]};
    ring = ring.without(removed, height);
    const SeatHistory history = ring.histories(0)[2];
    EXPECT_EQ(history[0].joined, height);
    all.insert(all.begin(), history[0]);
    if (height > 4) all.resize(4);
    EXPECT_EQ(history, all);
    const Ring stored(ring.record());
    EXPECT_EQ(stored.digest(), ring.digest());
    for (Arc arc = 0; arc < 30; ++arc) EXPECT_EQ(stored.histories(arc), ring.histories(arc));
  }
}

TEST(Ring, ARemovalChangesOneSeatOfItsOwnArcsAndNothingElse) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    Ring ring = draw_ring(random, 30, seed % 2 * 25);
    const Ring founded = ring;
    for (int step = 0; step < 12; ++step) {
      const NodeId gone = ring.record().members[random.below(30)].id;
      const Ring after = ring.without(gone, step + 1);
      if (!after.full()) break;
      for (Arc arc = 0; arc < 30; ++arc) {
        auto kept = seat_set(ring, arc);
        const bool sat = kept.erase(gone) == 1;
        EXPECT_EQ(generation(after, arc), sat ? step + 1 : generation(ring, arc));
        EXPECT_TRUE(std::ranges::includes(seat_set(after, arc), kept));
        EXPECT_EQ(seat_set(after, arc).size(), kSeats);
        EXPECT_FALSE(after.sits_on(gone, arc));
        expect_no_relatives(after, arc);
        for (const NodeId& id : after.seats(arc)) {
          EXPECT_EQ(after.founding_incarnation(id, arc).has_value(), founded.sits_on(id, arc));
        }
      }
      ring = after;
    }
    // A newcomer gets only the record.
    const Ring rebuilt(ring.record());
    EXPECT_EQ(rebuilt.digest(), ring.digest());
    for (Arc arc = 0; arc < 30; ++arc) {
      EXPECT_EQ(rebuilt.seats(arc), ring.seats(arc));
      EXPECT_EQ(rebuilt.states(arc), ring.states(arc));
    }
  }
}

TEST(Ring, TheGenerationRisesWithAReplacementButNotWithARestart) {
  Random random(5);
  const Ring ring = draw_ring(random, 20);
  RosterState state;
  for (const RingMember& member : ring.record().members) state.relays.push_back({.id = member.id});
  RosterEdit edit(Roster(state, {std::make_shared<Ring>(ring)}));
  const auto after = [&](const wire::Change& change) {
    edit.begin_entry({});
    edit.apply(change);
    // A newcomer gets only the record.
    return generation_of(Roster(edit.state), Ring(edit.rings[0]->record()), 0);
  };
  const NodeId seat = ring.seats(0)[1];
  EXPECT_EQ(after(wire::MarkDown{seat}), 0U);
  EXPECT_EQ(after(wire::MarkUp{seat, random.draw<Incarnation>()}), 0U);
  EXPECT_EQ(after(wire::ReplaceSeats{ring.period(), seat, {1}}), 0U);
  EXPECT_EQ(after(wire::ReplaceSeats{ring.period(), seat, {0}}), 4U);
}

TEST(Ring, IsAsWideAsItsFamiliesAllow) {
  Random random(6);
  for (const auto& [size, width] : {std::pair(20U, 7U), {7, 7}, {6, 6}, {5, 5}, {4, 5}}) {
    const Ring ring = Ring::widest({.members = draw_ring(random, size).record().members}, {});
    EXPECT_EQ(ring.width(), width);
    EXPECT_EQ(ring.full(), size >= 5);
  }
}

TEST(Ring, ADerivedRingIgnoresRemovalsAndMovesKeys) {
  Random random(2);
  const Ring ring = draw_ring(random, 50);
  const Ring derived = ring.derive(Period{12});
  EXPECT_EQ(derived.digest(), ring.without(ring.seats(0)[0], 1).derive(Period{12}).digest());
  EXPECT_TRUE(derived.hint_only());
  EXPECT_FALSE(derived.founding_incarnation(derived.seats(0)[0], 0));
  const Ring later = ring.derive(Period{13});
  int unmoved = 0;
  for (int i = 0; i < 200; ++i) {
    const auto key = random.draw<BlindedKey>();
    unmoved += derived.seats(derived.arc_of(key))[0] == later.seats(later.arc_of(key))[0] ? 1 : 0;
  }
  EXPECT_LT(unmoved, 20);
}

TEST(Roster, SparesAreTheNextLiveMembers) {
  Random random(3);
  const Ring ring = draw_ring(random, 20);
  const auto at = [&](Arc rank) { return ring.seats(rank)[0]; };
  RosterState state;
  for (const RingMember& member : ring.record().members) {
    state.relays.push_back({.id = member.id});
    if (member.id == at(8)) state.relays.back().down_since = WallTime();
  }
  EXPECT_EQ(Roster(state).spares(ring, 0),
            (std::vector{at(7), at(9), at(10), at(11), at(12), at(13), at(14)}));
}

TEST(Roster, PicksByWeightAmongThoseAllowed) {
  Random random(4);
  RosterState state;
  for (int i = 0; i < 300; ++i) state.relays.push_back(draw_relay(random));
  state.relays[0].weight = 3;
  state.relays[2].guard = false;
  state.relays[3].down_since = WallTime();
  const Roster roster(state);
  // So few pass that most picks fall back on the full search.
  const auto first_four = [&](const RelayInfo& relay) {
    return std::ranges::count(std::span(state.relays).first(4), relay.id, &RelayInfo::id) == 1;
  };
  std::map<NodeId, int> picks;
  for (int i = 0; i < 2000; ++i) ++picks[roster.pick(random, Purpose::kGuard, first_four)->id];
  EXPECT_EQ(picks.size(), 2);
  EXPECT_NEAR(picks[state.relays[0].id], 1500, 80);
  EXPECT_EQ(roster.pick(random, Purpose::kMiddle, [](const auto&) { return false; }), nullptr);
}

}  // namespace
}  // namespace lh
