// An origin with a real guard of each colour, which serves the roster and builds no circuits.
#include "circuit/origin.h"

#include <gtest/gtest.h>

#include "feed/server.h"
#include "support/loopback.h"
#include "support/temp_folder.h"
#include "support/test_network.h"
#include "system/system_loop.h"
#include "wire/codec.h"

namespace lh {
namespace {

class OriginTest : public testing::Test {
 protected:
  struct Source : ListeningNode {
    Source(SystemLoop& loop, const NetworkFile& file)
        : ListeningNode(loop), view(loop, file), server(loop, links, view) {}
    RosterView view;
    FeedServer server;
  };

  OriginTest() {
    std::vector<wire::Change> changes{guard(amber_, Colour::kAmber), guard(blue_, Colour::kBlue)};
    while (changes.size() < 14) {
      RelayInfo relay = draw_relay(random_);
      relay.guard = false;
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    announce(changes);
    host_.emplace(loop_, Origin::Options{.kind = Origin::Kind::kHost,
                                         .network = network_.file,
                                         .state = state_,
                                         .chain = std::make_shared<Chain>(network_.chain)});
  }
  RelayInfo guard(const Source& source, Colour colour) {
    RelayInfo relay = draw_relay(random_);
    relay.id = source.peer.id;
    relay.addresses = source.peer.addresses;
    relay.handshake_key = DhKey::generate().public_key();
    relay.colour = colour;
    return relay;
  }
  void announce(const std::vector<wire::Change>& changes) {
    const Bytes update = network_.found(loop_.wall(), changes);
    for (Source* source : {&amber_, &blue_}) source->view.adopt(update);
  }
  // Without the authority, which is not there.
  bool follows_amber() {
    return run_until(loop_, [&] { return amber_.server.followers() == 1; });
  }
  bool follows_both() {
    return follows_amber() && run_until(loop_, [&] { return blue_.server.followers() == 1; });
  }
  void expect_news_from_either(Origin& origin) {
    ASSERT_TRUE(follows_both());
    for (const auto& [quick, slow] : {std::pair(&blue_, &amber_), std::pair(&amber_, &blue_)}) {
      const Bytes update = network_.extend(loop_.wall(), {draw_relay(random_)});
      quick->view.adopt(update);
      ASSERT_TRUE(
          run_until(loop_, [&] { return origin.roster()->height() == quick->view->height(); }));
      slow->view.adopt(update);
    }
  }

  SystemLoop loop_;
  Random random_{1};
  const TempFolder folder_;
  const Path state_ = (make_private_folder(folder_ / "host"), folder_ / "host");
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  Source amber_{loop_, network_.file};
  Source blue_{loop_, network_.file};
  std::optional<Origin> host_;
};

TEST_F(OriginTest, NeitherGuardCanHoldBackAHostsRoster) { expect_news_from_either(*host_); }

TEST_F(OriginTest, NeitherGuardCanHoldBackAClientsRoster) {
  host_.reset();
  ASSERT_TRUE(
      run_until(loop_, [&] { return amber_.server.followers() + blue_.server.followers() == 0; }));
  Origin client(loop_, {.network = network_.file,
                        .state = state_,
                        .chain = std::make_shared<Chain>(network_.chain)});
  expect_news_from_either(client);
}

TEST_F(OriginTest, OneWithAnothersPinsDrawsNoneAndCanBeKeptUpToDate) {
  ASSERT_TRUE(follows_both());
  const Bytes first = wire::encode(host_->pins());
  Origin second(loop_,
                {.kind = Origin::Kind::kHost, .network = network_.file, .pins = host_->pins()});
  std::optional<Pins> told;
  host_->on_pins_changed = [&] { told = host_->pins(); };

  // A host with too few guards pins any new one.
  const Source newcomer(loop_, network_.file);
  announce({guard(newcomer, Colour::kAmber)});
  ASSERT_TRUE(
      run_until(loop_, [&] { return told && second.roster()->find(newcomer.peer.id) != nullptr; }));
  run_for(loop_, 100ms);
  EXPECT_EQ(wire::encode(second.pins()), first);
  second.set_pins(*told);
  EXPECT_TRUE(second.pins().guards_of(Colour::kAmber).contains(newcomer.peer.id));
}

TEST_F(OriginTest, NewsForALookupComesThroughItsOwnGuardAndStaysBehindIt) {
  host_.reset();
  // With so many relays, a client rests for at least 10 s after each guard's first answer.
  std::vector<wire::Change> more;
  while (more.size() < 80) {
    RelayInfo relay = draw_relay(random_);
    relay.guard = false;
    more.emplace_back(relay);
  }
  announce(more);
  run_for(loop_, 200ms);
  Origin client(loop_, {.network = network_.file, .state = state_});
  client.roster().adopt(network_.chain.update_from(0));
  ASSERT_TRUE(follows_both());
  run_for(loop_, 200ms);
  const Height before = client.roster()->height();
  blue_.view.adopt(network_.extend(loop_.wall(), {draw_relay(random_)}));
  client.refresh_roster(Colour::kBlue);
  ASSERT_TRUE(
      run_until(loop_, [&] { return client.lookup_roster(Colour::kBlue)->height() > before; }));
  EXPECT_EQ(client.roster()->height(), before);
  EXPECT_EQ(client.lookup_roster(Colour::kAmber)->height(), before);
}

TEST_F(OriginTest, WithNoNetworkItLeavesTheDiallingToItsGuardProbes) {
  // Both guards move to an address that hangs up on every caller.
  int calls = 0;
  const Listener dead_end(loop_, any_loopback_port(), [&](auto /*socket*/) { ++calls; });
  Chain& chain = network_.chain;
  std::vector<wire::Change> moves;
  for (const Source* source : {&amber_, &blue_}) {
    RelayInfo moved = *chain.roster()->find(source->peer.id);
    moved.addresses = {dead_end.endpoint()};
    moves.emplace_back(moved);
  }
  network_.extend(loop_.wall(), moves);
  host_.emplace(loop_, Origin::Options{.kind = Origin::Kind::kHost,
                                       .network = network_.file,
                                       .chain = std::make_shared<Chain>(chain)});
  for (int i = 0; i < 200; ++i) host_->stem(Colour::kAmber);
  run_for(loop_, 1s);
  EXPECT_GT(calls, 0);

  calls = 0;
  const std::uint64_t started = host_->stems_started();
  run_for(loop_, 2s);
  EXPECT_EQ(host_->stems_started(), started);
  EXPECT_LT(calls, 40);
}

TEST_F(OriginTest, ACrashCannotGiveAPinBackItsRoleOrLiftABar) {
  ASSERT_TRUE(follows_both());
  RelayInfo demoted = *network_.chain.roster()->find(amber_.peer.id);
  demoted.guard = false;
  for (const wire::Change& news :
       {wire::Change(demoted), wire::Change(Ruling{.id = blue_.peer.id, .barred = true})}) {
    announce({news});
    const auto is_on_disk = [&] {
      Chain stored(network_.file);
      if (exists(state_ / "roster")) stored.adopt(read_stored_roster(state_ / "roster"));
      return stored.head() == network_.chain.head();
    };
    EXPECT_TRUE(run_until(loop_, is_on_disk));
  }
}

TEST_F(OriginTest, OutlivesAStateFolderThatCanBeNeitherWrittenNorRead) {
  ASSERT_TRUE(follows_amber());
  rename(state_, folder_ / "moved");
  replace_file(state_, {});
  // A new guard is pinned as a standby.
  RelayInfo standby = draw_relay(random_);
  standby.addresses = blue_.peer.addresses;
  announce({standby});
  EXPECT_TRUE(run_until(loop_, [&] { return host_->roster()->height() == 2; }));
  run_for(loop_, 50ms);
}

}  // namespace
}  // namespace lh
