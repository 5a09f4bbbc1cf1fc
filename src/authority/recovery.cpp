#include "authority/recovery.h"

#include "base/error.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr auto kPrecommit = static_cast<std::size_t>(wire::Phase::kPrecommit);

void require(bool condition, const char* why) {
  if (!condition) throw Error(why);
}

}  // namespace

Recovery RecoverySigner::draft() const {
  const Height highest = std::max(view_->height(), record_ ? record_->height : 0);
  // Time goes back only where it must: nobody could vote after an entry from the future.
  const WallTime after = view_->time() + 1ms;
  return {.parent = view_.update_from(0),
          .epoch = epoch_of(highest) + 1,
          .time = after <= wall_ + kLongestLead ? std::max(after, wall_) : wall_};
}

void RecoverySigner::check(const Recovery& recovery, const Chain& parent,
                           const wire::Ballot& ballot) {
  const Chain& own = view_.chain();
  // A parent that is newer brings this authority up to it, or shows it a fork.
  view_.adopt(recovery.parent);
  require(epoch_of(view_->height()) < recovery.epoch,
          "the roster has been recovered since this was drafted");
  require(own.head() == parent.head() ||
              (own.forked() && epoch_of(parent.rank()) == epoch_of(own.rank()) &&
               own.trusts(parent.signed_head())),
          "this authority has an entry that the draft would lose; draft again, here");
  // An epoch that is skipped is harmless, but one near the last would leave no way on.
  constexpr Epoch kMostSkipped = 100;
  require(recovery.epoch <= epoch_of(view_->height()) + kMostSkipped,
          "the draft skips too many epochs");
  require(recovery.time <= wall_ + kLongestLead,
          "the draft's time is ahead of this machine's clock; set the wrong clock right");
  if (!record_ || record_->height < ballot.height) return;
  const auto& earlier = record_->votes[kPrecommit];
  require(earlier && earlier->ballot.entry == ballot.entry,
          "this authority has signed another draft; finish that one, or draft again, here");
}

RecoveryProgress RecoverySigner::sign(Recovery& recovery, const Store& store) {
  Chain parent(view_.chain().network_file());
  require(parent.adopt(recovery.parent) != Adoption::kInvalid,
          "that recovery entry is for another network");
  const auto& authorities = parent.roster()->authorities();
  const AuthorityCard* card = find_by_id(authorities, key_.public_key());
  require(card != nullptr, "the draft's roster does not name this authority");

  const wire::Header header = parent.draft_recovery(recovery.epoch, recovery.time);
  const wire::Ballot ballot{header.height, 0, wire::Phase::kPrecommit, digest_of(header)};
  std::map<std::size_t, Signature> votes;
  for (const auto& [index, signature] : recovery.votes) {
    require(index < authorities.size() &&
                verify_ballot(authorities[index].id, parent.network(), ballot, signature),
            "the draft was changed after it was signed");
    votes[index] = signature;
  }
  check(recovery, parent, ballot);

  const wire::Vote vote{ballot, sign_ballot(key_, parent.network(), ballot)};
  VoteRecord record{.height = header.height};
  record.votes[kPrecommit] = vote;
  require(store(record), "this authority cannot store its vote; see its log");
  votes[card - authorities.data()] = vote.signature;

  const std::size_t needed = quorum_of(authorities.size());
  recovery.votes.clear();
  for (const auto& [index, signature] : votes) {
    if (recovery.votes.size() == needed) break;
    recovery.votes.push_back({static_cast<std::uint8_t>(index), signature});
  }
  if (recovery.votes.size() == needed)
    view_.adopt(parent.seal_recovery(header, {0, recovery.votes}));
  return {parent.roster()->height(), parent.head(), recovery.votes.size(), needed};
}

}  // namespace lh
