#include "roster/chain.h"

#include <utility>

#include "roster/digests.h"
#include "roster/edit.h"
#include "roster/short_changes.h"
#include "roster/snapshot.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Headers are kept, stored and sent with a snapshot for this many entries: 37 KB.
constexpr std::size_t kHeadersKept = 256;

// Entries that outweigh a snapshot are not worth keeping.
std::size_t most_history(const Roster& roster) {
  constexpr std::size_t kSnapshotBytesForRelay = 200;
  return std::clamp<std::size_t>(roster.relays().size() * kSnapshotBytesForRelay, 32 << 10,
                                 512 << 10);
}

std::size_t weight_of(const wire::Entry& entry) { return sizeof(entry) + entry.changes.size(); }

// A header's `changes`. It covers its parent's, so a signed head vouches for the steps before it,
// and none is applied until all are known to be signed.
Digest digest_of_changes(const Digest& parents, WallTime time, ByteSpan changes) {
  return hash("roster changes", {parents.bytes, wire::encode(time), changes});
}

wire::Header header_of(const RosterEdit& edit, const Digest& parent, const Digest& changes) {
  return {.height = edit.state.height,
          .time = edit.state.time,
          .parent = parent,
          .changes = changes,
          .result = edit.digest(),
          .authorities = digest_of(edit.state.authorities),
          .extensions = wire::greased<wire::UncheckedExtensions>()};
}

bool apply_entry(RosterEdit& edit, WallTime time, ByteSpan encoded) {
  const auto changes = wire::decode<std::vector<wire::Change>>(encoded);
  if (!changes) return false;
  edit.begin_entry(time);
  for (const wire::Change& change : *changes) edit.apply(change);
  return true;
}

RosterPtr roster_of(RosterEdit edit) {
  return std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings));
}

// Nothing unless a reader would work out the same header.
std::optional<wire::Step> step_to(const wire::Entry& entry, WallTime parents_time) {
  using Gap = decltype(wire::Step::after_parent);
  const auto gap = entry.header.time - parents_time;
  if (gap < 0s || gap > Gap::max() ||
      entry.header.extensions != wire::greased<wire::UncheckedExtensions>()) {
    return std::nullopt;
  }
  return wire::Step{Gap(gap), entry.changes};
}

// Those above that height.
std::span<const wire::Entry> entries_in(const wire::Update& update, Height height) {
  const auto* entries = std::get_if<std::vector<wire::Entry>>(&update.body);
  if (entries == nullptr) return {};
  const auto is_new = [&](const wire::Entry& entry) { return entry.header.height > height; };
  return {std::ranges::find_if(*entries, is_new), entries->end()};
}

// Those that the update has between that height and its head.
std::vector<wire::Header> headers_in(const wire::Update& update, Height height) {
  std::vector<wire::Header> headers = update.ancestors;
  for (const wire::Entry& entry : entries_in(update, height)) headers.push_back(entry.header);
  std::erase_if(headers, [&](const wire::Header& header) {
    return header.height <= height || header.height >= update.head.header.height;
  });
  return headers;
}

// The parent of the first, if each is the parent of the next, and the last that of `head`.
std::optional<Digest> root_of(std::span<const wire::Header> ancestors, const wire::Header& head) {
  const wire::Header* child = &head;
  for (auto header = ancestors.rbegin(); header != ancestors.rend(); child = &*header++) {
    if (header->height + 1 != child->height || digest_of(*header) != child->parent) {
      return std::nullopt;
    }
  }
  return child->parent;
}

// Whether it shows that its branch has left out `head`. Within an epoch, time never goes back.
bool strays(const wire::Header& header, const wire::Header& head) {
  return header.height > head.height &&
         (header.time < head.time ||
          (header.height == head.height + 1 && header.parent != digest_of(head)));
}

// Whether the higher branch has another entry than the lower's head at that head's height.
bool diverges(const wire::Fork& fork) {
  const wire::Header& lower = fork.lower.header;
  const wire::Header& higher = fork.higher.header;
  if (epoch_of(lower.height) != epoch_of(higher.height)) return false;
  if (lower.height == higher.height)
    return fork.between.empty() && digest_of(lower) != digest_of(higher);
  return root_of(fork.between, higher) &&
         strays(fork.between.empty() ? higher : fork.between.front(), lower);
}

}  // namespace

Chain::Chain(const NetworkFile& network)
    : file_(network),
      network_(network.id()),
      roster_(
          std::make_shared<Roster>(RosterState{.parameters = network.parameters,
                                               .authorities = network.authorities,
                                               .admission = first_admission(network.parameters)})),
      head_digest_(network_) {}

Height Chain::fork_rank() const { return first_height(epoch_of(roster_->height()) + 1) - 1; }

Adoption Chain::adopt(ByteSpan bytes) {
  if (bytes.empty()) return Adoption::kNothingNew;
  std::optional<wire::Fork> offered;
  wire::Header head;
  wire::Reader reader(bytes);
  if (bytes.size() > kLongestUpdate || !reader.get(offered) || !reader.get(head)) {
    return Adoption::kInvalid;
  }
  const Epoch epoch = epoch_of(roster_->height());
  const bool higher = head.height > rank();
  if (higher && !head.understood()) {
    wire::SignedHead later{head};
    return reader.get(later.certificate) && reader.get(later.handovers)
               ? note_too_new(std::move(later))
               : Adoption::kInvalid;
  }
  if (!higher) {
    if (fork_ || epoch_of(head.height) != epoch) return Adoption::kNothingNew;
    const auto ours = head_at(head.height);
    const bool differs =
        ours ? ours != digest_of(head) : !history_.empty() && strays(history_.front().header, head);
    if (!offered && !differs) return Adoption::kNothingNew;
  }
  auto update = wire::decode<wire::Update>(bytes);
  if (!update) return Adoption::kInvalid;

  // A node that has no roster yet takes one along with the proof, so that it can visit by hints.
  const Adoption result = higher ? extend(*update) : Adoption::kInvalid;
  if (!offered || !proves(*offered)) {
    offered = result == Adoption::kInvalid ? fork_against(*update) : std::nullopt;
    if (!offered || !proves(*offered)) return result;
  }
  // These were not checked, so they could be padding that makes the proof too long to pass on.
  drop_known_handovers(offered->lower);
  drop_known_handovers(offered->higher);
  fork_ = std::move(offered);
  return Adoption::kForked;
}

Adoption Chain::note_too_new(wire::SignedHead head) {
  if (!trusts(head)) return Adoption::kInvalid;
  drop_known_handovers(head);
  head.handovers.insert(head.handovers.begin(), head_.handovers.begin(), head_.handovers.end());
  too_new_ = std::move(head);
  return Adoption::kTooNew;
}

Bytes Chain::proof_of_outdating() const {
  return too_new_ ? wire::encode(wire::Update{*too_new_}) : Bytes();
}

Adoption Chain::extend(wire::Update& update) {
  if (!trusts(update.head)) return Adoption::kInvalid;
  const wire::Header& head = update.head.header;
  const Height before = roster_->height();
  const bool recovers = epoch_of(head.height) > epoch_of(before);
  drop_known_handovers(update.head);
  std::vector<wire::Handover>& handovers = update.head.handovers;
  const Bytes* snapshot = std::get_if<Bytes>(&update.body);
  const std::vector<wire::Header>& ancestors = update.ancestors;
  if (ancestors.size() > (snapshot != nullptr ? kHeadersKept : 0) || !root_of(ancestors, head)) {
    return Adoption::kInvalid;
  }
  // A snapshot is of another branch if its ancestors show so, or it has a handover that we missed.
  const auto ours_left_out = [&](const wire::Header& header) {
    return before > 0 ? strays(header, head_.header)
                      : header.height == 1 && header.parent != network_;
  };
  if (!recovers && (ours_left_out(head) || std::ranges::any_of(ancestors, ours_left_out) ||
                    (!handovers.empty() && handovers.front().header.height <= before))) {
    return Adoption::kInvalid;
  }
  RosterPtr result = snapshot != nullptr ? open_snapshot(head, *snapshot)
                     : std::holds_alternative<wire::Steps>(update.body)
                         ? follow_steps(update)
                         : follow(head, entries_in(update, before));
  if (!result || result->height() != head.height) return Adoption::kInvalid;

  roster_ = std::move(result);
  old_snapshot_ = snapshot != nullptr && head.version != kRosterVersion ? *snapshot : Bytes();
  fork_.reset();
  if (snapshot != nullptr) {
    history_.clear();
    whole_entries_ = history_bytes_ = 0;
    for (const wire::Header& header : ancestors) history_.push_back({header});
    history_.push_back({head});
  }
  remember(entries_in(update, before));
  std::ranges::move(handovers, std::back_inserter(head_.handovers));
  head_.header = head;
  head_.certificate = std::move(update.head.certificate);
  head_digest_ = digest_of(head);
  if (too_new_ && (too_new_->header.height <= head.height || !trusts(*too_new_))) too_new_.reset();
  return Adoption::kAdopted;
}

// What would be the proof, if the update is of another branch.
std::optional<wire::Fork> Chain::fork_against(const wire::Update& update) const {
  const Height ours = roster_->height();
  const Height theirs = update.head.header.height;
  if (ours == 0) return std::nullopt;
  if (theirs > ours) return wire::Fork{head_, update.head, headers_in(update, ours)};
  return wire::Fork{update.head, head_, ancestors_above(theirs)};
}

std::vector<wire::Header> Chain::ancestors_above(Height height) const {
  std::vector<wire::Header> headers;
  for (const auto& [header, changes] : history_) {
    if (header.height > height && header.height < roster_->height()) headers.push_back(header);
  }
  return headers;
}

bool Chain::proves(const wire::Fork& fork) const {
  const auto counts = [this](const auto& head) { return trusts(head) || signed_astray(head); };
  return roster_->height() > 0 &&
         epoch_of(fork.lower.header.height) == epoch_of(roster_->height()) && diverges(fork) &&
         counts(fork.lower) && counts(fork.higher);
}

// Whether earlier authorities certified it on a branch without our last handover, and more of the
// present ones were among them than may lie. Retired keys thus count for nothing.
bool Chain::signed_astray(const wire::SignedHead& head) const {
  const wire::Header& header = head.header;
  // An honest authority may have voted for this one, in a round that failed.
  if (header.height <= last_handover() && !contradicts(header.height - 1, header.parent))
    return false;
  const std::vector<AuthorityCard>* signers = &file_.authorities;
  for (const wire::Handover& handover : head_.handovers) {
    if (handover.header.authorities == header.authorities) signers = &handover.authorities;
  }
  if (digest_of(*signers) != header.authorities ||
      !certified(*signers, network_, header, head.certificate)) {
    return false;
  }
  const auto& present = roster_->authorities();
  const auto sits = [&](const wire::Endorsement& vote) {
    return find_by_id(present, (*signers)[vote.authority].id) != nullptr;
  };
  return std::cmp_greater(std::ranges::count_if(head.certificate.votes, sits),
                          faults_of(present.size()));
}

Height Chain::last_handover() const {
  return head_.handovers.empty() ? 0 : head_.handovers.back().header.height;
}

void Chain::drop_known_handovers(wire::SignedHead& head) const {
  const Height known = last_handover();
  std::erase_if(head.handovers, [&](const wire::Handover& handover) {
    return handover.header.height <= known || head.header.height <= known;
  });
}

// Keys that were retired here count for nothing.
bool Chain::trusts(const wire::SignedHead& head) const {
  const Height known = last_handover();
  if (head.header.height <= known) {
    return known > 0 && digest_of(head.header) == digest_of(head_.handovers.back().header);
  }
  const std::vector<AuthorityCard>* in_force = &roster_->authorities();
  const std::vector<AuthorityCard>* signers = in_force;
  Height reached = known;
  for (const wire::Handover& handover : head.handovers) {
    const Height height = handover.header.height;
    if (height <= known) continue;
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
  Digest so_far = head_.header.changes;
  for (const auto& [header, changes] : entries) {
    so_far = digest_of_changes(so_far, header.time, changes);
    if (header.version != kRosterVersion || header.parent != parent || header.changes != so_far)
      return nullptr;
    parent = digest_of(header);
  }
  if (parent != digest_of(head)) return nullptr;
  RosterEdit edit(*roster_);
  for (const auto& [header, changes] : entries) {
    if (!apply_entry(edit, header.time, changes)) return nullptr;
  }
  return edit.digest() == head.result ? roster_of(std::move(edit)) : nullptr;
}

RosterPtr Chain::follow_steps(wire::Update& update) const {
  const wire::Header& head = update.head.header;
  auto& steps = std::get<wire::Steps>(update.body).list;
  const Height count = head.height - roster_->height();
  if (count > steps.size()) return nullptr;
  std::vector<wire::Entry> entries;
  wire::Header signed_so_far = head_.header;
  for (auto& [after_parent, changes] : std::span(steps).last(count)) {
    signed_so_far.time += after_parent;
    signed_so_far.changes = digest_of_changes(signed_so_far.changes, signed_so_far.time, changes);
    entries.push_back({signed_so_far, std::move(changes)});
  }
  if (signed_so_far.changes != head.changes) return nullptr;

  RosterEdit edit(*roster_);
  Digest parent = head_digest_;
  for (auto& [header, changes] : entries) {
    if (!apply_entry(edit, header.time, changes)) return nullptr;
    header = header_of(edit, parent, header.changes);
    parent = digest_of(header);
  }
  if (parent != digest_of(head)) return nullptr;
  update.body = std::move(entries);
  return roster_of(std::move(edit));
}

void Chain::remember(std::span<const wire::Entry> entries) {
  for (const wire::Entry& entry : entries) {
    history_.push_back(entry);
    history_bytes_ += weight_of(entry);
  }
  for (whole_entries_ += entries.size(); history_bytes_ > most_history(*roster_);
       --whole_entries_) {
    wire::Entry& oldest = history_[history_.size() - whole_entries_];
    history_bytes_ -= weight_of(oldest);
    oldest.changes = Bytes();
  }
  while (history_.size() > std::max(whole_entries_, kHeadersKept)) history_.pop_front();
}

std::optional<Digest> Chain::head_at(Height height) const {
  const Height newest = roster_->height();
  if (height == newest) return head_digest_;
  if (height > newest || newest - height > history_.size() || epoch_of(height) < epoch_of(newest))
    return std::nullopt;
  return history_[history_.size() - (newest - height)].header.parent;
}

bool Chain::contains(const Digest& head) const {
  return head == head_digest_ || std::ranges::any_of(history_, [&](const wire::Entry& entry) {
           return entry.header.parent == head;
         });
}

bool Chain::has_news_for(Height rank, const Digest& head) const {
  return rank < this->rank() ||
         (rank > 0 && rank == this->rank() && !fork_ && head != head_digest_);
}

bool Chain::remembers(Height height) const {
  return height > 0 &&
         (height >= roster_->height() || roster_->height() - height <= whole_entries_);
}

bool Chain::only_time_since(Height rank, const Digest& head) const {
  if (fork_ || head_at(rank) != head || roster_->height() - rank > whole_entries_) return false;
  const Bytes none = wire::encode(std::vector<wire::Change>());
  return std::all_of(history_.end() - static_cast<std::ptrdiff_t>(roster_->height() - rank),
                     history_.end(),
                     [&](const wire::Entry& entry) { return entry.changes == none; });
}

std::vector<wire::Entry> Chain::entries_between(Height from, Height to) const {
  const auto after = [this](Height height) {
    return history_.end() - static_cast<std::ptrdiff_t>(roster_->height() - height);
  };
  return {after(std::min(from, to)), after(to)};
}

std::optional<std::vector<wire::Step>> Chain::steps_between(Height from, Height to) const {
  const Height newest = roster_->height();
  if (from >= to || to - from > wire::kMostSteps || newest - from >= history_.size())
    return std::nullopt;
  std::vector<wire::Step> steps;
  for (std::size_t i = history_.size() - (newest - from); steps.size() < to - from; ++i) {
    auto step = step_to(history_[i], history_[i - 1].header.time);
    if (!step) return std::nullopt;
    steps.push_back(std::move(*step));
  }
  return steps;
}

wire::Update Chain::frame_for(Height rank) const {
  wire::Update frame{.head = head_, .fork = fork_};
  // One that is not behind may be on a branch that lacks them.
  if (!remembers(rank) || rank >= roster_->height()) return frame;
  std::erase_if(frame.head.handovers,
                [&](const wire::Handover& handover) { return handover.header.height <= rank; });
  return frame;
}

Bytes Chain::fill(wire::Update frame, Height rank, Form form) const {
  const Height to = frame.head.header.height;
  if (!remembers(rank) || head_at(to) != digest_of(frame.head.header)) return {};
  if (auto steps = form == Form::kShortest ? steps_between(rank, to) : std::nullopt) {
    frame.body = wire::Steps{std::move(*steps)};
  } else {
    frame.body = entries_between(rank, to);
  }
  return wire::encode(frame);
}

Bytes Chain::update_from(Height rank, Form form) const {
  const Height newest = roster_->height();
  if (newest == 0) return {};
  wire::Update update = frame_for(rank);
  if (remembers(rank)) return fill(std::move(update), rank, form);
  update.body = head_.header.version == kRosterVersion
                    ? snapshot_of(roster_->state(), roster_->rings())
                    : old_snapshot_;
  update.ancestors = ancestors_above(newest - std::min<Height>(newest, kHeadersKept));
  return wire::encode(update);
}

std::optional<Height> Chain::leads_to(ByteSpan start) const {
  std::optional<wire::Fork> fork;
  wire::SignedHead head;
  wire::Reader reader(start);
  if (!reader.get(fork) || !reader.get(head) || head.header.height <= rank() || !trusts(head))
    return std::nullopt;
  return head.header.height;
}

wire::Update Chain::headers_above(Height height) const {
  return {.head = head_, .ancestors = ancestors_above(height)};
}

wire::Entry Chain::draft(WallTime time, const std::vector<wire::Change>& changes) const {
  RosterEdit edit(*roster_);
  edit.begin_entry(time);
  std::vector<wire::Change> short_forms;
  for (const wire::Change& change : changes) {
    append_shortened(short_forms, edit, change);
    edit.apply(change);
  }
  Bytes encoded = wire::encode(short_forms);
  const wire::Header header =
      header_of(edit, head_digest_, digest_of_changes(head_.header.changes, time, encoded));
  return {header, std::move(encoded)};
}

wire::Header Chain::draft_recovery(Epoch epoch, WallTime time) const {
  RosterEdit edit(*roster_);
  edit.begin_epoch(epoch, time);
  return header_of(edit, head_digest_, digest_of_changes(head_.header.changes, time, {}));
}

// As a snapshot, since nodes on other branches do not have its parent.
Bytes Chain::seal_recovery(const wire::Header& header, const wire::Certificate& certificate) const {
  RosterEdit edit(*roster_);
  edit.begin_epoch(epoch_of(header.height), header.time);
  return wire::encode(wire::Update{wire::SignedHead{header, certificate, head_.handovers},
                                   snapshot_of(edit.state, edit.rings)});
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
