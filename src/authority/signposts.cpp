#include "authority/signposts.h"

#include "base/error.h"
#include "base/log.h"
#include "feed/follower.h"
#include "wire/agreement.h"
#include "wire/codec.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Duration kCallEvery = 10s;
constexpr std::size_t kLongestCard = 256;
constexpr std::size_t kMostCallers = 4 * kMostAuthorities;
constexpr std::size_t kRelaysCalled = 3;
// In entries, so that time spent stopped does not count. They take about 10 minutes.
constexpr Height kMoveIsNews = 75;

struct StoredMove {
  static constexpr std::string_view kFormat = "untold move 1";
  Height height = 0;
  LH_FIELDS(height)
};

}  // namespace

Signposts::Signposts(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
                     const CheckInDesk& desk, const NodeId& self, const Path& state)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      random_(random),
      desk_(desk),
      self_(self),
      file_(scheduler, state / "move"),
      timer_(scheduler) {
  try {
    untold_move_ = wire::restore<StoredMove>(file_.path()).value_or(StoredMove{}).height;
  } catch (const Error& error) {
    log::warning("ignoring whether relays have heard of the last move: {}", error.what());
  }
  timer_.start(kCallEvery, [this] { tick(); });
}

void Signposts::tick() {
  timer_.start(kCallEvery, [this] { tick(); });
  std::erase_if(callers_, [this](const auto& entry) {
    return scheduler_.now() > entry.second.came + kCallEvery;
  });
  calls_.clear();
  const AuthorityCard* own = find_by_id(view_->authorities(), self_);
  if (own == nullptr) return;
  if (must_tell_of_move()) {
    nonce_ = random_.draw<wire::Nonce>();
    call(*own, wire::encode(*nonce_));
  }
  for (const AuthorityCard& founder : view_.chain().network_file().authorities) {
    if (find_by_id(view_->authorities(), founder.id) != nullptr) continue;
    call(founder, wire::encode<wire::AgreementMessage>(*own));
  }
}

void Signposts::call(const AuthorityCard& card, ByteSpan message) {
  calls_.push_back(
      std::make_unique<Conversation>(links_.open(peer_of(card), Topic::kAgreement), 0));
  calls_.back()->send(message);
}

// Once relays have come and the move is no longer news, this may be an old copy at an address that
// the authority has since left.
bool Signposts::must_tell_of_move() {
  const auto& handovers = view_.chain().signed_head().handovers;
  if (view_->authorities().size() > 1 || handovers.empty()) return false;
  const Height move = handovers.back().header.height;
  const bool is_news = view_->height() <= move + kMoveIsNews || untold_move_ == move;
  const Height untold = is_news && desk_.heard(*view_.current()) == 0 ? move : 0;
  if (std::exchange(untold_move_, untold) != untold)
    file_.save(wire::stored_form(StoredMove{untold}));
  return is_news;
}

// A relay asks for the roster over any link that it has to an authority, and other relays then get
// it from that one. Those marked down count too, since they may only have lost the way here.
void Signposts::call_relays() {
  const Roster& roster = *view_.current();
  // With over half heard, the census would take the rest for dead, though they may not reach here.
  const std::size_t heard = desk_.heard(roster);
  if (heard > 0 && 2 * (heard + kRelaysCalled) > roster.count(Purpose::kAny)) return;
  std::vector<RelayInfo> called;
  std::ranges::sample(roster.relays(), std::back_inserter(called), kRelaysCalled, random_);
  for (const RelayInfo& relay : called) links_.probe(peer_of(relay), [](bool /*alive*/) {});
}

void Signposts::accept(std::unique_ptr<Channel> channel) {
  const auto id = channel->peer();
  const bool wanted = (view_->height() == 0 || view_.stale()) && callers_.size() < kMostCallers;
  if (!id || (*id != self_ && !wanted)) return;
  Caller& caller = callers_[*id] = {
      std::make_unique<Conversation>(std::move(channel), kLongestCard), scheduler_.now()};
  caller.talk->on_message = [this, id = *id](ByteSpan message) { take(id, message); };
}

void Signposts::take(const NodeId& id, ByteSpan message) {
  if (id == self_) {
    if (nonce_ && wire::decode<wire::Nonce>(message) == nonce_) call_relays();
    return;
  }
  const auto decoded = wire::decode<wire::AgreementMessage>(message);
  const auto* card = decoded ? std::get_if<AuthorityCard>(&*decoded) : nullptr;
  const auto allowed = [this](const Endpoint& it) { return dialable(it, view_->parameters()); };
  if (card == nullptr || card->id != id || !std::ranges::all_of(card->addresses, allowed)) return;
  callers_.at(id).card = *card;
  on_source();
}

std::vector<Peer> Signposts::sources() const {
  std::vector<Peer> peers;
  for (const auto& [id, caller] : callers_) {
    if (caller.card) peers.push_back(peer_of(*caller.card));
  }
  return peers;
}

}  // namespace lh
