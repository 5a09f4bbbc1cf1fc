#include "authority/authority.h"

#include <nlohmann/json.hpp>
#include <set>

#include "authority/address_check.h"
#include "authority/branches.h"
#include "authority/council.h"
#include "authority/decide.h"
#include "authority/draft.h"
#include "authority/mesh.h"
#include "authority/motions.h"
#include "authority/reception.h"
#include "authority/requirement.h"
#include "authority/signposts.h"
#include "authority/status.h"
#include "authority/vote_file.h"
#include "base/error.h"
#include "base/log.h"
#include "crypto/key_file.h"
#include "feed/follower.h"
#include "feed/server.h"
#include "scanner/scanner.h"

namespace lh {
namespace {

constexpr std::string_view kKeyKind = "authority";
constexpr Duration kStalled = 15s;

Path key_path(const Path& state) { return state / "keys" / "authority.key"; }

NodeKey require_key(const Path& state) {
  const auto seed = load_key(key_path(state), kKeyKind);
  if (!seed) {
    throw UsageError(fmt::format("{} does not exist; restore it, or run `authority init`",
                                 key_path(state).string()));
  }
  return NodeKey(*seed);
}

}  // namespace

NodeId init_authority(const Path& state, const Secret& seed) {
  make_private_folder(state);
  const Path file = key_path(state);
  std::error_code unknown;
  if (!load_key(file, kKeyKind) && !is_symlink(file, unknown)) {
    // First, or after a kill the key would pass for one that has lost its record of votes.
    VoteFile::create(state, NodeKey(seed).public_key());
    std::ignore = create_key(file, kKeyKind, seed);
  }
  // An earlier try may have ended just before this step.
  sync_parent(file);
  return require_key(state).public_key();
}

class Authority::Parts final : Council::World {
 public:
  Parts(Loop& loop, const Options& options);

  const NodeId& id() const { return key_.public_key(); }
  const RosterView& view() const { return view_; }
  const std::vector<wire::Motion>& motions() const { return motions_.all(); }
  Json status() const;
  Json totals() const { return totals_status(view_, census_); }
  std::vector<wire::Motion> motions_of(const NodeId& authority) const {
    const auto colleague = council_.colleagues().find(authority);
    if (colleague == council_.colleagues().end()) return {};
    std::vector<wire::Motion> motions = colleague->second.motions;
    std::erase_if(motions, [this](const auto& it) { return !applicable(view_->state(), it); });
    return motions;
  }
  std::string contact_of(const NodeId& relay) const { return reception_.contact_of(relay); }
  void support(const wire::Motion& motion);
  void withdraw(const wire::Motion& motion, Withdrawals::Done done);
  std::optional<std::string> obstacle(const wire::Motion& motion);
  Recovery draft_recovery(const Bytes& parent, bool force);
  void sign_recovery(Recovery& recovery) { council_.sign_recovery(recovery); }

 private:
  void send(const NodeId& to, ByteSpan message) override { mesh_.send(to, message); }
  bool connected(const NodeId& peer) override { return mesh_.connected(peer); }
  bool store_now(const VoteRecord& record) override { return votes_.store_now(record); }
  void store(const VoteRecord& record, Agreement::Stored done) override {
    votes_.store(record, std::move(done));
  }
  std::vector<wire::Wish> wishes() override;
  std::vector<wire::CapacityStep> capacities() override {
    return scanner_ ? scanner_->steps() : std::vector<wire::CapacityStep>();
  }
  wire::LateMarkChanges late_marks() override { return census_.late_marks(); }
  std::vector<wire::Place> failed_stores() override { return census_.failed_stores(); }

  void listen(const Options& options);
  void listen_as(const AuthorityCard& card);
  void listen_at(const Endpoint& address);
  std::vector<Peer> sources();
  void roster_changed();
  std::optional<std::string> unreachable(const wire::Motion& motion);
  bool invited(const NodeId& peer) const;
  std::optional<std::string> unproven_fork() const;
  std::optional<std::string> trouble() const;

  Loop& loop_;
  const Path state_;
  const NodeKey key_;
  // With no addresses given, it listens wherever the roster says that it does.
  const bool follows_card_;
  std::set<Endpoint> listening_;
  Random random_;
  RosterView view_;
  Motions motions_;
  Withdrawals withdrawals_;
  VoteFile votes_;
  Height logged_height_;
  std::vector<AuthorityCard> logged_authorities_ = view_->authorities();
  Time advanced_at_;
  Links links_;
  FeedServer feed_;
  Census census_;
  AddressCheck addresses_;
  CheckInDesk reception_;
  Branches branches_;
  Mesh mesh_;
  Signposts signposts_;
  std::optional<Scanner> scanner_;
  Council council_;
  Follower follower_;
  RosterView::Subscription subscription_;
};

Authority::Parts::Parts(Loop& loop, const Options& options)
    : loop_(loop),
      state_(options.state),
      key_(require_key(state_)),
      follows_card_(options.listen.empty()),
      view_(loop, options.network, state_),
      motions_(state_ / "motions", view_),
      withdrawals_(loop, view_),
      votes_(loop, view_, state_),
      logged_height_(view_->height()),
      advanced_at_(loop.now()),
      links_(loop, {.identity = key_, .source = options.source}),
      feed_(loop, links_, view_),
      census_(loop, view_, std::bind_front(&Links::probe_address, &links_)),
      addresses_(loop, std::bind_front(&Links::probe_address, &links_)),
      reception_(loop, links_, view_, census_),
      branches_(loop, links_, view_, random_, reception_),
      mesh_(loop, links_, view_, id(), std::bind_front(&Parts::invited, this)),
      signposts_(loop, links_, view_, random_, reception_, id(), state_),
      council_(loop, random_, *this, view_, key_, votes_.restore(id())),
      follower_(loop, links_, view_, random_,
                {.sources = [this] { return sources(); },
                 .self = id(),
                 .fallbacks = options.network.fallbacks}),
      subscription_(view_.subscribe([this] { roster_changed(); })) {
  view_.keep_archive(state_ / "history");
  links_.heed_departures([this](const NodeId& node) { return view_->lists(node); });
  links_.sort_callers({.is_listed = [this](const NodeId& node) { return view_->lists(node); },
                       .may_be_pinned = [] { return false; }});
  census_.on_change = [this] { council_.reconsider(); };
  reception_.on_ahead = [this] { follower_.refresh(); };
  mesh_.on_message = [this](const NodeId& from, ByteSpan message) {
    council_.receive(from, message);
  };
  signposts_.on_source = [this] { follower_.refresh(); };
  mesh_.on_stranger = [this](auto channel) { signposts_.accept(std::move(channel)); };
  mesh_.on_opened = [this](const NodeId& peer) { council_.repeat_to(peer); };
  if (options.measures) {
    scanner_.emplace(loop, view_,
                     Scanner::Options{id(), state_ / "capacities", options.source,
                                      [this] { return trouble().has_value(); },
                                      [this] { return census_.load().in_use; }});
  }
  listen(options);
}

void Authority::Parts::listen(const Options& options) {
  for (const Endpoint& endpoint : options.listen) listen_at(endpoint);
  if (!follows_card_) return;
  const AuthorityCard* card = find_by_id(view_->authorities(), id());
  // A founder that has been voted out still gives new nodes the roster.
  if (card == nullptr) card = find_by_id(options.network.authorities, id());
  if (card == nullptr) {
    throw UsageError("the network does not name this authority's key yet, so give --listen");
  }
  listen_as(*card);
}

void Authority::Parts::listen_as(const AuthorityCard& card) {
  for (Endpoint address : card.addresses) {
    if (!address.is_loopback())
      std::fill(address.ip.end() - (address.is_v4() ? 4 : 16), address.ip.end(), 0);
    if (!listening_.contains(address)) listen_at(address);
  }
}

void Authority::Parts::listen_at(const Endpoint& address) {
  log::info("listening on {}", links_.listen(address).to_string());
  listening_.insert(address);
}

// Relays keep the roster too, so it survives the loss of every authority's disk. With none ahead,
// the follower asks the other authorities.
std::vector<Peer> Authority::Parts::sources() {
  std::vector<Peer> peers = reception_.ahead();
  std::ranges::copy(signposts_.sources(), std::back_inserter(peers));
  std::ranges::shuffle(peers, random_);
  return peers;
}

void Authority::Parts::roster_changed() {
  if (std::exchange(logged_height_, view_->height()) == view_->height()) return;
  advanced_at_ = loop_.now();
  log::debug("entry {}: {} relays up, {} rings", view_->height(), view_->count(Purpose::kAny),
             view_->rings().size());
  const auto before = std::exchange(logged_authorities_, view_->authorities());
  const auto tell = [](const auto& these, const auto& not_those, std::string_view what) {
    for (const AuthorityCard& card : these) {
      if (find_by_id(not_those, card.id) == nullptr)
        log::warning("authority {} {}", to_text(card.id), what);
    }
  };
  tell(before, logged_authorities_, "has been voted out");
  tell(logged_authorities_, before, "has been voted in");
  const AuthorityCard* card = find_by_id(logged_authorities_, id());
  try {
    motions_.review();
    if (follows_card_ && card != nullptr) listen_as(*card);
  } catch (const Error& error) {
    log::warning("{}", error.what());
  }
}

void Authority::Parts::support(const wire::Motion& motion) {
  motions_.vote(motion, true);
  withdrawals_.forget(motion);
  council_.reconsider();
}

void Authority::Parts::withdraw(const wire::Motion& motion, Withdrawals::Done done) {
  const bool waiting = std::ranges::count(motions_.all(), motion) > 0;
  // Even if it is not, since a vote whose outcome was unknown may be on the disk.
  motions_.vote(motion, false);
  if (waiting) withdrawals_.note(motion);
  council_.reconsider();
  withdrawals_.await(motion, std::move(done));
}

std::optional<std::string> Authority::Parts::unreachable(const wire::Motion& motion) {
  const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
  if (swap == nullptr || !swap->joining) return std::nullopt;
  // A machine behind NAT may not reach its own address, so others check it where there are any.
  const bool left_to_others = swap->joining->id == id() && view_->authorities().size() > 1;
  if (left_to_others || addresses_.answers(*swap->joining)) {
    return std::nullopt;
  }
  return "nothing answers with the card's key at its address";
}

std::vector<wire::Wish> Authority::Parts::wishes() {
  std::vector<wire::Motion> motions = motions_.all();
  std::erase_if(motions, [this](const auto& motion) {
    return unreachable(motion) || too_early(view_->state(), motion);
  });
  return census_.wishes(motions);
}

std::optional<std::string> Authority::Parts::obstacle(const wire::Motion& motion) {
  if (auto why = unreachable(motion)) return why;
  if (auto why = too_early(view_->state(), motion)) return why;
  const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
  return swap != nullptr ? council_.obstacle(*swap) : std::nullopt;
}

bool Authority::Parts::invited(const NodeId& peer) const {
  return std::ranges::any_of(motions_.all(), [&](const wire::Motion& motion) {
    const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
    return swap != nullptr && swap->joining && swap->joining->id == peer;
  });
}

Recovery Authority::Parts::draft_recovery(const Bytes& parent, bool force) {
  const WallTime now = view_.time_confirmed() ? view_.now() : loop_.wall();
  const auto ready = [this](const AuthorityCard& card) { return council_.ready(card.id); };
  const bool others_vote =
      !view_.forked() && std::cmp_greater_equal(std::ranges::count_if(view_->authorities(), ready),
                                                quorum_of(view_->authorities().size()));
  if ((council_.voting() || others_vote) && std::chrono::abs(now - view_->time()) < kStalled) {
    throw Error(unproven_fork().value_or(
        "an entry was signed moments ago, so the roster seems to need no recovery"));
  }
  return draft_without_loss({view_, council_, branches_, reception_}, parent, force);
}

// Its own handovers may have retired the keys that would prove it. Relays can lie, so their word
// stops nothing.
std::optional<std::string> Authority::Parts::unproven_fork() const {
  const std::size_t claims = view_.forked() ? 0 : reception_.forked();
  if (3 * claims <= view_->count(Purpose::kAny)) return std::nullopt;
  return fmt::format(
      "{} relays say that the roster has forked, which this authority cannot confirm; if that "
      "lasts and it follows a change of authorities, {}",
      claims, kForgetHandover);
}

std::optional<std::string> Authority::Parts::trouble() const {
  const bool stalled = view_->height() == 0 || loop_.now() > advanced_at_ + kStalled;
  // A signed time cannot be waited out, and would pass for a jump of this machine's clock.
  if (stalled && !view_.forked() && view_->time() > loop_.wall() + kLongestLead) {
    return "the roster has stopped at a time past its clock; if that clock is right, the roster "
           "waits for a recovery entry; see 'lanternhouse recovery draft --help'";
  }
  if (auto why = view_.trouble()) return why;
  if (auto why = unproven_fork()) return why;
  if (!council_.member()) return "the roster does not name this authority";
  if (votes_.failure()) return "not voting: " + *votes_.failure();
  const std::size_t all = view_->authorities().size();
  std::size_t heard = 1;
  for (const auto& [peer, colleague] : council_.colleagues())
    heard += council_.in_touch(colleague) ? 1 : 0;
  if (heard < quorum_of(all)) {
    return fmt::format("in touch with only {} of {} authorities, and {} are needed", heard, all,
                       quorum_of(all));
  }
  if (auto why = council_.abstention()) return why;
  if (!council_.voting()) return "catching up before it votes";
  if (stalled) return "the authorities have agreed on no entry lately";
  if (census_.doubts_itself()) {
    return "it misses over a third of the relays, and suspects its own connection";
  }
  return std::nullopt;
}

Json Authority::Parts::status() const {
  const auto why = trouble();
  const Roster& roster = *view_.current();
  const auto clock = view_.clock_complaint();
  const auto notice = view_.upgrade_notice();
  Json unheard = Json::array();
  for (const auto& [peer, colleague] : council_.colleagues()) {
    if (!council_.in_touch(colleague)) unheard.push_back(to_text(peer));
  }
  return {{"healthy", !why},
          {"trouble", why ? Json(*why) : Json()},
          {"id", to_text(id())},
          {"voting", council_.ready(id())},
          {"height", roster.height()},
          {"epoch", epoch_of(roster.height())},
          {"forked", view_.forked()},
          {"head", to_hex(view_.chain().head().bytes)},
          {"usable", is_usable(view_, &census_, why.has_value())},
          {"relays", roster.relays().size()},
          {"relays_up", roster.count(Purpose::kAny)},
          {"relays_heard", reception_.heard(roster)},
          {"rings", rings_status(roster)},
          {"authorities", colleagues_status(roster, council_)},
          {"out_of_touch", unheard},
          {"motions", motions_.all().size()},
          {"upgrade", notice ? Json(*notice) : Json()},
          {"clock", clock ? Json(*clock) : Json()}};
}

Authority::Authority(Loop& loop, const Options& options)
    : parts_(std::make_unique<Parts>(loop, options)) {}
Authority::~Authority() = default;

const NodeId& Authority::id() const { return parts_->id(); }
Json Authority::status() const { return parts_->status(); }
Json Authority::totals() const { return parts_->totals(); }
const RosterView& Authority::view() const { return parts_->view(); }
const std::vector<wire::Motion>& Authority::motions() const { return parts_->motions(); }
std::vector<wire::Motion> Authority::motions_of(const NodeId& authority) const {
  return parts_->motions_of(authority);
}
std::string Authority::contact_of(const NodeId& relay) const { return parts_->contact_of(relay); }
void Authority::support(const wire::Motion& motion) { parts_->support(motion); }
void Authority::withdraw(const wire::Motion& motion, Withdrawals::Done done) {
  parts_->withdraw(motion, std::move(done));
}
std::optional<std::string> Authority::obstacle(const wire::Motion& motion) const {
  return parts_->obstacle(motion);
}
Recovery Authority::draft_recovery(const Bytes& parent, bool force) {
  return parts_->draft_recovery(parent, force);
}
void Authority::sign_recovery(Recovery& recovery) { parts_->sign_recovery(recovery); }

}  // namespace lh
