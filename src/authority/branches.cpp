#include "authority/branches.h"

namespace lh {
namespace {

constexpr Duration kLookEvery = 500ms;
// For a snapshot of the largest roster.
constexpr Duration kPatience = 20s;
constexpr std::size_t kMostBranches = 16;

}  // namespace

Branches::Branches(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
                   const CheckInDesk& desk)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      random_(random),
      desk_(desk),
      timer_(scheduler),
      subscription_(view.subscribe([this] {
        if (view_.forked() != timer_.running()) tick();
      })) {
  tick();
}

void Branches::tick() {
  follower_.reset();
  if (fetched_) keep(fetched_->chain());
  fetched_.reset();
  if (!view_.forked()) {
    chains_.clear();
    return timer_.stop();
  }
  std::vector<Peer> sources;
  Digest wanted;
  for (auto& [head, relays] : desk_.heads()) {
    if (relays.size() <= sources.size() || tried_.contains(head) || knows(head)) continue;
    wanted = head;
    sources = std::move(relays);
  }
  timer_.start(sources.empty() ? kLookEvery : kPatience, [this] { tick(); });
  if (sources.empty()) return tried_.clear();
  tried_.insert(wanted);
  std::ranges::shuffle(sources, random_);
  fetched_.emplace(scheduler_, view_.chain().network_file());
  follower_.emplace(
      scheduler_, links_, *fetched_, random_,
      Follower::Options{.sources = [sources] { return sources; }, .only_guards = true});
  follower_->on_answer = [this] { timer_.start(kLookEvery, [this] { tick(); }); };
}

void Branches::keep(const Chain& chain) {
  if (knows(chain.head())) return;
  std::erase_if(chains_, [&](const Chain& known) { return chain.contains(known.head()); });
  chains_.push_back(chain);
  if (chains_.size() <= kMostBranches) return;
  chains_.erase(std::ranges::min_element(chains_, {}, std::bind_front(&Branches::following, this)));
}

bool Branches::knows(const Digest& head) const {
  return view_.chain().contains(head) ||
         std::ranges::any_of(chains_, [&](const Chain& chain) { return chain.contains(head); });
}

// Keys are free, so only relays that the branch lists count.
std::pair<std::size_t, Height> Branches::following(const Chain& chain) const {
  std::size_t count = 0;
  for (const auto& [head, relays] : desk_.heads()) {
    if (!chain.contains(head)) continue;
    for (const Peer& relay : relays) count += chain.roster()->find(relay.id) != nullptr ? 1 : 0;
  }
  return {count, chain.roster()->height()};
}

Chain Branches::most_followed(const std::optional<Chain>& from) const {
  const Chain& own = view_.chain();
  const Chain* best = from ? &*from : &own;
  const auto consider = [&](const Chain& chain) {
    const bool fits = epoch_of(chain.rank()) == epoch_of(own.rank()) &&
                      own.trusts(chain.signed_head()) && (!from || chain.contains(from->head()));
    if (fits && following(chain) > following(*best)) best = &chain;
  };
  consider(own);
  std::ranges::for_each(chains_, consider);
  return *best;
}

std::size_t Branches::most_following(const std::function<bool(const Chain&)>& wanted) const {
  const auto followers = [&](const Chain& chain) {
    return wanted(chain) ? following(chain).first : 0;
  };
  std::size_t most = followers(view_.chain());
  for (const Chain& chain : chains_) most = std::max(most, followers(chain));
  return most;
}

std::size_t Branches::far_past(const Chain& from) const {
  const Height height = from.roster()->height();
  return most_following([&](const Chain& chain) {
    return chain.roster()->height() > height && !chain.contains(from.head()) &&
           !chain.contradicts(height, from.head());
  });
}

std::size_t Branches::without_handover() const {
  const Chain& own = view_.chain();
  return most_following([&](const Chain& chain) {
    return chain.roster()->height() > 0 && epoch_of(chain.rank()) == epoch_of(own.rank()) &&
           !own.trusts(chain.signed_head());
  });
}

std::size_t Branches::unread() const {
  std::size_t count = 0;
  for (const auto& [head, relays] : desk_.heads()) count += knows(head) ? 0 : relays.size();
  return count;
}

}  // namespace lh
