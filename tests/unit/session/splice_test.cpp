#include "session/splice.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using enum Splice::End;
using Outcome = Splice::Outcome;

char name_of(const Receiving& state) {
  using namespace receiving;
  const std::array is{state.is<Open>(), state.is<Ending>(),   state.is<Ended>(),
                      state.is<Done>(), state.is<Draining>(), state.is<Cut>()};
  return std::string_view("OeEDdC").at(std::ranges::find(is, true) - is.begin());
}

char name_of(const Sending& state) {
  using namespace sending;
  const std::array is{state.is<Open>(), state.is<Holding>(), state.is<Ended>(),
                      state.is<Finished>(), state.is<Broken>()};
  return std::string_view("OHEFB").at(std::ranges::find(is, true) - is.begin());
}

using Table = std::map<char, std::string>;

// For each state that can be reached, the state after each event.
template <class Machine>
Table table_of(const std::vector<std::function<void(Machine&)>>& events) {
  Table table;
  for (std::vector<Machine> left(1); !left.empty();) {
    const Machine state = left.back();
    left.pop_back();
    if (table.contains(name_of(state))) continue;
    for (const auto& event : events) {
      event(left.emplace_back(state));
      table[name_of(state)] += name_of(left.back());
    }
  }
  return table;
}

TEST(StreamStates, Receiving) {
  EXPECT_EQ(table_of<Receiving>({&Receiving::take_end, &Receiving::take_reset, &Receiving::drain,
                                 &Receiving::pass_end}),
            (Table{{'O', "edOO"},
                   {'e', "edEe"},
                   {'E', "ECED"},
                   {'D', "DDDD"},
                   {'d', "ddCd"},
                   {'C', "CCCC"}}));
}

TEST(StreamStates, Sending) {
  EXPECT_EQ(
      table_of<Sending>({[](Sending& state) { state.hold_end({}); }, &Sending::end,
                         &Sending::finish, &Sending::take_reset, &Sending::stop_waiting}),
      (Table{{'O', "HEOBO"}, {'H', "HEHBH"}, {'E', "EEFBE"}, {'F', "FFFBF"}, {'B', "BBBBB"}}));
}

// A program and its kernel, as counts. What it is given includes the end.
struct Program final : StreamSide {
  void shut_down_writing() override { ++given, shut = true; }
  void finish() override { finished = true; }
  Delivery delivery() const override {
    if (arrived == given) return Delivery::kDone;
    return crashed ? Delivery::kLost : Delivery::kPending;
  }
  ReadState reading() override {
    if (remote) return unseen_reading(delivery());
    if (read == given) return ReadState::kRead;
    return crashed ? ReadState::kLost : ReadState::kPending;
  }
  std::uint64_t question() const override { return asked; }
  bool wants_receipt() const override { return asks_at_end; }
  void take_receipt(const Confirmed& news) override { told = news; }

  std::uint64_t written = 0, taken = 0, asked = 0;
  std::uint64_t given = 0, arrived = 0, read = 0;
  bool remote = false, asks_at_end = false;
  bool ended = false, crashed = false, shut = false, finished = false;
  Confirmed told;
};

TEST(Splice, PassesAHeldEndSoonAfterReadingThatWasExpected) {
  ManualScheduler clock;
  Program visitor;
  Program server;
  Splice splice(clock, [&] { std::ignore = splice.settle(); });
  splice.attach(kNear, visitor);
  splice.attach(kFar, server);
  visitor.asks_at_end = true;
  server.given = server.arrived = 1;
  splice.moved(kNear, 1);
  splice.take_end(kNear);
  splice.drain(kNear);
  ASSERT_EQ(splice.settle(), Outcome::kOpen);
  clock.advance(600ms);

  splice.expect_reading();
  clock.advance(4ms);
  EXPECT_FALSE(server.shut);
  server.read = 1;
  clock.advance(4ms);
  EXPECT_TRUE(server.shut);
}

// Two programs that act at random, and the least that an owner of their splice can do.
class Model {
 public:
  explicit Model(std::uint64_t seed)
      : random_(seed),
        splice_(
            clock_, [] {}, seed % 2 == 0 ? Splice::KeepsEnd(kNear) : std::nullopt) {
    for (const auto end : {kNear, kFar}) {
      programs_.at(end).remote = random_.below(3) == 0;
      programs_.at(end).asks_at_end = random_.below(2) == 0;
      splice_.attach(end, programs_.at(end));
    }
  }

  Outcome play() {
    Outcome outcome = Outcome::kOpen;
    for (int step = 0; step < 5000 && outcome == Outcome::kOpen; ++step) {
      act(random_.below(2) == 0 ? kNear : kFar);
      outcome = splice_.settle();
      for (const auto end : {kNear, kFar}) {
        check(programs_.at(end), programs_.at(Splice::other(end)), outcome);
      }
    }
    return outcome;
  }

 private:
  void act(Splice::End end) {
    Program& self = programs_.at(end);
    const auto deed = random_.below(40);
    if (deed < 12) return move(end);
    if (deed < 14) return clock_.advance(1s);
    if (self.crashed) return splice_.notice_reset(end);
    if (deed < 20) {
      self.written += self.ended ? 0 : 1;
    } else if (deed < 28) {
      self.arrived = self.given;
    } else if (deed < 35) {
      self.read = self.arrived;
    } else if (deed < 37) {
      self.asked = self.written;
    } else {
      (deed < 39 ? self.ended : self.crashed) = true;
    }
  }

  void move(Splice::End from) {
    Program& source = programs_.at(from);
    Program& sink = programs_.at(Splice::other(from));
    if (source.taken < source.written) {
      ++source.taken;
      if (sink.crashed) return splice_.take_reset(Splice::other(from));
      ++sink.given;
      splice_.moved(from, 1);
    } else if (source.ended) {
      splice_.take_end(from);
      splice_.drain(from);
    } else if (source.crashed) {
      splice_.take_cut(from);
    }
  }

  static void check(const Program& writer, const Program& reader, Outcome outcome) {
    const std::uint64_t all = writer.written + 1;
    EXPECT_TRUE(!reader.shut || (writer.ended && reader.given == all)) << "a false end";
    EXPECT_LE(writer.told.read, reader.remote ? 0 : reader.read) << "a false receipt";
    EXPECT_LE(writer.told.unseen, reader.arrived);
    EXPECT_TRUE(!writer.told.lost || reader.crashed) << "a false loss";
    EXPECT_TRUE(!writer.finished || (writer.shut && reader.shut)) << "a reset is disarmed early";
    if (outcome == Outcome::kOpen) return;
    EXPECT_TRUE(outcome == Outcome::kClean || writer.crashed || reader.crashed) << "a false reset";
    if (outcome == Outcome::kReset && reader.crashed) return;
    EXPECT_GE(reader.arrived, outcome == Outcome::kClean ? all : all - 1) << "bytes are overtaken";
    const std::uint64_t asked = reader.shut && writer.asks_at_end ? all : writer.asked;
    EXPECT_FALSE(writer.told.is_pending(asked)) << "a question is left open";
  }

  Random random_;
  ManualScheduler clock_;
  std::array<Program, 2> programs_;
  Splice splice_;
};

TEST(Splice, EveryHistoryEndsAndNothingFalseIsSaidOnTheWay) {
  std::map<Outcome, int> outcomes;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    ++outcomes[Model(seed).play()];
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
  EXPECT_EQ(outcomes[Outcome::kOpen], 0);
  EXPECT_GT(outcomes[Outcome::kClean], 2000);
  EXPECT_GT(outcomes[Outcome::kReset], 2000);
}

}  // namespace
}  // namespace lh
