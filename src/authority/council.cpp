#include "authority/council.h"

#include <fmt/core.h>

#include <bit>
#include <utility>

#include "authority/decide.h"
#include "base/disk.h"
#include "feed/enrolment.h"
#include "roster/parameters.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kTick = 500ms;
// Leaves room, within 10 s, for a proposer that does not answer.
constexpr Duration kEntryEvery = 8s;
constexpr Duration kEntryEveryForRejoin = 500ms;
// Every node does work for every entry, so a larger network gathers changes for longer.
constexpr Duration kLeastGap = 50ms;
constexpr Duration kGapForEachRelay = 250us;
constexpr Duration kGather = 20ms;
// A report's clock may be this old.
constexpr Duration kReportLife = 1s;
constexpr Duration kRepeatBusy = 1s;
constexpr Duration kRepeatIdle = 3s;
// After a restart: time for relays to check in, and show a newer roster than the disk has.
constexpr Duration kSilence = 3s;
constexpr Duration kOutOfTouch = 8s;
constexpr SoftwareVersion kFirstWithLateMarks{0, 5, 0};

}  // namespace

Council::Council(Scheduler& scheduler, Random& random, World& world, RosterView& view, NodeKey key,
                 std::optional<VoteRecord> record)
    : scheduler_(scheduler),
      random_(random),
      world_(world),
      view_(view),
      key_(std::move(key)),
      nonce_(random.draw<wire::Nonce>()),
      record_(std::move(record)),
      silent_until_(scheduler.now() + (record_ && record_->height == 0 ? 0s : kSilence)),
      tick_timer_(scheduler),
      think_timer_(scheduler),
      subscription_(view.subscribe([this] { follow_chain(); })) {
  tick_timer_.start(0s, [this] { tick(); });
}

bool Council::voting() const {
  return self_ && has_record() && !view_.forked() && scheduler_.now() >= silent_until_;
}

std::optional<std::string> Council::abstention() const {
  if (rejoining() && rejoin_verdict_ == Rejoin::Verdict::kTooFewRecords) {
    return "too many authorities have lost their records of votes, so the roster waits for a "
           "recovery entry; see 'lanternhouse recovery draft --help'";
  }
  if (rejoining()) {
    return "its record of votes is lost, so it votes only once every other authority has "
           "answered, or it has signed a recovery entry";
  }
  if (signed_recovery()) {
    return "it has signed a recovery entry, and votes again once a quorum has, or once the roster "
           "has gone on without it";
  }
  if (store_failed_) return "not voting: its disk refuses";
  if (storing_since_ && scheduler_.now() > *storing_since_ + kDiskHungAfter)
    return "not voting: its disk does not keep up";
  if (!untimely_) return std::nullopt;
  return fmt::format(
      "it votes against entries whose time is over {} s {} its clock; set the wrong clocks right",
      kLongestLead.count(), untimely_ > 0s ? "past" : "behind");
}

bool Council::in_touch(const Colleague& colleague) const {
  return colleague.heard > scheduler_.now() - kOutOfTouch;
}

bool Council::ready(const NodeId& id) const {
  if (id == key_.public_key()) return fit();
  return hears(id) && colleagues_.at(id).fit;
}

bool Council::hears(const NodeId& id) const {
  const auto found = colleagues_.find(id);
  return found != colleagues_.end() && world_.connected(id) && in_touch(found->second);
}

std::uint16_t Council::heard() const {
  std::uint16_t bits = 0;
  for (std::size_t index = 0; index < view_->authorities().size(); ++index) {
    if (hears(view_->authorities()[index].id)) bits |= 1U << index;
  }
  return bits;
}

// It has no vote to store or entry to judge yet, so it goes by the entries that it follows.
bool Council::fit_to_join() const {
  return !view_.store_failed() && std::chrono::abs(view_->time() - view_.wall()) <= kLongestLead;
}

std::optional<std::string> Council::obstacle(const wire::ReplaceAuthority& swap) const {
  std::size_t after = 0;
  std::size_t voters = 0;
  for (const AuthorityCard& card : view_->authorities()) {
    if (card.id == swap.leaving) continue;
    ++after;
    voters += ready(card.id) ? 1 : 0;
  }
  if (swap.joining) {
    const NodeId& id = swap.joining->id;
    const auto found = candidates_.find(id);
    const bool follows = found != candidates_.end() && world_.connected(id) &&
                         found->second.heard > scheduler_.now() - kOutOfTouch;
    if (!follows && !ready(id)) return "the newcomer is not running with this network's roster";
    if (follows && !found->second.fit && !ready(id))
      return "the newcomer could not vote: its clock is wrong, or its disk refuses";
    // Such a one gets its vote as after a lost disk, which takes the word of all the others.
    if (follows && !found->second.has_record &&
        (voters < after || voters < Rejoin::records_needed(after + 1))) {
      return "the newcomer has no record of votes, so it needs its whole state folder, or other "
             "authorities that stay and are all voting";
    }
    ++after;
    ++voters;
  }
  if (voters >= quorum_of(after)) return std::nullopt;
  return fmt::format("only {} of the {} authorities would be voting, and {} would be needed",
                     voters, after, quorum_of(after));
}

Recovery Council::draft_recovery(Bytes parent) {
  return RecoverySigner(view_, key_, record_, view_.wall()).draft(std::move(parent));
}

void Council::sign_recovery(Recovery& recovery) {
  RecoverySigner(view_, key_, record_, view_.wall())
      .sign(recovery, std::bind_front(&Council::keep, this));
}

std::optional<std::size_t> Council::index_of(const NodeId& id) const {
  const AuthorityCard* card = find_by_id(view_->authorities(), id);
  return card != nullptr ? std::optional(card - view_->authorities().data()) : std::nullopt;
}

void Council::follow_chain() {
  if (height_ == view_->height() + 1) return;
  if (height_ != 0) reached_at_ = scheduler_.now();
  if (std::chrono::abs(view_->time() - view_.wall()) <= kLongestLead) untimely_.reset();
  height_ = view_->height() + 1;
  self_ = index_of(key_.public_key());
  agreement_.reset();
  reports_.emplace(view_.chain());
  std::erase_if(colleagues_, [this](const auto& entry) { return !index_of(entry.first); });
  for (const AuthorityCard& card : view_->authorities()) {
    if (card.id != key_.public_key()) colleagues_.try_emplace(card.id);
  }
  if (!self_) return view_.store_soon();
  agreement_.emplace(
      scheduler_, static_cast<Agreement::Host&>(*this), key_,
      Agreement::Seat{view_.chain().network(), height_, view_->authorities(), *self_}, record_);
  try_rejoin();
  for (const auto& [peer, colleague] : colleagues_) send_status(peer);
  think_timer_.start(kLeastGap + kGapForEachRelay * static_cast<int>(view_->relays().size()),
                     [this] { think(); });
}

void Council::receive(const NodeId& from, ByteSpan message) {
  follow_chain();
  const auto index = index_of(from);
  if (!agreement_ || index == self_) return;
  const auto decoded = wire::decode<wire::AgreementMessage>(message);
  if (!decoded) return;
  if (!index) {
    if (const auto* status = std::get_if<wire::Status>(&*decoded)) hear_candidate(from, *status);
    return;
  }
  const Overloaded handlers{
      [&](const wire::Status& status) { handle(from, *index, status); },
      [&](const wire::SignedReport& report) {
        if (report.authority != *index) return;
        // Even one that comes too late for its height shows what the sender runs.
        colleagues_[from].lacks_fixes2 = !report.report.extensions.get<wire::Fixes2Report>();
        if (!reports_->add(report)) return;
        colleagues_[from].reported = scheduler_.now();
        auto& motions = colleagues_[from].motions;
        motions.clear();
        for (const wire::Wish& wish : report.report.wishes) {
          if (const auto* motion = std::get_if<wire::Motion>(&wish)) motions.push_back(*motion);
        }
        reports_changed_ = true;
        reconsider();
      },
      [&](const wire::Proposal& proposal) {
        if (proposal.height == height_) agreement_->receive(*index, proposal);
      },
      [&](const wire::Vote& vote) {
        if (vote.ballot.height == height_) agreement_->receive(*index, vote);
      },
      [&](const wire::CatchUp& catch_up) {
        view_.adopt(catch_up.update);
        follow_chain();
      },
      [](const AuthorityCard& /*known already*/) {},
      [](const wire::UnknownKind& /*skipped*/) {},
  };
  std::visit(handlers, *decoded);
}

void Council::hear_candidate(const NodeId& from, const wire::Status& status) {
  const bool follows = status.rank > 0 && view_.chain().head_at(status.rank) == status.head;
  if (follows) {
    candidates_[from] = {scheduler_.now(), !status.rejoining, status.fit};
  }
}

void Council::handle(const NodeId& from, std::size_t index, const wire::Status& status) {
  const wire::Progress& progress = status.progress;
  if (view_.chain().has_news_for(status.rank, status.head)) help(from, status);
  if (progress.height == height_ && !agreement_->receive(index, progress)) return;
  // What it says of a later height cannot be checked yet, and will be said again.
  if ((!record_ || signed_recovery()) && status.echo == nonce_ && progress.height <= height_) {
    rejoin_.hear(from, progress, !status.rejoining);
    try_rejoin();
  }
  Colleague& colleague = colleagues_[from];
  // It dropped whatever came before it started, or before it got here.
  const bool missed =
      colleague.nonce != status.nonce ||
      (progress.height == height_ &&
       (colleague.height != height_ || progress.round > colleague.round.value_or(0) + 1));
  const bool was_in_touch = in_touch(colleague);
  colleague.heard = scheduler_.now();
  colleague.height = progress.height;
  colleague.round = progress.round;
  colleague.software = status.software;
  colleague.rejoining = status.rejoining;
  colleague.fit = status.fit;
  colleague.hears = status.hears;
  colleague.nonce = status.nonce;
  // Paced, or two processes with one key would prompt us, and we them, without end.
  if (missed &&
      (colleague.prompted_height != height_ || scheduler_.now() > colleague.prompted + kTick)) {
    colleague.prompted = scheduler_.now();
    colleague.prompted_height = height_;
    repeat_to(from);
  }
  // The others need this to say whether a restart is safe.
  if (!was_in_touch) {
    for (const auto& [peer, other] : colleagues_) send_status(peer);
  }
}

// One that is a moment behind will get there by itself.
void Council::help(const NodeId& peer, const wire::Status& status) {
  Colleague& colleague = colleagues_[peer];
  const Time now = scheduler_.now();
  const bool moment = status.rank + 2 == height_ && reached_at_ > now - kTick / 2;
  if (moment || now < colleague.helped + kTick) return;
  colleague.helped = now;
  wire::CatchUp catch_up{view_.evidence_against(status.rank, status.head)};
  const Height from = view_.chain().contradicts(status.rank, status.head) ? 0 : status.rank;
  if (catch_up.update.empty()) catch_up.update = view_.update_from(from);
  world_.send(peer, wire::encode<wire::AgreementMessage>(catch_up));
}

void Council::try_rejoin() {
  if ((record_ && !signed_recovery()) || !agreement_ || scheduler_.now() < silent_until_) return;
  std::vector<NodeId> others;
  others.reserve(colleagues_.size());
  for (const auto& [peer, colleague] : colleagues_) others.push_back(peer);
  if (record_) {
    if (rejoin_.outlives_drafts(others, view_->height())) record_ = VoteRecord{};
    return;
  }
  rejoin_verdict_ = rejoin_.verdict(others, agreement_->progress());
  if (rejoin_verdict_ == Rejoin::Verdict::kFreeIfLocked) {
    agreement_->assume_lock();
  } else if (rejoin_verdict_ != Rejoin::Verdict::kFree) {
    return;
  }
  // Nothing is stored until it votes, so another restart before then starts this over.
  record_ = VoteRecord{};
}

void Council::send_status(const NodeId& peer) {
  const wire::Progress progress = agreement_ ? agreement_->progress() : wire::Progress{height_};
  // A colleague that is rejoining may rely on our round only if a restart could not undo it.
  const bool binding = !has_record() || progress.round.value_or(0) == 0 ||
                       (record_->height == height_ && record_->round == progress.round);
  const wire::Status status{.software = software_version(),
                            .progress = progress,
                            .rank = view_.chain().rank(),
                            .head = view_.chain().head(),
                            .rejoining = !has_record(),
                            .fit = self_ ? fit() : fit_to_join(),
                            .hears = heard(),
                            .nonce = nonce_,
                            .echo = binding ? colleagues_[peer].nonce : wire::Nonce{}};
  world_.send(peer, wire::encode<wire::AgreementMessage>(status));
}

void Council::repeat_to(const NodeId& peer) {
  if (!colleagues_.contains(peer)) return;
  // One that is not a member says only this, so that the others can tell when to vote it in.
  send_status(peer);
  if (!agreement_) return;
  if (const wire::SignedReport* own = reports_->from(*self_)) {
    world_.send(peer, wire::encode<wire::AgreementMessage>(*own));
  }
  for (const auto& message : agreement_->messages()) world_.send(peer, wire::encode(message));
}

void Council::tick() {
  tick_timer_.start(kTick, [this] { tick(); });
  follow_chain();
  try_rejoin();
  const auto ahead = [this](const auto& entry) { return entry.second.height > height_; };
  const bool busy =
      agreement_ && (agreement_->begun() || rejoining() || std::ranges::any_of(colleagues_, ahead));
  const Time quiet_since = std::max(repeated_at_, busy ? reached_at_.value_or(Time()) : Time());
  if (scheduler_.now() >= quiet_since + (busy ? kRepeatBusy : kRepeatIdle)) {
    repeated_at_ = scheduler_.now();
    for (const auto& [peer, colleague] : colleagues_) repeat_to(peer);
  }
  if (!think_timer_.running()) think();
}

void Council::reconsider() {
  if (!think_timer_.running()) think_timer_.start(kGather, [this] { think(); });
}

void Council::think() {
  follow_chain();
  if (!agreement_ || scheduler_.now() < silent_until_) return;
  const bool due = entry_due();
  report(due || agreement_->begun());
  if (agreement_->begun() || (due && reports_->have_quorum()) ||
      (std::exchange(reports_changed_, false) && reports_->call_for_change())) {
    agreement_->begin();
  }
}

// A report that holds a vote is renewed each second. Once that stops, the vote may have been
// withdrawn unheard. This bears only on what we propose: validity must be the same for everyone.
void Council::forget_old_votes() {
  const auto& authorities = view_->authorities();
  for (std::size_t index = 0; index < authorities.size(); ++index) {
    const auto found = colleagues_.find(authorities[index].id);
    if (found == colleagues_.end() || found->second.motions.empty()) continue;
    const auto& [peer, colleague] = *found;
    if (!world_.connected(peer) || colleague.reported <= scheduler_.now() - kOutOfTouch)
      reports_->forget(index);
  }
}

bool Council::entry_due() const {
  const Time now = scheduler_.now();
  // One that hears every other can vote again after two entries.
  const auto hears_all = [this](std::uint16_t heard) {
    return std::cmp_greater_equal(std::popcount(heard), colleagues_.size());
  };
  const auto waits = [&](const auto& entry) {
    const Colleague& colleague = entry.second;
    return colleague.rejoining && colleague.heard > now - kRepeatIdle && hears_all(colleague.hears);
  };
  const bool awaited =
      (rejoining() && hears_all(heard())) || std::ranges::any_of(colleagues_, waits);
  return !reached_at_ || now >= *reached_at_ + (awaited ? kEntryEveryForRejoin : kEntryEvery);
}

// An earlier release works out another entry from the same reports, and the roster needs its vote
// as soon as any other authority fails.
bool Council::all_read_late_marks() const {
  const auto is_earlier = [](const auto& entry) {
    return entry.second.heard && entry.second.software < kFirstWithLateMarks;
  };
  return std::ranges::none_of(colleagues_, is_earlier) ||
         is_required(view_->state(), Capability::kSteady, view_->time());
}

void Council::report(bool needed) {
  std::vector<wire::Wish> wishes = world_.wishes();
  std::erase_if(wishes, [this](const wire::Wish& wish) {
    const auto* swap = std::get_if<wire::ReplaceAuthority>(std::get_if<wire::Motion>(&wish));
    return swap != nullptr && obstacle(*swap);
  });
  const wire::SignedReport* sent = reports_->from(*self_);
  const wire::LateMarkChanges marks =
      all_read_late_marks() ? world_.late_marks() : wire::LateMarkChanges{};
  const bool wanted = needed || !wishes.empty() || !marks.places.empty() || view_->state().draw;
  const bool outdated = sent == nullptr || scheduler_.now() >= reported_at_ + kReportLife;
  const bool is_news = sent != nullptr && (sent->report.wishes != wishes ||
                                           late_marks_in(sent->report).places != marks.places);
  if (!(wanted && outdated) && !is_news) return;
  const auto lacks_fixes2 = [](const auto& entry) { return entry.second.lacks_fixes2; };
  const auto own = write_report(
      view_.chain(), key_, *self_, view_.wall(), std::move(wishes), world_.capacities(), marks,
      {std::ranges::any_of(colleagues_, lacks_fixes2), world_.failed_stores()});
  reports_->add_own(own);
  reported_at_ = scheduler_.now();
  reports_changed_ = true;
  broadcast(own);
}

void Council::broadcast(const wire::AgreementMessage& message) {
  const Bytes encoded = wire::encode(message);
  for (const auto& [peer, colleague] : colleagues_) world_.send(peer, encoded);
}

void Council::entered_round() {
  for (const auto& [peer, colleague] : colleagues_) send_status(peer);
  reconsider();
}

// The view may have taken an update from elsewhere a moment ago, and then this height is over.
std::optional<Bytes> Council::make_value() {
  if (view_->height() >= height_) return std::nullopt;
  forget_old_votes();
  return reports_->value();
}

std::optional<Digest> Council::judge(ByteSpan value) {
  const wire::Entry* entry = view_->height() < height_ ? reports_->entry_of(value) : nullptr;
  return entry != nullptr ? std::optional(digest_of(entry->header)) : std::nullopt;
}

bool Council::timely(ByteSpan value, bool backed) {
  const wire::Entry* entry = view_->height() < height_ ? reports_->entry_of(value) : nullptr;
  if (entry == nullptr) return false;
  const Duration lead = entry->header.time - view_.wall();
  const bool near = lead <= kLongestLead && (backed || lead >= -kLongestLead);
  untimely_ = near ? std::nullopt : std::optional(lead);
  return near;
}

void Council::store(const VoteRecord& record, Agreement::Stored done) {
  if (!voting()) return scheduler_.defer([done] { done(false); });
  storing_since_ = storing_since_.value_or(scheduler_.now());
  world_.store(record, lifetime_.guard([this, record, done, number = ++stores_](bool stored) {
    if (number != stores_) return done(false);
    storing_since_.reset();
    store_failed_ = !stored;
    if (stored) record_ = record;
    done(stored && voting());
  }));
}

bool Council::keep(const VoteRecord& record) {
  ++stores_;
  storing_since_.reset();
  store_failed_ = !world_.store_now(record);
  if (store_failed_) return false;
  record_ = record;
  // Only what the others say from now on can show that the roster has left the draft behind.
  nonce_ = random_.draw<wire::Nonce>();
  rejoin_ = {};
  return true;
}

bool Council::in_touch(std::size_t authority) {
  return authority == self_ || view_->height() >= height_ ||
         world_.connected(view_->authorities()[authority].id);
}

void Council::decided(ByteSpan value, const wire::Certificate& certificate) {
  if (!judge(value)) return;
  view_.adopt(reports_->seal(certificate));
}

}  // namespace lh
