#include "authority/authority.h"

#include <nlohmann/json.hpp>
#include <set>

#include "authority/address_check.h"
#include "authority/branches.h"
#include "authority/council.h"
#include "authority/decide.h"
#include "authority/mesh.h"
#include "authority/reception.h"
#include "authority/signposts.h"
#include "base/error.h"
#include "base/log.h"
#include "crypto/key_file.h"
#include "feed/enrolment.h"
#include "feed/follower.h"
#include "feed/server.h"
#include "roster/edit.h"
#include "roster/format1.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr std::string_view kKeyKind = "authority";
constexpr std::size_t kMostMotions = 4096;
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

struct StoredVotes {
  static constexpr std::string_view kFormat = "votes 1";
  // Before 0.3.0, zeros stood for a key that had never voted anywhere.
  Digest network;
  VoteRecord record;
  LH_FIELDS(network, record)
};

// In place of the record, until the first vote. It names the key, since an older one may be
// restored over it.
struct UnusedKey {
  static constexpr std::string_view kFormat = "unused-key 1";
  NodeId id;
  LH_FIELDS(id)
};

struct StoredMotions {
  static constexpr std::string_view kFormat = "motions 3";
  std::vector<wire::Motion> motions;
  // Up to this height, none had been carried since its vote was cast.
  Height checked = 0;
  LH_FIELDS(motions, checked)
};

// Release 0.2.0's.
struct StoredMotions2 {
  static constexpr std::string_view kFormat = "motions 2";
  std::vector<wire::Motion> motions;
  LH_FIELDS(motions)
};

StoredMotions restore_motions(const Path& path, const Parameters& parameters) {
  if (auto old = format1::restore_motions(path, parameters)) return {std::move(*old)};
  if (auto old = wire::restore_if_in_format<StoredMotions2>(path)) return {std::move(old->motions)};
  return wire::restore<StoredMotions>(path).value_or(StoredMotions{});
}

// A record that cannot be trusted is the same as none: the authority rejoins with care.
std::optional<VoteRecord> restore_votes(const Path& path, const Digest& network, const NodeId& id) {
  try {
    if (const auto unused = wire::restore_if_in_format<UnusedKey>(path)) {
      return unused->id == id ? std::optional(VoteRecord{}) : std::nullopt;
    }
    const auto stored = wire::restore<StoredVotes>(path);
    if (stored && (stored->network == network || stored->network == Digest{}))
      return stored->record;
  } catch (const Error& error) {
    log::warning("ignoring the record of votes: {}", error.what());
  }
  return std::nullopt;
}

}  // namespace

NodeId init_authority(const Path& state, const Secret& seed) {
  make_private_folder(state);
  if (create_key(key_path(state), kKeyKind, seed)) {
    wire::save(state / "votes", UnusedKey{NodeKey(seed).public_key()});
  }
  return require_key(state).public_key();
}

class Authority::Parts final : Council::World {
 public:
  Parts(Loop& loop, const Options& options);

  const NodeId& id() const { return key_.public_key(); }
  const Roster& roster() const { return *view_.current(); }
  const std::vector<wire::Motion>& motions() const { return motions_.motions; }
  Json status() const;
  std::vector<wire::Motion> motions_of(const NodeId& authority) const {
    const auto colleague = council_.colleagues().find(authority);
    if (colleague == council_.colleagues().end()) return {};
    std::vector<wire::Motion> motions = colleague->second.motions;
    std::erase_if(motions, [this](const auto& it) { return !applicable(view_->state(), it); });
    return motions;
  }
  std::string contact_of(const NodeId& relay) const { return reception_.contact_of(relay); }
  void vote(const wire::Motion& motion, bool in_favour);
  std::optional<std::string> obstacle(const wire::Motion& motion);
  Recovery draft_recovery(const Bytes& parent, bool force);
  void sign_recovery(Recovery& recovery) { council_.sign_recovery(recovery); }

 private:
  void send(const NodeId& to, ByteSpan message) override { mesh_.send(to, message); }
  bool connected(const NodeId& peer) override { return mesh_.connected(peer); }
  bool store_now(const VoteRecord& record) override;
  void store(const VoteRecord& record, Agreement::Stored done) override;
  std::vector<wire::Wish> wishes() override;

  Bytes stored_form(const VoteRecord& record) const {
    return wire::stored_form(StoredVotes{view_.chain().network(), record});
  }
  bool note_stored(bool with_roster);
  void save_motions(const StoredMotions& motions);
  void drop_carried_motions();
  bool is_usable(bool stalled) const;
  void listen(const Options& options);
  void listen_as(const AuthorityCard& card);
  void listen_at(const Endpoint& address);
  std::vector<Peer> sources();
  void roster_changed();
  std::optional<std::string> unreachable(const wire::Motion& motion);
  bool invited(const NodeId& peer) const;
  std::optional<std::string> trouble() const;

  Loop& loop_;
  const Path state_;
  const NodeKey key_;
  // With no addresses given, it listens wherever the roster says that it does.
  const bool follows_card_;
  std::set<Endpoint> listening_;
  Random random_;
  StoredMotions motions_;
  // After a failed write the file may hold either list.
  bool motions_unsaved_ = false;
  SavedFile votes_{loop_, state_ / "votes"};
  std::optional<std::string> disk_trouble_;
  RosterView view_;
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
  Council council_;
  Follower follower_;
  RosterView::Subscription subscription_;
};

Authority::Parts::Parts(Loop& loop, const Options& options)
    : loop_(loop),
      state_(options.state),
      key_(require_key(state_)),
      follows_card_(options.listen.empty()),
      motions_(restore_motions(state_ / "motions", options.network.parameters)),
      view_(loop, options.network, state_),
      logged_height_(view_->height()),
      advanced_at_(loop.now()),
      links_(loop, {.identity = key_, .source = options.source}),
      feed_(loop, links_, view_),
      census_(loop, view_, std::bind_front(&Links::probe_address, &links_)),
      addresses_(loop, std::bind_front(&Links::probe_address, &links_)),
      reception_(loop, links_, view_, census_),
      branches_(loop, links_, view_, random_, reception_),
      mesh_(loop, links_, view_, id(), std::bind_front(&Parts::invited, this)),
      signposts_(loop, links_, view_, id()),
      council_(loop, random_, *this, view_, key_,
               restore_votes(state_ / "votes", view_.chain().network(), id())),
      follower_(loop, links_, view_, random_,
                {.sources = [this] { return sources(); },
                 .self = id(),
                 .fallbacks = options.network.fallbacks}),
      subscription_(view_.subscribe([this] { roster_changed(); })) {
  view_.keep_archive(state_ / "history");
  census_.on_change = [this] { council_.reconsider(); };
  reception_.on_ahead = [this] { follower_.refresh(); };
  mesh_.on_message = [this](const NodeId& from, ByteSpan message) {
    council_.receive(from, message);
  };
  signposts_.on_source = [this] { follower_.refresh(); };
  mesh_.on_stranger = [this](auto channel) { signposts_.accept(std::move(channel)); };
  mesh_.on_opened = [this](const NodeId& peer) { council_.repeat_to(peer); };
  drop_carried_motions();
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

bool Authority::Parts::store_now(const VoteRecord& record) {
  if (!view_.store()) return note_stored(false);
  static_cast<void>(votes_.save_now(stored_form(record)));
  return note_stored(true);
}

// A record that reaches the disk without its roster is safe: it holds back votes until the roster
// has caught up.
void Authority::Parts::store(const VoteRecord& record, Agreement::Stored done) {
  view_.store_soon();
  votes_.save(stored_form(record),
              [this, done = std::move(done), rank = view_.chain().rank()](const auto& /*failure*/) {
                done(note_stored(view_.stored_rank() >= rank));
              });
}

bool Authority::Parts::note_stored(bool with_roster) {
  const auto failure = with_roster ? votes_.failure() : "the roster cannot be stored";
  if (failure && !disk_trouble_) log::error("not voting: {}", *failure);
  disk_trouble_ = failure;
  return !failure;
}

void Authority::Parts::save_motions(const StoredMotions& motions) {
  motions_unsaved_ = true;
  wire::save(state_ / "motions", motions);
  motions_unsaved_ = false;
}

// One that was carried and undone in this authority's absence would apply again.
void Authority::Parts::drop_carried_motions() {
  const RosterState& state = view_->state();
  const bool news = !state.carried.empty() && state.carried.back().height > motions_.checked;
  if (!news || motions_.motions.empty()) return;
  std::erase_if(motions_.motions, [&](const wire::Motion& motion) {
    return may_have_been_carried(state, motion, motions_.checked);
  });
  motions_.checked = state.height;
  motions_unsaved_ = true;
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
  drop_carried_motions();
  const auto moot = [this](const auto& motion) { return !applicable(view_->state(), motion); };
  const AuthorityCard* card = find_by_id(logged_authorities_, id());
  try {
    if (std::erase_if(motions_.motions, moot) > 0 || motions_unsaved_) save_motions(motions_);
    if (follows_card_ && card != nullptr) listen_as(*card);
  } catch (const Error& error) {
    log::warning("{}", error.what());
  }
}

void Authority::Parts::vote(const wire::Motion& motion, bool in_favour) {
  drop_carried_motions();
  StoredMotions changed{motions_.motions, std::max(motions_.checked, view_->height())};
  std::erase(changed.motions, motion);
  if (in_favour) {
    if (!applicable(view_->state(), motion)) {
      throw Error("that motion would change nothing; it may have been carried already");
    }
    if (changed.motions.size() >= kMostMotions) throw Error("too many motions are waiting");
    const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
    if (swap != nullptr && swap->joining)
      NetworkFile::create({*swap->joining}, view_->parameters());
    changed.motions.push_back(motion);
  }
  save_motions(changed);
  motions_ = std::move(changed);
  council_.reconsider();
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
  std::vector<wire::Motion> motions = motions_.motions;
  std::erase_if(motions, [this](const auto& motion) { return unreachable(motion).has_value(); });
  return census_.wishes(motions);
}

std::optional<std::string> Authority::Parts::obstacle(const wire::Motion& motion) {
  if (auto why = unreachable(motion)) return why;
  const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
  return swap != nullptr ? council_.obstacle(*swap) : std::nullopt;
}

bool Authority::Parts::invited(const NodeId& peer) const {
  return std::ranges::any_of(motions_.motions, [&](const wire::Motion& motion) {
    const auto* swap = std::get_if<wire::ReplaceAuthority>(&motion);
    return swap != nullptr && swap->joining && swap->joining->id == peer;
  });
}

Recovery Authority::Parts::draft_recovery(const Bytes& parent, bool force) {
  const WallTime now = view_.time_confirmed() ? view_.now() : loop_.wall();
  if (council_.voting() && std::chrono::abs(now - view_->time()) < kStalled) {
    throw Error("an entry was signed moments ago, so the roster seems to need no recovery");
  }
  Recovery recovery = council_.draft_recovery(parent);
  Chain chosen = parent_of(recovery, view_.chain().network_file());
  if (view_.forked()) {
    // A node's file can be minutes behind it, so that names only the branch.
    chosen = branches_.most_followed(parent.empty() ? std::nullopt : std::optional(chosen));
    recovery = council_.draft_recovery(chosen.update_from(0));
  }
  const Height height = chosen.roster()->height();
  // Relays that have no roster cannot show that no other has one.
  if (!force && height == 0) {
    throw Error(
        "this authority has no roster, so the entry would found the network anew, without its "
        "relays, rulings and descriptors; wait for a relay to bring one, or give --force if the "
        "network has never had one or every copy is lost");
  }
  const std::size_t far = view_.forked() && !parent.empty() ? branches_.far_past(chosen) : 0;
  if (!force && far > 0) {
    throw Error(fmt::format(
        "newer entries could be lost: {} relays are too far past entry {} to tell whether they "
        "follow it; give --from a newer file, or --force if they are on a branch to be dropped",
        far, height));
  }
  const std::size_t up = chosen.roster()->count(Purpose::kAny);
  const std::size_t heard = reception_.heard(*chosen.roster());
  const std::size_t ahead = reception_.ahead().size() + (view_.forked() ? branches_.unread() : 0);
  if (!force && (2 * heard <= up || ahead > 0)) {
    throw Error(fmt::format(
        "a newer entry could be lost: {} of {} relays have been heard, and {} claim a newer one; "
        "wait a little, or give --force if they are gone or lying",
        heard, up, ahead));
  }
  return recovery;
}

std::optional<std::string> Authority::Parts::trouble() const {
  if (auto why = view_.trouble()) return why;
  if (!council_.member()) return "the roster does not name this authority";
  if (disk_trouble_) return "not voting: " + *disk_trouble_;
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
  if (view_->height() == 0 || loop_.now() > advanced_at_ + kStalled) {
    return "the authorities have agreed on no entry lately";
  }
  if (census_.doubts_itself()) {
    return "it misses over a third of the relays, and suspects its own connection";
  }
  return std::nullopt;
}

// While the roster is `stalled`, or too few directories are up for a ring, visits go by a derived
// one.
bool Authority::Parts::is_usable(bool stalled) const {
  const Roster& roster = *view_.current();
  const Period period = roster.calendar().period_at(view_.now());
  RingPtr ring = roster.ring(period);
  if (!ring && (stalled || !RosterEdit(roster).can_fill_ring())) ring = view_.ring(period);
  const auto alive = [&](const RelayInfo& relay) {
    return relay.up() && !census_.in_doubt(relay.id);
  };
  const auto serves = [&](const RelayInfo& relay) { return alive(relay) && ring->has(relay.id); };
  const auto has_guard = [&](Colour colour) {
    return std::ranges::any_of(roster.relays(), [&](const RelayInfo& relay) {
      return usable(relay, Purpose::kGuard) && relay.colour == colour && alive(relay);
    });
  };
  return ring &&
         std::cmp_greater_equal(std::ranges::count_if(roster.relays(), serves),
                                roster.parameters().k) &&
         has_guard(Colour::kAmber) && has_guard(Colour::kBlue);
}

Json Authority::Parts::status() const {
  const auto why = trouble();
  const Roster& roster = *view_.current();
  Json others = Json::array();
  for (const auto& [peer, colleague] : council_.colleagues()) {
    Json hears = Json::array();
    for (std::size_t index = 0; index < roster.authorities().size(); ++index) {
      if ((colleague.hears >> index & 1) != 0)
        hears.push_back(to_text(roster.authorities()[index].id));
    }
    others.push_back({{"id", to_text(peer)},
                      {"hears", hears},
                      {"in_touch", council_.in_touch(colleague)},
                      {"voting", council_.ready(peer)},
                      {"height", colleague.height - std::min<Height>(colleague.height, 1)},
                      {"version", format_version(colleague.software)}});
  }
  Json rings = Json::array();
  for (const RingPtr& ring : roster.rings()) {
    rings.push_back({{"period", static_cast<std::uint64_t>(ring->period())},
                     {"seed", to_hex(ring->seed().bytes)},
                     {"members", ring->members()},
                     {"removed", ring->record().removed.size()}});
  }
  const auto clock = view_.clock_complaint();
  return {{"healthy", !why},
          {"trouble", why ? Json(*why) : Json()},
          {"id", to_text(id())},
          {"voting", council_.ready(id())},
          {"height", roster.height()},
          {"epoch", epoch_of(roster.height())},
          {"forked", view_.forked()},
          {"head", to_hex(view_.chain().head().bytes)},
          {"usable", is_usable(why.has_value())},
          {"relays", roster.relays().size()},
          {"relays_up", roster.count(Purpose::kAny)},
          {"relays_heard", reception_.heard(roster)},
          {"rings", rings},
          {"authorities", others},
          {"motions", motions_.motions.size()},
          {"clock", clock ? Json(*clock) : Json()}};
}

Authority::Authority(Loop& loop, const Options& options)
    : parts_(std::make_unique<Parts>(loop, options)) {}
Authority::~Authority() = default;

const NodeId& Authority::id() const { return parts_->id(); }
Json Authority::status() const { return parts_->status(); }
const Roster& Authority::roster() const { return parts_->roster(); }
const std::vector<wire::Motion>& Authority::motions() const { return parts_->motions(); }
std::vector<wire::Motion> Authority::motions_of(const NodeId& authority) const {
  return parts_->motions_of(authority);
}
std::string Authority::contact_of(const NodeId& relay) const { return parts_->contact_of(relay); }
void Authority::support(const wire::Motion& motion) { parts_->vote(motion, true); }
void Authority::withdraw(const wire::Motion& motion) { parts_->vote(motion, false); }
std::optional<std::string> Authority::obstacle(const wire::Motion& motion) const {
  return parts_->obstacle(motion);
}
Recovery Authority::draft_recovery(const Bytes& parent, bool force) {
  return parts_->draft_recovery(parent, force);
}
void Authority::sign_recovery(Recovery& recovery) { parts_->sign_recovery(recovery); }

}  // namespace lh
