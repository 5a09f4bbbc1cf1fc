#include "authority/agreement.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

// Votes are kept for this many rounds on each side of the present one.
constexpr std::uint64_t kWindow = 2;

// Grows with the round, until it outlasts whatever the network's delay has become.
Duration timeout(Duration first, wire::Round round) {
  return first + first * std::min<wire::Round>(round, 40) / 2;
}

}  // namespace

Agreement::Agreement(Scheduler& scheduler, Host& host, const NodeKey& key, Seat seat,
                     const std::optional<VoteRecord>& record)
    : host_(host),
      key_(key),
      seat_(std::move(seat)),
      own_{.height = seat_.height},
      rounds_(seat_.authorities.size()),
      vote_timer_(scheduler),
      round_timer_(scheduler) {
  if (!record || record->height != seat_.height) return;
  own_ = *record;
  if (const auto backed = std::exchange(own_.backed, std::nullopt)) learn(*backed);
  for (std::size_t phase = 0; phase < own_.votes.size(); ++phase) {
    if (const auto& vote = own_.votes[phase]) logs_[round()].votes[phase][seat_.self] = *vote;
  }
  begun_ = true;
  vote_timer_.start(0s, [this] { advance(); });
}

void Agreement::begin() {
  if (!begun_) enter(0);
  advance();
}

void Agreement::receive(std::size_t from, const wire::Proposal& proposal) {
  note_round(from, proposal.round);
  Log* log = from == proposer(proposal.round) ? log_for(proposal.round) : nullptr;
  if (log != nullptr && !log->offer) {
    Offer offer{proposal.value, host_.judge(proposal.value)};
    if (const auto& prevotes = proposal.prevotes; prevotes && offer.entry) {
      const wire::Ballot ballot{seat_.height, prevotes->round, Phase::kPrevote, offer.entry};
      const bool proven = prevotes->round < proposal.round &&
                          verify_votes(seat_.authorities, seat_.network, ballot, prevotes->votes);
      if (proven) offer.backed_in = prevotes->round;
    }
    const bool valid = offer.entry.has_value();
    log->offer = std::move(offer);
    if (valid && !begun_) enter(0);
  }
  advance();
}

void Agreement::receive(std::size_t from, const wire::Vote& vote) {
  note_round(from, vote.ballot.round);
  if (Log* log = log_for(vote.ballot.round)) {
    auto& votes = log->votes[static_cast<std::size_t>(vote.ballot.phase)];
    // A vote against is never passed on, so the link's word for it is enough.
    if (!votes.contains(from) &&
        (!vote.ballot.entry ||
         verify_ballot(seat_.authorities[from].id, seat_.network, vote.ballot, vote.signature))) {
      votes[from] = vote;
    }
  }
  advance();
}

bool Agreement::receive(std::size_t from, const wire::Progress& progress) {
  if (progress.backed && !learn(*progress.backed)) return false;
  if (progress.round) note_round(from, *progress.round);
  advance();
  return true;
}

wire::Progress Agreement::progress() const {
  if (!begun_) return {seat_.height};
  // Nearly every height ends in round 0, where nobody needs the value.
  return {seat_.height, round(), round() > 0 ? own_.backed : std::nullopt};
}

std::vector<wire::AgreementMessage> Agreement::messages() const {
  std::vector<wire::AgreementMessage> all;
  if (proposal_) all.emplace_back(*proposal_);
  for (const auto& vote : own_.votes) {
    if (vote) all.emplace_back(*vote);
  }
  return all;
}

void Agreement::assume_lock() {
  if (own_.backed) own_.lock = {own_.backed->prevotes.round, backed_entry_};
}

std::size_t Agreement::proposer(Round round) const {
  return (seat_.height + round) % seat_.authorities.size();
}

Agreement::Log* Agreement::log_for(Round other) {
  return other + kWindow >= round() && other <= round() + kWindow ? &logs_[other] : nullptr;
}

void Agreement::note_round(std::size_t from, Round round) {
  rounds_[from] = std::max(rounds_[from].value_or(0), round);
}

bool Agreement::learn(const wire::Backed& backed) {
  if (own_.backed && own_.backed->prevotes.round >= backed.prevotes.round) return true;
  const auto entry = host_.judge(backed.value);
  const wire::Ballot ballot{seat_.height, backed.prevotes.round, Phase::kPrevote, entry};
  if (!entry || !verify_votes(seat_.authorities, seat_.network, ballot, backed.prevotes.votes)) {
    return false;
  }
  own_.backed = backed;
  backed_entry_ = *entry;
  return true;
}

std::optional<wire::Certificate> Agreement::quorum_for(Round round, Phase phase,
                                                       const std::optional<Digest>& entry) const {
  const auto log = logs_.find(round);
  if (log == logs_.end()) return std::nullopt;
  wire::Certificate certificate{round};
  for (const auto& [from, vote] : log->second.votes[static_cast<std::size_t>(phase)]) {
    if (vote.ballot.entry != entry) continue;
    certificate.votes.push_back({static_cast<std::uint8_t>(from), vote.signature});
    if (certificate.votes.size() == quorum_of(rounds_.size())) return certificate;
  }
  return std::nullopt;
}

// One that has gone on to a later round has nothing more to say in this one.
bool Agreement::quorum_has_voted(Phase phase) const {
  const auto log = logs_.find(round());
  std::size_t count = 0;
  for (std::size_t from = 0; from < rounds_.size(); ++from) {
    const bool heard =
        log != logs_.end() && log->second.votes[static_cast<std::size_t>(phase)].contains(from);
    if (heard || rounds_[from] > round()) ++count;
  }
  return count >= quorum_of(rounds_.size());
}

void Agreement::advance() {
  for (gather(); !decided_ && !storing_; gather()) {
    if (const auto later = round_to_join()) enter(*later);
    if (!begun_ || storing_) return;
    propose();
    if (!vote_if_ready()) return start_timers();
  }
}

// Looks for a quorum behind any value that is known.
void Agreement::gather() {
  const auto consider = [this](const Bytes& value, const Digest entry) {
    for (const auto& [number, log] : logs_) {
      if (decided_) return;
      if (const auto precommits = quorum_for(number, Phase::kPrecommit, entry)) {
        decided_ = true;
        return host_.decided(value, *precommits);
      }
      if (own_.backed && own_.backed->prevotes.round >= number) continue;
      if (auto prevotes = quorum_for(number, Phase::kPrevote, entry)) {
        own_.backed = wire::Backed{value, std::move(*prevotes)};
        backed_entry_ = entry;
      }
    }
  };
  for (const auto& [number, log] : logs_) {
    if (log.offer && log.offer->entry) consider(log.offer->value, *log.offer->entry);
  }
  if (own_.backed) consider(own_.backed->value, backed_entry_);
}

std::optional<wire::Round> Agreement::round_to_join() const {
  // Among this many there is an honest one.
  auto seen = rounds_;
  std::ranges::sort(seen, std::greater());
  std::optional<Round> target = seen[faults_of(seen.size())];
  if (own_.backed) target = std::max(target.value_or(0), own_.backed->prevotes.round);
  // A dead proposer costs no wait. Later rounds do wait, lest they spin while none can succeed.
  if (begun_ && round() < faults_of(seen.size()) &&
      quorum_for(round(), Phase::kPrecommit, std::nullopt)) {
    target = std::max(target.value_or(0), round() + 1);
  }
  return !begun_ || target > round() ? target : std::nullopt;
}

void Agreement::enter(Round number) {
  begun_ = true;
  own_.round = number;
  own_.votes = {};
  proposal_.reset();
  std::erase_if(logs_, [&](const auto& log) { return log.first + kWindow < number; });
  vote_timer_.stop();
  round_timer_.stop();
  // An authority that lost its disk relies on the rounds that the others report.
  if (number == 0) return host_.entered_round();
  store(own_, [this](bool /*stored*/) { host_.entered_round(); });
}

void Agreement::propose() {
  if (proposer(round()) != seat_.self || proposal_ || voted(Phase::kPrevote)) return;
  const auto value = own_.backed ? own_.backed->value : host_.make_value();
  if (!value) return;
  proposal_ = {seat_.height, round(), *value};
  Offer offer{*value, host_.judge(*value)};
  if (own_.backed) {
    proposal_->prevotes = own_.backed->prevotes;
    offer.backed_in = own_.backed->prevotes.round;
  }
  logs_[round()].offer = std::move(offer);
  host_.broadcast(*proposal_);
}

bool Agreement::vote_if_ready() {
  if (voted(Phase::kPrecommit)) return false;
  if (!voted(Phase::kPrevote)) {
    const auto& offer = logs_[round()].offer;
    if (!offer && host_.in_touch(proposer(round()))) return false;
    // Only prevotes from a round after the lock's release it.
    const auto& lock = own_.lock;
    const bool free =
        offer && (!lock || lock->entry == offer->entry || offer->backed_in > lock->round);
    cast(Phase::kPrevote, free && host_.timely(offer->value, offer->backed_in.has_value())
                              ? offer->entry
                              : std::nullopt);
  } else if (own_.backed && own_.backed->prevotes.round == round()) {
    cast(Phase::kPrecommit, backed_entry_);
  } else if (quorum_for(round(), Phase::kPrevote, std::nullopt)) {
    cast(Phase::kPrecommit, std::nullopt);
  } else {
    return false;
  }
  return true;
}

void Agreement::cast(Phase phase, const std::optional<Digest>& entry) {
  const wire::Vote against{{seat_.height, round(), phase}};
  if (!entry) return send(against);
  wire::Vote vote = against;
  vote.ballot.entry = entry;
  vote.signature = sign_ballot(key_, seat_.network, vote.ballot);
  VoteRecord record = own_;
  record.votes[static_cast<std::size_t>(phase)] = vote;
  if (phase == Phase::kPrecommit) record.lock = {round(), *entry};
  store(record, [this, vote, against, lock = record.lock](bool stored) {
    if (stored) own_.lock = lock;
    send(stored ? vote : against);
  });
}

void Agreement::send(const wire::Vote& vote) {
  const auto index = static_cast<std::size_t>(vote.ballot.phase);
  own_.votes[index] = logs_[round()].votes[index][seat_.self] = vote;
  vote_timer_.stop();
  host_.broadcast(vote);
}

void Agreement::store(const VoteRecord& record, const Stored& then) {
  storing_ = true;
  host_.store(record, lifetime_.guard([this, then](bool stored) {
    storing_ = false;
    then(stored);
    advance();
  }));
}

void Agreement::start_timers() {
  const auto give_up = [this](Duration first, Phase phase) {
    if (vote_timer_.running() || voted(phase)) return;
    vote_timer_.start(timeout(first, round()), [this, phase] {
      if (decided_ || storing_ || voted(phase)) return;
      cast(phase, std::nullopt);
      advance();
    });
  };
  give_up(700ms, Phase::kPrevote);
  if (voted(Phase::kPrevote) && quorum_has_voted(Phase::kPrevote)) {
    give_up(300ms, Phase::kPrecommit);
  }
  if (round_timer_.running() || !quorum_has_voted(Phase::kPrecommit)) return;
  round_timer_.start(timeout(300ms, round()), [this] {
    if (decided_ || storing_) return;
    enter(round() + 1);
    advance();
  });
}

}  // namespace lh
