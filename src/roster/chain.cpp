#include "roster/chain.h"

#include "roster/edit.h"
#include "roster/format1.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Entries that outweigh a snapshot are not worth keeping.
std::size_t most_history(const Roster& roster) {
  constexpr std::size_t kSnapshotBytesForRelay = 200;
  return std::clamp<std::size_t>(roster.relays().size() * kSnapshotBytesForRelay, 32 << 10,
                                 512 << 10);
}

std::size_t weight_of(const wire::Entry& entry) { return sizeof(entry) + entry.changes.size(); }

Digest digest_of_changes(ByteSpan changes) { return hash("roster changes", {changes}); }

Bytes signed_part(const Digest& network, const wire::Ballot& ballot) {
  Bytes bytes = copy_of(network.bytes);
  append(bytes, wire::encode(ballot));
  return bytes;
}

bool certified(const std::vector<AuthorityCard>& authorities, const Digest& network,
               const wire::Header& header, const wire::Certificate& certificate) {
  const wire::Ballot ballot{header.height, certificate.round, wire::Phase::kPrecommit,
                            digest_of(header)};
  return (header.version == kRosterVersion || header.version == format1::kVersion) &&
         verify_votes(authorities, network, ballot, certificate.votes);
}

std::optional<wire::Snapshot> decode_snapshot(const wire::Header& head, ByteSpan bytes) {
  if (head.version == format1::kVersion) return format1::open_snapshot(bytes, head.result);
  auto snapshot = wire::decode<wire::Snapshot>(bytes);
  if (!snapshot) return std::nullopt;
  std::vector<Digest> digests;
  for (const RingRecord& record : snapshot->rings) digests.push_back(digest_of(record));
  if (digest_of(snapshot->state, digests) != head.result) return std::nullopt;
  return snapshot;
}

RosterPtr open_snapshot(const wire::Header& head, ByteSpan bytes) {
  auto snapshot = decode_snapshot(head, bytes);
  if (!snapshot) return nullptr;
  std::vector<RingPtr> rings;
  for (RingRecord& record : snapshot->rings) {
    rings.push_back(std::make_shared<Ring>(std::move(record), snapshot->state.parameters.seats()));
  }
  return std::make_shared<Roster>(std::move(snapshot->state), std::move(rings));
}

}  // namespace

Digest digest_of(const wire::Header& header) {
  return hash("roster header", {wire::encode(header)});
}

Signature sign_ballot(const NodeKey& key, const Digest& network, const wire::Ballot& ballot) {
  return key.sign("roster ballot", signed_part(network, ballot));
}

bool verify_ballot(const NodeId& id, const Digest& network, const wire::Ballot& ballot,
                   const Signature& signature) {
  return verify(id, "roster ballot", signed_part(network, ballot), signature);
}

bool verify_votes(const std::vector<AuthorityCard>& authorities, const Digest& network,
                  const wire::Ballot& ballot, const std::vector<wire::Endorsement>& votes) {
  if (votes.size() != quorum_of(authorities.size())) return false;
  std::size_t least = 0;
  for (const auto& [authority, signature] : votes) {
    if (authority < least || authority >= authorities.size()) return false;
    if (!verify_ballot(authorities[authority].id, network, ballot, signature)) return false;
    least = authority + 1U;
  }
  return true;
}

Chain::Chain(const NetworkFile& network)
    : network_(network.id()),
      roster_(
          std::make_shared<Roster>(RosterState{.parameters = network.parameters,
                                               .authorities = network.authorities,
                                               .admission = first_admission(network.parameters)})),
      head_digest_(network_) {}

Adoption Chain::adopt(ByteSpan bytes) {
  if (bytes.empty()) return Adoption::kNothingNew;
  // The head comes first, so that old news costs nothing to dismiss.
  wire::Header head;
  if (bytes.size() > kLongestUpdate || !wire::Reader(bytes).get(head)) return Adoption::kInvalid;
  const Height before = roster_->height();
  if (head.height <= before) return Adoption::kNothingNew;
  auto update = wire::decode<wire::Update>(bytes);
  if (!update || !verify_head(update->head)) return Adoption::kInvalid;

  if (const auto* entries = std::get_if<std::vector<wire::Entry>>(&update->body)) {
    const auto is_new = [&](const wire::Entry& entry) { return entry.header.height > before; };
    const std::span news(std::ranges::find_if(*entries, is_new), entries->end());
    RosterPtr result = follow(head, news);
    if (!result) return Adoption::kInvalid;
    roster_ = std::move(result);
    old_snapshot_ = Bytes();
    remember(news);
  } else {
    RosterPtr result = open_snapshot(head, std::get<Bytes>(update->body));
    if (!result) return Adoption::kInvalid;
    roster_ = std::move(result);
    old_snapshot_ = head.version == kRosterVersion ? Bytes() : std::get<Bytes>(update->body);
    history_.clear();
    history_bytes_ = 0;
  }
  for (wire::Handover& handover : update->head.handovers) {
    if (handover.header.height > before) handovers_.push_back(std::move(handover));
  }
  head_ = head;
  head_digest_ = digest_of(head);
  certificate_ = std::move(update->head.certificate);
  return Adoption::kAdopted;
}

// Trust starts from the authorities in force here, so keys that were retired before this height
// can prove nothing.
bool Chain::verify_head(const wire::SignedHead& head) const {
  const std::vector<AuthorityCard>* in_force = &roster_->authorities();
  const std::vector<AuthorityCard>* signers = in_force;
  Height reached = roster_->height();
  for (const wire::Handover& handover : head.handovers) {
    const Height height = handover.header.height;
    if (height <= roster_->height()) continue;
    if (height <= reached || height > head.header.height ||
        digest_of(handover.authorities) != handover.header.authorities ||
        handover.authorities == *in_force ||
        !certified(*in_force, network_, handover.header, handover.certificate)) {
      return false;
    }
    reached = height;
    in_force = &handover.authorities;
    if (height < head.header.height) signers = in_force;
  }
  return digest_of(*in_force) == head.header.authorities &&
         certified(*signers, network_, head.header, head.certificate);
}

RosterPtr Chain::follow(const wire::Header& head, std::span<const wire::Entry> entries) const {
  Digest parent = head_digest_;
  for (const auto& [header, changes] : entries) {
    if (header.version != kRosterVersion || header.parent != parent ||
        header.changes != digest_of_changes(changes))
      return nullptr;
    parent = digest_of(header);
  }
  if (parent != digest_of(head)) return nullptr;
  RosterEdit edit(*roster_);
  for (const wire::Entry& entry : entries) {
    const auto changes = wire::decode<std::vector<wire::Change>>(entry.changes);
    if (!changes) return nullptr;
    edit.begin_entry(entry.header.time);
    for (const wire::Change& change : *changes) edit.apply(change);
  }
  if (edit.digest() != head.result) return nullptr;
  return std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings));
}

void Chain::remember(std::span<const wire::Entry> entries) {
  for (const wire::Entry& entry : entries) {
    history_.push_back(entry);
    history_bytes_ += weight_of(entry);
  }
  while (history_bytes_ > most_history(*roster_)) {
    history_bytes_ -= weight_of(history_.front());
    history_.pop_front();
  }
}

std::optional<Digest> Chain::head_at(Height height) const {
  if (height == head_.height) return head_digest_;
  if (height > head_.height || head_.height - height > history_.size()) return std::nullopt;
  return history_[history_.size() - (head_.height - height)].header.parent;
}

bool Chain::remembers(Height height, const std::optional<Digest>& head) const {
  const auto known = head_at(height);
  return height > 0 && height < head_.height && known && (!head || known == head);
}

Bytes Chain::update_from(Height height, const std::optional<Digest>& head) const {
  if (height >= head_.height) return {};
  wire::Update update{{head_, certificate_}};
  const bool entries = remembers(height, head);
  for (const wire::Handover& handover : handovers_) {
    if (!entries || handover.header.height > height) update.head.handovers.push_back(handover);
  }
  if (entries) {
    const auto count = static_cast<std::ptrdiff_t>(head_.height - height);
    update.body = std::vector(history_.end() - count, history_.end());
  } else if (head_.version != kRosterVersion) {
    update.body = old_snapshot_;
  } else {
    wire::Snapshot snapshot{roster_->state()};
    for (const RingPtr& ring : roster_->rings()) snapshot.rings.push_back(ring->record());
    update.body = wire::encode(snapshot);
  }
  return wire::encode(update);
}

wire::Entry Chain::draft(WallTime time, const std::vector<wire::Change>& changes) const {
  RosterEdit edit(*roster_);
  edit.begin_entry(time);
  for (const wire::Change& change : changes) edit.apply(change);
  Bytes encoded = wire::encode(changes);
  const wire::Header header{.height = edit.state.height,
                            .time = time,
                            .parent = head_digest_,
                            .changes = digest_of_changes(encoded),
                            .result = edit.digest(),
                            .authorities = digest_of(edit.state.authorities)};
  return {header, std::move(encoded)};
}

Bytes Chain::seal(const wire::Entry& entry, const wire::Certificate& certificate) const {
  wire::Update update{{entry.header, certificate}, std::vector{entry}};
  if (entry.header.authorities != digest_of(roster_->authorities())) {
    const auto changes = wire::decode<std::vector<wire::Change>>(entry.changes);
    for (const wire::Change& change : changes.value_or(std::vector<wire::Change>{})) {
      if (const auto* set = std::get_if<wire::SetAuthorities>(&change)) {
        update.head.handovers = {{entry.header, certificate, set->authorities}};
      }
    }
  }
  return wire::encode(update);
}

}  // namespace lh
