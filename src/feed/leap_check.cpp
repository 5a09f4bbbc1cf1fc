#include "feed/leap_check.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

struct StoredLeft {
  static constexpr std::string_view kFormat = "left-roster 1";
  // Empty once it has been checked.
  Bytes update;
  LH_FIELDS(update)
};

}  // namespace

LeapCheck::LeapCheck(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
                     const Path& state)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      random_(random),
      file_(scheduler, state / "left-roster") {
  try {
    const auto stored = wire::restore<StoredLeft>(file_.path());
    if (!stored) return;
    Chain left(view.chain().network_file());
    if (left.adopt(stored->update) == Adoption::kAdopted) follow(std::move(left));
  } catch (const Error& error) {
    log::warning("ignoring a roster that was yet to be checked: {}", error.what());
  }
}

void LeapCheck::begin(const Chain& left) {
  if (left_) return;
  file_.save(wire::stored_form(StoredLeft{left.update_from(0)}));
  follow(left);
}

void LeapCheck::follow(Chain left) {
  const Height rank = left.rank();
  left_.emplace(scheduler_, view_.chain().network_file(), Path(),
                std::make_shared<Chain>(std::move(left)));
  const auto authorities = [this] {
    std::vector<Peer> peers;
    for (const AuthorityCard& card : view_->authorities()) peers.push_back(peer_of(card));
    std::ranges::shuffle(peers, random_);
    return peers;
  };
  follower_.emplace(scheduler_, links_, *left_, random_,
                    Follower::Options{.sources = authorities, .only_guards = true});
  follower_->on_answer = [this, rank] {
    if (left_->chain().rank() > rank) end();
  };
}

void LeapCheck::end() {
  view_.adopt(left_->update_from(0));
  // So a proof is on the disk before the roster that made it is erased.
  view_.store_soon();
  file_.save(wire::stored_form(StoredLeft{}));
  follower_.reset();
  left_.reset();
}

}  // namespace lh
