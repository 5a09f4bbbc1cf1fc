// Which links a node has: dialling, admitting and retiring them.
#include "link/links.h"

#include <algorithm>

namespace lh {
namespace {

// For this long, circuits towards a peer that fell silent fail at once, while it is dialled again.
constexpr Duration kSilenceRemembered = 60s;
constexpr Duration kNearby = 2ms;
constexpr int kDrawsForLag = 4;
constexpr Duration kUnusedLife = 3min;
constexpr Duration kWatchGap = 10s;
constexpr Duration kLongestUnacknowledged = 35s;
constexpr std::size_t kMostFromOneAddress = 1024;
// Once seven tenths of the links are taken.
constexpr std::size_t kMostFromOneSite = 16;
// In fortieths of the links: how many may be firm when a stranger's becomes so, and a listed
// node's, and how many may be open before loose ones are closed. The last tenth is needed to dial.
constexpr std::size_t kParts = 40;
constexpr std::size_t kPartsForStrangers = 34;
constexpr std::size_t kPartsForListed = 35;
constexpr std::size_t kPartsForCallers = 36;

// Some descriptors are left for the store, the control socket and files.
std::size_t most_links(std::size_t files) { return files - std::min<std::size_t>(32, files / 2); }

// A quiet service's points send nothing, and it is offline until it learns that they have broken.
// Among few links, one may carry them all. Among many, keep-alives would be a tenth of the packets.
std::chrono::seconds keep_alive_among(std::size_t used_links) {
  constexpr std::size_t kFewLinks = 32;
  const auto times = static_cast<int>(std::bit_ceil(std::max(used_links, kFewLinks)) / kFewLinks);
  return std::min(25s * times * times, FrameStream::kKeepAlive);
}

}  // namespace

Links::Links(Loop& loop, Options options)
    : loop_(loop), options_(std::move(options)), most_links_(most_links(loop.open_file_limit())) {
  if (options_.identity) identity_.emplace(*options_.identity);
}

Links::~Links() = default;

Endpoint Links::listen(const Endpoint& endpoint) {
  if (!review_.running()) review();
  if (!sweep_.running()) close_idle_circuits();
  const auto accepted = [this](std::unique_ptr<Socket> socket) { admit(std::move(socket)); };
  return listeners_.emplace_back(loop_, endpoint, accepted).endpoint();
}

void Links::set_dormant(bool dormant) {
  dormant_ = dormant;
  if (!dormant) return;
  listeners_.clear();
  while (!links_.empty()) links_.begin()->second->close();
}

void Links::serve(Topic topic, Acceptor accept) { acceptors_[topic] = std::move(accept); }

std::unique_ptr<Channel> Links::open(const Peer& peer, Topic topic) {
  const bool circuit = topic == Topic::kCircuit;
  const bool dials_the_dead = circuit && !by_peer_.contains(peer.id) && is_down(peer.id);
  const bool may_link = !dials_the_dead || probes_.try_spend();
  if (Link* link = may_link ? link_to(peer) : nullptr) {
    if (link->can_open() && (!circuit || takes_circuits(*link))) return link->open(topic);
    if (link->silence_.marked) suspect(*link);
  }
  auto channel = std::make_unique<Channel>(nullptr, 0, topic);
  channel->fail_soon(loop_);
  return channel;
}

bool Links::is_presumed_dead(const Link& link) const {
  return (!link.established() || link.silence_.marked) && is_down(*link.peer());
}

bool Links::takes_circuits(const Link& link) const {
  const auto silent = silent_.find(*link.peer());
  const bool fell_silent =
      silent != silent_.end() && loop_.now() < silent->second + kSilenceRemembered;
  return !fell_silent && !link.silence_.stalled && !is_presumed_dead(link);
}

void Links::doubt(const NodeId& id) {
  Link* link = established_link(id);
  if (link == nullptr) return give_up_dial(id);
  link->doubt();
  if (!link->unused()) suspect(*link);
}

void Links::suspect(const NodeId& id) {
  if (Link* link = established_link(id)) suspect(*link);
}

void Links::suspect(Link& link) {
  using Ping = Link::Silence::Ping;
  if (link.silence_.ping != Ping::kNone) return;
  link.silence_.ping = Ping::kAwaitingTurn;
  probes_.enqueue([weak = link.weak_from_this()] {
    const auto due = weak.lock();
    if (!due || due->silence_.ping != Ping::kAwaitingTurn || due->closed_) return false;
    due->ping();
    return true;
  });
}

// Later, since the caller may be inside one of that link's callbacks.
void Links::close_if_unused(const NodeId& id) {
  loop_.defer(lifetime_.guard([this, id] {
    const auto found = by_peer_.find(id);
    if (found != by_peer_.end() && found->second->unused()) found->second->close();
  }));
}

void Links::give_up_dial(const NodeId& id) {
  const auto found = by_peer_.find(id);
  if (found != by_peer_.end() && !found->second->established()) found->second->close();
}

void Links::give_up_probe(const NodeId& id) {
  const auto found = by_peer_.find(id);
  if (found == by_peer_.end()) return;
  if (found->second->channels_.empty() && found->second->probes_.size() == 1) give_up_dial(id);
}

void Links::probe(const Peer& peer, std::function<void(bool)> done) {
  if (Link* link = link_to(peer)) return link->probe(std::move(done));
  loop_.defer(lifetime_.guard([done = std::move(done)] { done(false); }));
}

void Links::probe_in_turn(const Peer& peer, std::function<void(bool)> done) {
  probes_.enqueue([this, peer, done = std::move(done)] {
    probe(peer, done);
    return true;
  });
}

void Links::probe_address(const NodeId& id, const Endpoint& address,
                          std::function<void(bool)> done) {
  probe_afresh({id, {address}}, std::move(done));
}

void Links::probe_afresh(const Peer& peer, std::function<void(bool)> done) {
  const std::vector<Endpoint> addresses = allowed_addresses(peer);
  Link* link = addresses.empty() ? nullptr : add_link(peer.id);
  if (link == nullptr) return loop_.defer(lifetime_.guard([done] { done(false); }));
  link->dial(addresses);
  link->probe([weak = link->weak_from_this(), done = std::move(done)](bool alive) {
    if (const auto used = weak.lock()) used->close();
    done(alive);
  });
}

Link* Links::established_link(const NodeId& id) const {
  const auto found = by_peer_.find(id);
  return found != by_peer_.end() && found->second->established() ? found->second : nullptr;
}

std::optional<Duration> Links::round_trip(const NodeId& id) const {
  const Link* link = established_link(id);
  return link != nullptr ? std::optional(link->round_trip()) : std::nullopt;
}

std::optional<Duration> Links::quickest(const NodeId& id) const {
  const Link* link = established_link(id);
  return link != nullptr ? std::optional(link->quickest()) : std::nullopt;
}

void Links::ping(const NodeId& id) {
  Link* link = established_link(id);
  if (link != nullptr && !link->timed_since_) link->time_round_trip();
}

void Links::time_answer(const NodeId& id, Duration taken) {
  if (Link* link = established_link(id)) link->time_answer(taken);
}

Links::Load Links::load(const NodeId& id) const {
  const Link* link = established_link(id);
  if (link == nullptr) return {};
  const Throughput& cells = link->throughput_;
  const Socket::Progress tcp = link->stream_->socket().progress();
  return {.peer = id,
          .received = cells.received(),
          .rate = cells.rate(),
          .peak = cells.peak(loop_.now()),
          .room = cells.room(),
          .cell_time = cells.cell_time(),
          .backlog = cells.backlog(loop_.now()),
          .quickest = link->quickest(),
          .queue = tcp.round_trip - link->quickest(),
          .unacknowledged = tcp.unacknowledged,
          .unfinished = link->stream_->unfinished()};
}

std::vector<Links::Load> Links::loads() const {
  std::vector<Load> all;
  all.reserve(by_peer_.size());
  for (const auto& [id, link] : by_peer_) all.push_back(load(id));
  return all;
}

void Links::begin_test(const NodeId& id, Duration longest) {
  if (Link* link = established_link(id)) link->throughput_.begin_test(loop_.now() + longest);
}

void Links::end_test(const NodeId& id, double rate) {
  if (Link* link = established_link(id)) link->throughput_.end_test(loop_.now(), rate);
}

Time Links::in_touch_since(const NodeId& id) const {
  const Link* link = established_link(id);
  return link != nullptr ? link->in_touch_since() : loop_.now();
}

std::optional<Duration> Links::quiet_for(const NodeId& id) const {
  const Link* link = established_link(id);
  return link != nullptr ? std::optional(loop_.now() - link->last_heard()) : std::nullopt;
}

// The way to a peer in the same building does not pass this node's line.
std::shared_ptr<Link> Links::draw_for_lag() {
  std::shared_ptr<Link> drawn;
  for (int tries = 0; tries < kDrawsForLag && (!drawn || drawn->quickest() < kNearby); ++tries) {
    auto link = dialled_[random_.below(dialled_.size())].lock();
    if (link && !is_presumed_dead(*link)) drawn = std::move(link);
  }
  return drawn;
}

Duration Links::lag() {
  if (!dialled_.empty() && lag_.draws(loop_.now())) {
    if (const auto link = draw_for_lag()) link->sample_lag();
  }
  return lag_.mostly_bulk() ? 0s : known_lag();
}

Link* Links::add_link(const std::optional<NodeId>& peer) {
  if (dormant_) return nullptr;
  if (peer) ++traffic_.connections;
  const std::size_t most = peer ? most_links_ : most_links_ * kPartsForStrangers / kParts;
  if (links_.size() >= most) close_unused(1s, most / 50 + 1);
  if (links_.size() >= most_links_) return nullptr;
  const auto link = std::make_shared<Link>(*this, peer);
  link->number_ = links_made_++;
  links_.emplace(link->number_, link);
  // Later, since the dial may come from one of their callbacks.
  if (peer && has_too_many_loose()) loop_.defer(lifetime_.guard([this] { shed_loose(); }));
  return link.get();
}

std::vector<Endpoint> Links::allowed_addresses(const Peer& peer) const {
  std::vector<Endpoint> addresses = peer.addresses;
  std::erase_if(addresses, [&](const Endpoint& address) {
    return options_.route != nullptr && !options_.route->allows(peer.id, address);
  });
  return addresses;
}

Link* Links::link_to(const Peer& peer) {
  if (const auto found = by_peer_.find(peer.id); found != by_peer_.end()) {
    if (found->second->has_ids_left()) return found->second;
    by_peer_.erase(found);  // Its channels go on.
  }
  const std::vector<Endpoint> addresses = allowed_addresses(peer);
  Link* link = addresses.empty() ? nullptr : add_link(peer.id);
  if (link == nullptr) return nullptr;
  by_peer_.emplace(peer.id, link);
  link->dial(addresses);
  return link;
}

void Links::admit(std::unique_ptr<Socket> socket) {
  ++traffic_.connections;
  decltype(Link::origin_) origin;
  std::optional<std::size_t> subnet;
  if (const auto remote = socket->remote(); remote && remote->is_public()) {
    const auto prefix = [&](std::size_t bytes) {
      return keyed_hash(ByteSpan(remote->ip).first(remote->is_v4() ? 16 : bytes));
    };
    const auto [address, site] = origin.emplace(prefix(8), prefix(6));
    subnet = keyed_hash(ByteSpan(remote->ip).first(remote->is_v4() ? 15 : 6));
    const auto holds = [](const auto& counts, std::size_t key, std::size_t most) {
      const auto count = counts.find(key);
      return count != counts.end() && count->second >= most;
    };
    const bool scarce = links_.size() >= most_links_ * 7 / 10;
    if (holds(by_address_, address, kMostFromOneAddress)) return;
    if (scarce && holds(by_site_, site, kMostFromOneSite)) return;
  }
  Link* link = add_link(std::nullopt);
  if (link == nullptr) return;
  link->origin_ = origin;
  link->source_ = {subnet.value_or(link->number_), loop_.now()};
  if (origin) {
    ++by_address_[origin->first];
    ++by_site_[origin->second];
  }
  link->accept(std::move(socket));
  loose_.insert(link->number_);
  shed_loose();
}

// Some always fit, since only a greeting tells who is calling.
bool Links::has_too_many_loose() const {
  return links_.size() > most_links_ * kPartsForCallers / kParts &&
         loose_.size() > most_links_ / kParts + 1;
}

void Links::shed_loose() {
  while (has_too_many_loose()) links_.at(*loose_.begin())->close();
}

bool Links::is_full() const { return firm_links() >= most_links_ * kPartsForStrangers / kParts; }

// A pin keeps every stranger whom it has answered, and sets no limit on the answers: others could
// use that up, and so shut its users out.
bool Links::may_answer(const Link& link, const std::optional<NodeId>& claimed, std::size_t size) {
  const bool listed = claimed && callers_.is_listed(*claimed);
  if (!callers_.may_be_pinned()) return listed || pay_for_strangers_answer(size);
  if (is_full()) return listed;
  loose_.erase(link.number_);
  return true;
}

void Links::remember(Link& link) {
  silent_.erase(*link.peer());
  named_.emplace(*link.peer(), &link);
  // Two, since both may have dialled at once.
  if (callers_.is_listed(*link.peer()) && named_.count(*link.peer()) <= 2 &&
      firm_links() < most_links_ * kPartsForListed / kParts) {
    loose_.erase(link.number_);
  }
  // Our own dial may be stuck in the outage that this link shows to be over.
  Link* old = established_link(*link.peer());
  if (old == nullptr) by_peer_[*link.peer()] = &link;
  // Unless both dialled at once, the peer has given the old one up.
  if (old != nullptr && old->to_relay_ && loop_.now() > old->last_heard() + kWatchGap)
    suspect(*old);
}

void Links::forget(Link& link, Link::Cause cause) {
  if (link.origin_) {
    const auto [address, site] = *link.origin_;
    if (--by_address_[address] == 0) by_address_.erase(address);
    if (--by_site_[site] == 0) by_site_.erase(site);
  }
  links_.erase(link.number_);
  loose_.erase(link.number_);
  if (!link.peer()) return;
  if (cause == Link::Cause::kSilent && link.established() && !link.unused())
    on_broken(*link.peer());
  std::vector<Link*> twins;
  for (auto [named, last] = named_.equal_range(*link.peer()); named != last;) {
    if (named->second != &link) twins.push_back(named->second);
    named = named->second == &link ? named_.erase(named) : std::next(named);
  }
  const auto listed = by_peer_.find(*link.peer());
  if (listed == by_peer_.end() || listed->second != &link) return;
  if (cause == Link::Cause::kSilent) silent_[listed->first] = loop_.now();
  by_peer_.erase(listed);

  // Two relays that dialled each other at once have a second link, which may be just as dead.
  for (Link* twin : twins) {
    by_peer_.try_emplace(*link.peer(), twin);
    twin->probe([this, peer = *link.peer()](bool alive) {
      if (alive) silent_.erase(peer);
    });
  }
}

// Under pressure this takes links to relays too, since they can be dialled again.
void Links::close_unused(Duration quiet, std::size_t most) {
  std::vector<std::shared_ptr<Link>> unused;
  for (const auto& [key, link] : links_) {
    if (unused.size() == most) break;
    if (link->unused() && loop_.now() - link->last_heard() > quiet) unused.push_back(link);
  }
  for (const auto& link : unused) link->close();
}

void Links::review() {
  review_.start(kWatchGap, [this] { review(); });
  tidy();
  watch_used_links();
}

void Links::tidy() {
  const Time now = loop_.now();
  std::erase_if(silent_,
                [&](const auto& entry) { return now > entry.second + kSilenceRemembered; });
  std::erase_if(dialled_, [](const auto& link) { return link.expired(); });
  std::vector<std::shared_ptr<Link>> strangers;
  for (const auto& [key, link] : links_) {
    const bool idle = now - link->last_heard() > kUnusedLife && link->unused();
    if (link->was_listed_ && !idle) continue;
    const bool listed = link->peer() && in_roster_ && in_roster_(*link->peer());
    if (listed) link->was_listed_ = true;
    const bool stranger = !link->peer() || (link->was_listed_ && !listed);
    if (stranger && idle) strangers.push_back(link);
  }
  for (const auto& link : strangers) link->close();
}

// Origins watch their own links. Doing this by the clock saves two system calls for each circuit.
void Links::watch_used_links() {
  const auto is_used = [](const auto& entry) {
    return entry.second->to_relay_ && !entry.second->unused();
  };
  std::vector<std::shared_ptr<Link>> stuck;
  const auto before = std::exchange(unacknowledged_, {});
  const auto gap = keep_alive_among(std::ranges::count_if(named_, is_used));
  for (const auto& [key, link] : links_) {
    if (!link->established()) continue;
    const bool used = link->peer() && !link->unused();
    link->stream_->keep_alive(used ? gap : FrameStream::kKeepAlive);
    // The kernel sends no keep-alive while it repeats data, which it does for a quarter of an hour,
    // and at last two minutes apart. After a cut, a new circuit would wait for the next of those.
    if (!link->peer() || !link->overdue(kLongestUnacknowledged)) continue;
    unacknowledged_.insert(key);
    if (used && !link->silence_.awaits_pong()) link->ping();
    if (!used && before.contains(key)) stuck.push_back(link);
  }
  for (const auto& link : stuck) link->close(Link::Cause::kSilent);
}

bool Links::lags() const { return known_lag() > kNoticeableQueue; }

const Links::Acceptor* Links::acceptor(std::uint8_t topic) const {
  const auto found = acceptors_.find(static_cast<Topic>(topic));
  return found == acceptors_.end() ? nullptr : &found->second;
}

}  // namespace lh
