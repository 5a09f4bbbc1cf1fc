#include "authority/recovery.h"

#include "base/error.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr auto kPrecommit = static_cast<std::size_t>(wire::Phase::kPrecommit);

void require(bool condition, const char* why) {
  if (!condition) throw Error(why);
}

// Time goes back only where it must: nobody could vote after an entry from the future.
std::optional<WallTime> earliest_after(const Chain& parent, WallTime wall) {
  const WallTime after = parent.roster()->time() + 1ms;
  return after <= wall + kLongestLead ? std::optional(after) : std::nullopt;
}

}  // namespace

Chain parent_of(const Recovery& recovery, const NetworkFile& network) {
  Chain parent(network);
  require(parent.adopt(recovery.parent) != Adoption::kInvalid,
          "that roster is for another network");
  require(!parent.outdated(), "that roster is from a later release; upgrade Lanternhouse");
  return parent;
}

RecoveryProgress progress_of(const Recovery& recovery, const NetworkFile& network) {
  const Chain parent = parent_of(recovery, network);
  return {recovery.epoch, parent.roster()->height(), parent.head(), recovery.votes.size(),
          quorum_of(parent.roster()->authorities().size())};
}

Recovery RecoverySigner::draft(Bytes parent) {
  Recovery recovery{parent.empty() ? view_.update_from(0) : std::move(parent)};
  const Chain chain = parent_of(recovery, view_.chain().network_file());
  check_parent(recovery, chain);
  recovery.epoch = epoch_of(std::max(view_->height(), record_ ? record_->height : 0)) + 1;
  recovery.time = std::max(earliest_after(chain, wall_).value_or(wall_), wall_);
  return recovery;
}

void RecoverySigner::check_parent(const Recovery& recovery, const Chain& parent) {
  // One that is newer brings this authority up to it, or shows it a fork.
  view_.adopt(recovery.parent);
  const Chain& own = view_.chain();
  require(epoch_of(own.rank()) == epoch_of(parent.rank()),
          "the roster has been recovered since that entry");
  require(own.head() == parent.head() || (own.forked() && own.trusts(parent.signed_head())),
          "this authority has an entry that the draft would lose; draft again, here");
}

void RecoverySigner::check_vote(const Recovery& recovery, const Chain& parent,
                                const wire::Ballot& ballot) const {
  // An epoch that is skipped is harmless, but one near the last would leave no way on.
  constexpr Epoch kMostSkipped = 100;
  const Epoch epoch = epoch_of(view_->height());
  require(recovery.epoch > epoch && recovery.epoch <= epoch + kMostSkipped,
          "the draft's epoch does not follow the roster's");
  require(recovery.time >= earliest_after(parent, wall_),
          "the draft would turn time back; set the wrong clock right, and draft again");
  require(recovery.time <= wall_ + kLongestLead,
          "the draft's time is ahead of this machine's clock; set the wrong clock right");
  if (!record_ || record_->height < ballot.height) return;
  const auto& earlier = record_->votes[kPrecommit];
  require(earlier && earlier->ballot.entry == ballot.entry,
          "this authority has signed another draft; finish that one, or draft again, here");
}

void RecoverySigner::sign(Recovery& recovery, const Store& store) {
  const Chain parent = parent_of(recovery, view_.chain().network_file());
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
  check_parent(recovery, parent);
  check_vote(recovery, parent, ballot);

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
}

}  // namespace lh
