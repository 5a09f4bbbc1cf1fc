#include "wire/feed.h"

#include <gtest/gtest.h>

#include "feed/enrolment.h"
#include "feed/follower.h"
#include "feed/roster_search.h"
#include "feed/server.h"
#include "support/loopback.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"
#include "system/system_loop.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Feed : public testing::Test {
 protected:
  Feed() {
    network_.keys = {authority_.key};
    network_.file.authorities = {{authority_.peer.id, authority_.peer.addresses}};
    network_.chain = Chain(network_.file);
  }

  struct Source {
    Source(SystemLoop& loop, ListeningNode& node, const NetworkFile& file)
        : view(loop, file), server(loop, node.links, view) {}
    RosterView view;
    FeedServer server;
  };

  void grow(Source& source, std::size_t relays = 1) {
    std::vector<wire::Change> changes;
    while (changes.size() < relays) changes.emplace_back(draw_relay(random_));
    network_.extend(loop_.wall(), changes);
    source.view.adopt(network_.chain.update_from(source.view->height()));
  }
  void follow() {
    view_.emplace(loop_, network_.file);
    follower_.emplace(loop_, links_, *view_, random_,
                      Follower::Options{.sources = [this] { return guards_; }});
  }
  void search_after(Duration seclusion, const std::vector<Peer>& outsiders = {}) {
    view_.emplace(loop_, network_.file);
    search_.emplace(
        loop_, links_, *view_, random_,
        RosterSearch::Options{.guards = [this] { return guards_; },
                              .outsiders = [=](std::size_t /*most*/) { return outsiders; },
                              .seclusion = seclusion});
    search_->begin_after_seclusion();
  }
  bool catches_up() {
    return run_until(loop_, [&] { return view_->chain().head() == network_.chain.head(); });
  }

  SystemLoop loop_;
  Random random_{1};
  ListeningNode authority_{loop_};
  ListeningNode guard_{loop_};
  ListeningNode other_{loop_};
  TestNetwork network_{random_, 1, test_parameters(5)};
  Links links_{loop_, {}};
  std::vector<Peer> guards_;
  std::optional<RosterView> view_;
  std::optional<Follower> follower_;
  std::optional<RosterSearch> search_;
};

TEST_F(Feed, BootstrapsFromAnAuthorityAndThenLeavesItForAGuard) {
  Source authority(loop_, authority_, network_.file);
  Source guard(loop_, guard_, network_.file);
  grow(authority, 3000);
  follow();
  ASSERT_TRUE(catches_up());
  guards_ = {guard_.peer};
  follower_->refresh();
  grow(guard);
  EXPECT_TRUE(catches_up());
  grow(guard);
  EXPECT_TRUE(catches_up());
  EXPECT_TRUE(run_until(loop_, [&] { return authority.server.followers() == 0; }));
}

TEST_F(Feed, AGuardThatIsTooOldShowsItsUsersThatTheyAreToo) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  wire::Entry later = network_.chain.draft(loop_.wall(), {});
  ++later.header.version;
  guard.view.adopt(network_.chain.seal(later, network_.certify(later.header)));
  guards_ = {guard_.peer};
  follow();
  view_->adopt(network_.chain.update_from(0));
  ASSERT_TRUE(run_until(loop_, [&] { return follower_->answered(); }));
  EXPECT_TRUE(follower_->trouble().value_or("").starts_with("upgrade"));
}

TEST_F(Feed, AnAuthorityShowsAForkToANodeThatIsFarBehind) {
  const TempFolder folder;
  Source authority(loop_, authority_, network_.file);
  authority.view.keep_archive(folder.path());
  TestNetwork stray = network_;
  stray.extend(loop_.wall() - 1s);
  for (int i = 0; i < 400; ++i) grow(authority);
  bool written = false;
  run_on_disk(
      loop_, [] {}, [&](const auto& /*failure*/) { written = true; });
  ASSERT_TRUE(run_until(loop_, [&] { return written; }));
  follow();
  view_->adopt(stray.chain.update_from(0));
  ASSERT_TRUE(run_until(loop_, [&] { return follower_->answered(); }));
  EXPECT_TRUE(view_->forked());
}

TEST_F(Feed, ShowsAForkToANodeWhoseBranchHasPassedTheHeightOfAHandover) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  TestNetwork stray = network_;
  const auto keys = TestNetwork::draw_keys(random_, 1);
  guard.view.adopt(
      network_.extend(loop_.wall(), {wire::SetAuthorities{TestNetwork::cards_of(keys)}}));
  network_.keys = keys;
  for (int i = 0; i < 3; ++i) stray.extend(loop_.wall());
  for (int i = 0; i < 6; ++i) grow(guard);
  guards_ = {guard_.peer};
  follow();
  view_->adopt(stray.chain.update_from(0));
  EXPECT_TRUE(run_until(loop_, [&] { return view_->forked(); }));
}

TEST_F(Feed, MovesOnFromAGuardThatHoldsBack) {
  const Source stuck(loop_, guard_, network_.file);
  Source good(loop_, other_, network_.file);
  guards_ = {guard_.peer, other_.peer};
  grow(good);
  follow();
  ASSERT_TRUE(run_until(loop_, [&] { return follower_->answered(); }));
  EXPECT_EQ((*view_)->height(), 0);
  run_for(loop_, 200ms);
  follower_->refresh();
  EXPECT_TRUE(catches_up());
}

TEST_F(Feed, FallsBackOnAnAuthorityWhenGuardsForgeOrRefuse) {
  Source authority(loop_, authority_, network_.file);
  grow(authority);
  TestNetwork forged(random_, 1, test_parameters(5));
  Source forger(loop_, guard_, forged.file);
  for (int i = 0; i < 3; ++i) forger.view.adopt(forged.extend(loop_.wall()));
  guards_ = {guard_.peer, other_.peer};
  const Time began = loop_.now();
  search_after(1s);
  EXPECT_TRUE(catches_up());
  EXPECT_GT(loop_.now() - began, 1s);
}

TEST_F(Feed, AfterItsSeclusionAnOriginAsksPinnableRelaysBeforeAnAuthority) {
  std::string calls;
  const auto refuse = [&](ListeningNode& node, char name) {
    node.links.serve(Topic::kRoster, [&calls, name](auto /*channel*/) { calls += name; });
  };
  refuse(guard_, 'g');
  refuse(other_, 'r');
  refuse(authority_, 'a');
  guards_ = {guard_.peer};
  search_after(3s, {other_.peer});
  ASSERT_TRUE(run_until(
      loop_, [&] { return calls.ends_with('a'); }, 60s));
  EXPECT_EQ(calls, "ggrgrgrga");
}

// Old entries that come at their own pace confirm the time too.
TEST_F(Feed, AnOutsiderThatReplaysThePastCannotKeepASearchToItself) {
  Source replaying(loop_, guard_, network_.file);
  const auto replay = [&] {
    network_.extend(loop_.wall() - 48h);
    replaying.view.adopt(network_.chain.update_from(replaying.view->height()));
  };
  replay();
  Source fresh(loop_, other_, network_.file);
  search_after(0s, {guard_.peer, other_.peer});
  search_->skip_seclusion(1min);
  bool misled = false;
  search_->on_found = [&](RosterSearch::Source /*source*/) {
    if (!std::exchange(misled, true)) grow(fresh);
  };
  search_->on_answer = [&] {
    if (!misled) replay();
  };
  ASSERT_TRUE(run_until(loop_, [&] { return misled; }));
  EXPECT_TRUE(run_until(
      loop_, [&] { return (*view_)->height() == fresh.view->height(); }, 30s));
}

TEST_F(Feed, ASearchPassesAnOldRosterAndStopsAtTheFirstThatConfirmsTheTime) {
  Source behind(loop_, guard_, network_.file);
  behind.view.adopt(network_.extend(loop_.wall() - 48h));
  Source fresh(loop_, other_, network_.file);
  ListeningNode third(loop_);
  search_after(0s, {guard_.peer, other_.peer, third.peer});
  search_->skip_seclusion(1min);
  search_->on_answer = [&] { grow(fresh); };
  int found = 0;
  search_->on_found = [&](RosterSearch::Source /*source*/) { ++found; };
  ASSERT_TRUE(run_until(loop_, [&] { return found > 0; }));
  EXPECT_GT((*view_)->height(), behind.view->height());
  EXPECT_TRUE(run_until(loop_, [&] { return links_.link_count() == 0; }));
  run_for(loop_, 1s);
  EXPECT_EQ(third.links.traffic().sent, 0U);
}

TEST_F(Feed, AFollowerWithNoGuardLeftIsNotServed) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  guards_ = {guard_.peer};
  view_.emplace(loop_, network_.file);
  follower_.emplace(loop_, links_, *view_, random_,
                    Follower::Options{.sources = [this] { return guards_; }, .only_guards = true});
  ASSERT_TRUE(run_until(loop_, [&] { return follower_->served(); }));
  guards_.clear();
  grow(guard);
  EXPECT_TRUE(run_until(loop_, [&] { return !follower_->served(); }));
}

TEST_F(Feed, FailingGuardsSendNobodyToTheAuthorities) {
  std::size_t calls = 0;
  authority_.links.serve(Topic::kRoster, [&](std::unique_ptr<Channel> /*channel*/) { ++calls; });
  std::optional<Source> guard(std::in_place, loop_, guard_, network_.file);
  grow(*guard);
  guards_ = {guard_.peer};
  follow();
  ASSERT_TRUE(catches_up());
  guard.reset();
  std::size_t refusals = 0;
  guard_.links.serve(Topic::kRoster, [&](std::unique_ptr<Channel> /*channel*/) { ++refusals; });
  ASSERT_TRUE(run_until(loop_, [&] { return refusals >= 5; }));
  EXPECT_EQ(calls, 0U);
}

TEST_F(Feed, AnAskOutOfTurnEndsTheConversation) {
  Source guard(loop_, guard_, network_.file);
  Conversation talk(links_.open(guard_.peer, Topic::kRoster), 1 << 20);
  bool closed = false;
  talk.on_closed = [&] { closed = true; };
  for (int i = 0; i < 2; ++i) talk.send(wire::encode(wire::AskForUpdate{.wait = true}));
  EXPECT_TRUE(run_until(loop_, [&] { return closed; }));
}

TEST_F(Feed, AStandingOrderBringsEachChangeButNotEachTick) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  RosterView view(loop_, network_.file);
  Conversation talk(links_.open(guard_.peer, Topic::kRoster), wire::kUpdatePartSize + 16);
  talk.on_message = [&](ByteSpan part) {
    EXPECT_EQ(view.adopt(wire::decode<wire::UpdatePart>(part).value().bytes), Adoption::kAdopted);
  };
  wire::AskForUpdate order{.wait = true};
  order.rest.emplace(1);
  talk.send(wire::encode(order));
  for (Height height = 1; height < 10; height += 2) {
    ASSERT_TRUE(run_until(loop_, [&] { return view->height() == height; }));
    grow(guard, 0);
    run_for(loop_, 50ms);
    EXPECT_EQ(view->height(), height);
    grow(guard);
  }
}

TEST_F(Feed, OnlyTheLossOfManyRelaysEndsARestEarlyAndOnlyOnceAMinute) {
  std::vector<wire::Change> joined;
  while (joined.size() < 500) joined.emplace_back(draw_relay(random_));
  RosterView served(loop_, network_.file);
  served.adopt(network_.extend(loop_.wall(), joined));
  ManualScheduler clock;
  const FeedServer server(clock, guard_.links, served);
  Conversation talk(links_.open(guard_.peer, Topic::kRoster), wire::kUpdatePartSize + 16);
  int answers = 0;
  talk.on_message = [&](ByteSpan part) {
    answers += wire::decode<wire::UpdatePart>(part).value().last ? 1 : 0;
  };
  wire::AskForUpdate order{.wait = true};
  order.rest.emplace(45'000);
  talk.send(wire::encode(order));
  ASSERT_TRUE(run_until(loop_, [&] { return answers == 1; }));
  auto lose = [&, next = joined.size()](std::size_t count) mutable {
    std::vector<wire::Change> marks;
    while (marks.size() < count)
      marks.emplace_back(wire::MarkDown{std::get<RelayInfo>(joined[--next]).id});
    served.adopt(network_.extend(loop_.wall(), marks));
    run_for(loop_, 20ms);
    clock.advance(6s);
    run_for(loop_, 100ms);
  };
  std::vector<wire::Change> strangers;
  while (strangers.size() < 40) {
    RelayInfo stranger{.id = random_.draw<NodeId>(), .addresses = {loopback(9)}};
    stranger.down_since = loop_.wall();
    strangers.emplace_back(stranger);
  }
  served.adopt(network_.extend(loop_.wall(), strangers));
  lose(4);
  EXPECT_EQ(answers, 1);
  lose(1);
  EXPECT_TRUE(run_until(loop_, [&] { return answers == 2; }));
  lose(10);
  EXPECT_EQ(answers, 2);
  // Nor does a loss whose repairs need the packets.
  clock.advance(49s);
  ASSERT_TRUE(run_until(loop_, [&] { return answers == 3; }));
  lose(50);
  EXPECT_EQ(answers, 3);
}

// Otherwise the follower would give its guard up before the tick came, and so on for ever.
TEST_F(Feed, TheFirstTickAfterAStandingOrderDoesNotWait) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  Conversation talk(links_.open(guard_.peer, Topic::kRoster), wire::kUpdatePartSize + 16);
  int answers = 0;
  talk.on_message = [&](ByteSpan /*part*/) { ++answers; };
  talk.send(wire::encode(wire::AskForUpdate{}));
  ASSERT_TRUE(run_until(loop_, [&] { return answers == 1; }));
  wire::AskForUpdate order{.height = 1, .head = network_.chain.head(), .wait = true};
  order.rest.emplace(1);
  talk.send(wire::encode(order));
  grow(guard, 0);
  EXPECT_TRUE(run_until(loop_, [&] { return answers == 2; }));
}

// Steps have no headers from which to make the proof.
TEST_F(Feed, AStandingOrderOnAnotherBranchEndsInTheProofOfAFork) {
  Source guard(loop_, guard_, network_.file);
  grow(guard, 30);
  const Period period = guard.view->calendar().period_at(loop_.wall());
  guard.view.adopt(network_.extend(loop_.wall(), {wire::BeginDraw{{period}}, wire::EndDraw{}}));
  guards_ = {guard_.peer};
  follow();
  ASSERT_TRUE(catches_up());
  grow(guard);
  ASSERT_TRUE(catches_up());
  TestNetwork stray = network_;
  ASSERT_EQ(view_->adopt(stray.extend(loop_.wall() - 1ms)), Adoption::kAdopted);
  for (int i = 0; i < 3; ++i) grow(guard);
  EXPECT_TRUE(run_until(loop_, [&] { return view_->forked(); }));
}

// Each gets its own entries, however many of them wait, and while the chain grows.
TEST_F(Feed, ABacklogIsNeverAnsweredWithASnapshot) {
  Source guard(loop_, guard_, network_.file);
  grow(guard, 3000);
  std::vector<Chain> behind;
  for (int i = 0; i < 20; ++i) {
    grow(guard);
    behind.push_back(network_.chain);
  }
  grow(guard, 300);
  Transfers transfers(loop_, guard.view.chain());
  std::vector<Transfers::Shared> begun;
  begun.reserve(behind.size());
  for (const Chain& chain : behind) begun.push_back(transfers.begin(chain.rank()));
  const Digest head = network_.chain.head();
  for (std::size_t i = 0; i < behind.size(); ++i) {
    Bytes update;
    for (std::uint16_t index = 0; const auto part = transfers.part(*begun[i], index); ++index) {
      append(update, part->bytes);
      if (index == 0) grow(guard);
    }
    EXPECT_LT(update.size(), 50'000);
    EXPECT_EQ(behind[i].adopt(update), Adoption::kAdopted);
    EXPECT_EQ(behind[i].head(), head);
  }
}

TEST_F(Feed, ASnapshotResumesWhereItsChannelBroke) {
  Source source(loop_, other_, network_.file);
  grow(source, 3000);
  // This guard passes the source's parts on, and hangs up after every fifth.
  std::optional<Conversation> near;
  std::optional<Conversation> far;
  std::size_t parts = 0;
  int breaks = 0;
  guard_.links.serve(Topic::kRoster, [&](std::unique_ptr<Channel> channel) {
    near.emplace(std::move(channel), 1024);
    far.emplace(guard_.links.open(other_.peer, Topic::kRoster), 1 << 20);
    near->on_message = [&](ByteSpan ask) { far->send(ask); };
    far->on_message = [&](ByteSpan part) {
      near->send(part);
      if (++parts % 5 != 0 || (*view_)->height() > 0) return;
      far.reset();
      near->on_drained = [&] {
        near.reset();
        ++breaks;
        grow(source);
      };
    };
  });
  guards_ = {guard_.peer};
  follow();
  ASSERT_TRUE(run_until(
      loop_, [&] { return (*view_)->height() > 0; }, 60s));
  EXPECT_GE(breaks, 4);
  EXPECT_LE(parts, network_.chain.update_from(0).size() / wire::kUpdatePartSize + 2);
}

TEST_F(Feed, AnAuthorityCannotHoldARelayWithATrickle) {
  view_.emplace(loop_, network_.file);
  view_->adopt(network_.extend(loop_.wall()));
  std::optional<Conversation> talk;
  std::uint16_t parts = 0;
  bool left = false;
  Timer drip(loop_);
  const Task send = [&] {
    talk->send(wire::encode(wire::UpdatePart{parts++, Bytes(wire::kUpdatePartSize), false}));
    drip.start(1s, send);
  };
  authority_.links.serve(Topic::kRoster, [&](std::unique_ptr<Channel> channel) {
    left = talk.has_value();
    if (left) return;
    talk.emplace(std::move(channel), 1024);
    drip.start(0s, send);
  });
  follower_.emplace(loop_, links_, *view_, random_, Follower::Options{});
  EXPECT_TRUE(run_until(
      loop_, [&] { return left; }, 40s));
}

TEST_F(Feed, OneConnectionCannotTakeEveryPlace) {
  Source guard(loop_, guard_, network_.file);
  grow(guard);
  Links hog(loop_, {});
  std::list<Conversation> talks;
  std::size_t refused = 0;
  while (talks.size() < 1 << 15) {
    Conversation& talk = talks.emplace_back(hog.open(guard_.peer, Topic::kRoster), 64);
    talk.on_closed = [&] { ++refused; };
    talk.send(wire::encode(wire::AskForUpdate{.height = 99, .wait = true}));
  }
  ASSERT_TRUE(run_until(loop_, [&] { return refused + guard.server.followers() == talks.size(); }));
  guards_ = {guard_.peer};
  follow();
  EXPECT_TRUE(catches_up());
  EXPECT_LT(guard.server.followers(), 10U);
}

TEST(Enrolment, AFamilyCannotBeJoinedWithoutItsName) {
  const NodeKey key(Secret::generate());
  const Digest network{{1}};
  const wire::Enrol member = enrol(key, network, {key.public_key()}, " Our Relays ");
  EXPECT_EQ(member.description.family, family_named("our relays"));
  EXPECT_TRUE(verify(member, network));
  EXPECT_FALSE(verify(member, Digest{{2}}));

  // The stranger signs its own description properly, and borrows the proof or gives none.
  const NodeKey other(Secret::generate());
  wire::Enrol stranger = enrol(other, network, {other.public_key()}, "our relays");
  stranger.family = member.family;
  EXPECT_FALSE(verify(stranger, network));
  stranger.family.reset();
  EXPECT_FALSE(verify(stranger, network));
}

}  // namespace
}  // namespace lh
