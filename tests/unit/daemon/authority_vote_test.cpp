// Real authorities on loopback. This is not with the authority's own tests, which replace Ed25519.
#include <gtest/gtest.h>

#include <list>
#include <nlohmann/json.hpp>

#include "authority/authority.h"
#include "feed/follower.h"
#include "support/loopback.h"
#include "support/temp_folder.h"
#include "system/system_loop.h"

namespace lh {
namespace {

struct Founder {
  explicit Founder(SystemLoop& loop)
      : held(std::in_place, loop, any_loopback_port(), nullptr),
        card{init_authority(state.path()), {held->endpoint()}} {}

  void start(SystemLoop& loop, const NetworkFile& network) {
    held.reset();
    daemon.emplace(loop, Authority::Options{network, state.path(), card.addresses});
  }

  TempFolder state;
  // Keeps its port until it starts.
  std::optional<Listener> held;
  AuthorityCard card;
  std::optional<Authority> daemon;
};

TEST(AuthorityVote, ReplacesAnAuthorityAndTheOldFileStillWorks) {
  SystemLoop loop;
  std::list<Founder> all;
  std::vector<AuthorityCard> cards;
  while (cards.size() < 4) cards.push_back(all.emplace_back(loop).card);
  const auto network = NetworkFile::create(cards, test_parameters(5));
  const Founder& joining = all.emplace_back(loop);
  // The first is gone for good, and never starts.
  const wire::Motion swap = wire::ReplaceAuthority{all.front().card.id, joining.card};
  all.pop_front();
  for (Founder& founder : all) founder.start(loop, network);
  const auto named = [&](const Roster& roster) {
    return find_by_id(roster.authorities(), joining.card.id) != nullptr;
  };

  auto voter = all.begin();
  (voter++)->daemon->support(swap);
  (voter++)->daemon->support(swap);
  ASSERT_TRUE(run_until(loop, [&] { return joining.daemon->roster().height() > 0; }));
  run_for(loop, 1s);
  EXPECT_FALSE(named(voter->daemon->roster()));
  voter->daemon->support(swap);
  ASSERT_TRUE(run_until(loop, [&] { return named(joining.daemon->roster()); }));

  // With another founder gone, nothing can be signed without the newcomer.
  all.pop_front();
  for (Founder& founder : all)
    founder.daemon->support(wire::SetAdmission{RelayAdmission::kApprovedOnly});
  Links links(loop, {});
  RosterView view(loop, network);
  Random random;
  const Follower follower(loop, links, view, random, {});
  EXPECT_TRUE(
      run_until(loop, [&] { return view->state().admission == RelayAdmission::kApprovedOnly; }));
  EXPECT_TRUE(named(*view.current()));
}

}  // namespace
}  // namespace lh
