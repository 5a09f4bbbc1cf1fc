#include "guard/lookup_roster.h"

namespace lh {
namespace {

constexpr Duration kBetweenAsks = 1s;

}  // namespace

LookupRoster::LookupRoster(Scheduler& scheduler, Links& links, Random& random, RosterView& common,
                           std::function<std::vector<Peer>()> guard, std::shared_ptr<Chain> chain)
    : scheduler_(scheduler),
      links_(links),
      random_(random),
      common_(common),
      guard_(std::move(guard)),
      chain_(std::move(chain)),
      stop_(scheduler) {}

RosterView& LookupRoster::view() {
  const bool ahead = copy_ && !common_.forked() && (*copy_)->height() > common_->height();
  return ahead ? *copy_ : common_;
}

void LookupRoster::refresh() {
  if (follower_) return follower_->review();
  if (scheduler_.now() < next_ask_) return;
  stop_.start(kLongestLookup, [this] { stop(); });
  if (&view() == &common_) copy_ = std::make_unique<RosterView>(common_, chain_);
  follower_ = std::make_unique<Follower>(scheduler_, links_, *copy_, random_,
                                         Follower::Options{.sources = guard_, .only_guards = true});
  follower_->on_answer = [this] {
    next_ask_ = scheduler_.now() + kBetweenAsks;
    stop_.start(0s, [this] { stop(); });
    // The proof of a fork must be kept, and must stop fetches behind either guard.
    if (copy_->forked()) common_.adopt(copy_->update_from(common_.chain().rank()));
  };
}

void LookupRoster::stop() {
  follower_.reset();
  if (&view() == &common_) return copy_.reset();
  stop_.start(kLongestLookup, [this] { stop(); });
}

}  // namespace lh
