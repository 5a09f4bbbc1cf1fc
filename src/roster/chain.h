#pragma once

#include <deque>

#include "roster/ballots.h"
#include "roster/network_file.h"
#include "roster/roster.h"
#include "wire/chain.h"

namespace lh {

// kTooNew: the authorities have signed a head that this release cannot read.
enum class Adoption { kAdopted, kNothingNew, kForked, kTooNew, kInvalid };

// The newest roster that has been verified, its proof, and recent entries for peers that are
// behind (at most about 500 KiB of them). Its height never goes back. Once it has seen two
// certified branches in its epoch, it passes the proof on and adopts only a later epoch.
class Chain {
 public:
  enum class Form : std::uint8_t { kWithHeaders, kShortest };

  explicit Chain(const NetworkFile& network);

  const Digest& network() const { return network_; }
  const NetworkFile& network_file() const { return file_; }
  const RosterPtr& roster() const { return roster_; }
  // The digest of the newest header; at height 0, the network's id.
  const Digest& head() const { return head_digest_; }
  const wire::SignedHead& signed_head() const { return head_; }
  // What `head` was at that height, unless that has been forgotten.
  std::optional<Digest> head_at(Height height) const;
  // Whether it remembers another head at that height. Such a peer may have missed a handover below
  // it, and so needs the update from 0.
  bool contradicts(Height height, const Digest& head) const {
    return head_at(height).value_or(head) != head;
  }
  // Whether that is the head, or one of the ancestors that it remembers.
  bool contains(const Digest& head) const;
  bool forked() const { return fork_.has_value(); }
  // Whether it has seen a head that was too new, and has not got past that height since.
  bool outdated() const { return too_new_.has_value(); }
  // An update with only that head, which tells a peer of this release the same. Otherwise empty.
  Bytes proof_of_outdating() const;
  // The height to tell a peer.
  Height rank() const { return fork_ ? fork_rank() : roster_->height(); }
  // The proof of a fork is the last news of its epoch, so it ranks as the epoch's last height, and
  // spreads as entries do.
  Height fork_rank() const;

  // Takes an encoded wire::Update from anyone. A failure changes nothing.
  Adoption adopt(ByteSpan bytes);
  // Whether a peer of that rank, with that head, lacks something or is on another branch.
  bool has_news_for(Height rank, const Digest& head) const;
  // Whether all that such a peer lacks is the time.
  bool only_time_since(Height rank, const Digest& head) const;
  // For a peer of that rank. One that is not behind gets only the head, to hold against its own
  // chain. Empty at height 0. Without headers it cannot show a fork, so the shortest form is for a
  // peer whose head is known to be in this chain.
  Bytes update_from(Height rank, Form form = Form::kWithHeaders) const;
  // That update without its body.
  wire::Update frame_for(Height rank) const;
  // Makes it whole again, as entries or steps, though the chain has grown since. Empty if those
  // have been forgotten.
  Bytes fill(wire::Update frame, Height rank, Form form = Form::kShortest) const;
  // The height of the update that starts so, if its head is signed and is news.
  std::optional<Height> leads_to(ByteSpan start) const;
  // The head and its ancestors above that height, which take nobody anywhere but can show a fork.
  wire::Update headers_above(Height height) const;
  // Whether that update would be entries, and not a snapshot.
  bool remembers(Height height) const;
  // Above a height that it remembers, and up to one that it has reached.
  std::vector<wire::Entry> entries_between(Height from, Height to) const;

  // For authorities: the entry that would come next, and the update that it makes once signed.
  wire::Entry draft(WallTime time, const std::vector<wire::Change>& changes) const;
  Bytes seal(const wire::Entry& entry, const wire::Certificate& certificate) const;
  // The same for a recovery entry on this head.
  wire::Header draft_recovery(Epoch epoch, WallTime time) const;
  Bytes seal_recovery(const wire::Header& header, const wire::Certificate& certificate) const;
  // Whether the authorities in force here signed it, or those to whom they handed over.
  bool trusts(const wire::SignedHead& head) const;

 private:
  Adoption note_too_new(wire::SignedHead head);
  Adoption extend(wire::Update& update);
  std::optional<wire::Fork> fork_against(const wire::Update& update) const;
  std::vector<wire::Header> ancestors_above(Height height) const;
  bool proves(const wire::Fork& fork) const;
  bool signed_astray(const wire::SignedHead& head) const;
  Height last_handover() const;
  void drop_known_handovers(wire::SignedHead& head) const;
  RosterPtr follow(const wire::Header& head, std::span<const wire::Entry> entries) const;
  // If they lead to its head, it leaves their entries in the update.
  RosterPtr follow_steps(wire::Update& update) const;
  std::optional<std::vector<wire::Step>> steps_between(Height from, Height to) const;
  void remember(std::span<const wire::Entry> entries);

  NetworkFile file_;
  Digest network_;
  RosterPtr roster_;
  // With every handover.
  wire::SignedHead head_;
  Digest head_digest_;
  // While the head is in an earlier format: the snapshot that it names, which cannot be made again.
  Bytes old_snapshot_;
  std::optional<wire::Fork> fork_;
  std::optional<wire::SignedHead> too_new_;
  // Up to the head. Only the last `whole_entries_` still have their changes.
  std::deque<wire::Entry> history_;
  std::size_t whole_entries_ = 0;
  std::size_t history_bytes_ = 0;
};

}  // namespace lh
