#pragma once

#include <deque>

#include "roster/network_file.h"
#include "roster/roster.h"
#include "wire/chain.h"

namespace lh {

Digest digest_of(const wire::Header& header);
Signature sign_ballot(const NodeKey& key, const Digest& network, const wire::Ballot& ballot);
[[nodiscard]] bool verify_ballot(const NodeId& id, const Digest& network,
                                 const wire::Ballot& ballot, const Signature& signature);
// Whether a quorum of `authorities` signed `ballot`.
[[nodiscard]] bool verify_votes(const std::vector<AuthorityCard>& authorities,
                                const Digest& network, const wire::Ballot& ballot,
                                const std::vector<wire::Endorsement>& votes);

enum class Adoption { kAdopted, kNothingNew, kInvalid };

// The newest roster that has been verified, its proof, and recent entries for peers that are
// behind (at most about 500 KiB of them). Its height never goes back.
class Chain {
 public:
  explicit Chain(const NetworkFile& network);

  const Digest& network() const { return network_; }
  const RosterPtr& roster() const { return roster_; }
  // The digest of the newest header; at height 0, the network's id.
  const Digest& head() const { return head_digest_; }
  // What `head` was at that height, unless that has been forgotten.
  std::optional<Digest> head_at(Height height) const;

  // Whether it holds a proof that its epoch has two certified branches.
  bool forked() const { return fork_.has_value(); }

  // Takes an encoded wire::Update from anyone. A failure changes nothing.
  Adoption adopt(ByteSpan bytes);
  // Empty if a peer at that height needs nothing. A peer whose `head` is given, and is not in this
  // chain, gets a snapshot.
  Bytes update_from(Height height, const std::optional<Digest>& head = std::nullopt) const;
  // Whether that update would be entries, and not a snapshot.
  bool remembers(Height height, const std::optional<Digest>& head) const;

  // For authorities: the entry that would come next, and the update that it makes once signed.
  wire::Entry draft(WallTime time, const std::vector<wire::Change>& changes) const;
  Bytes seal(const wire::Entry& entry, const wire::Certificate& certificate) const;

 private:
  bool verify_head(const wire::SignedHead& head) const;
  RosterPtr follow(const wire::Header& head, std::span<const wire::Entry> entries) const;
  void remember(std::span<const wire::Entry> entries);

  Digest network_;
  RosterPtr roster_;
  wire::Header head_;
  Digest head_digest_;
  wire::Certificate certificate_;
  std::vector<wire::Handover> handovers_;
  // While the head is in format 1: the snapshot that it names, which cannot be made again.
  Bytes old_snapshot_;
  std::optional<wire::Fork> fork_;
  std::deque<wire::Entry> history_;
  std::size_t history_bytes_ = 0;
};

}  // namespace lh
