#include "relay/relay.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/troubles.h"
#include "crypto/key_file.h"
#include "roster/classes.h"

namespace lh {
namespace {

// Five minutes of dials that meet silence.
constexpr int kReconnections = 20;

std::vector<Endpoint> common_version_first(const Relay::Options& options) {
  std::vector<Endpoint> addresses = options.advertise;
  std::ranges::partition(addresses, [&](const Endpoint& address) {
    return has_common_version(address, options.network.authorities);
  });
  return addresses;
}

// One that is to learn its address must call the authorities by that IP version.
std::optional<Endpoint> source_of(const Relay::Options& options) {
  const Endpoint first = common_version_first(options).front();
  return is_wildcard(first) ? std::optional(Endpoint{first.ip}) : std::nullopt;
}

}  // namespace

NodeKey relay_key(const Path& state) {
  return NodeKey(load_or_create_key(state / "keys" / "node.key", "relay"));
}

Relay::Relay(Loop& loop, const Options& options)
    : loop_(loop),
      state_(options.state),
      ports_(options.listen),
      key_(relay_key(options.state)),
      id_(key_.public_key()),
      incarnation_(random_.draw<Incarnation>()),
      links_(loop, {.identity = key_,
                    .source = source_of(options),
                    .bandwidth = options.bandwidth,
                    .memory = options.memory}),
      roster_(loop, options.network, options.state, options.chain),
      follower_(loop, links_, roster_, random_,
                {.self = id_, .fallbacks = options.network.fallbacks}),
      leap_check_(loop, links_, roster_, random_, options.state),
      feed_(loop, links_, roster_),
      directory_(loop, links_, roster_, {id_, incarnation_, options.state, options.storage}),
      puzzles_(loop, 1),
      intro_point_(
          loop, random_, id_,
          [this](Task work, Task done) { puzzles_.run(std::move(work), std::move(done)); },
          std::bind_front(&DirectoryServer::handle, &directory_)),
      keys_(loop, options.state / "handshake-keys",
            [this](const DhPublic& key) {
              const RelayInfo* listed = roster_->find(id_);
              return listed != nullptr && listed->handshake_key == key;
            }),
      switchboard_(loop, links_, id_, keys_, [this](const NodeId& id) { return listing_of(id); },
                   {.directory = std::bind_front(&DirectoryServer::handle, &directory_),
                    .intro_point = std::bind_front(&IntroPoint::handle, &intro_point_),
                    .identity = key_,
                    .draw_middle = [this] { return draw(Purpose::kMiddle); },
                    .draw_guard = [this] { return draw(Purpose::kGuard); },
                    .measured_rate = [this] { return measured_rate(); }}),
      check_in_(
          loop, links_, roster_, follower_,
          {.key = key_,
           .addresses = common_version_first(options),
           .handshake_key = keys_.current(),
           .incarnation = [this] { return directory_.incarnation_to_list(); },
           .bandwidth = options.bandwidth,
           .family = options.family,
           .contact = options.contact,
           .cards = options.cards,
           .seat_health = [this] { return directory_.health(); },
           .seals_by_label = [this] { return directory_.seals_by_label(); },
           .load = [this] { return load_.report(own_class(), loop_.now(), links_.traffic().sent); },
           .stalled_at = [this] { return loop_.stalled_at(); }}),
      seen_(roster_.current()),
      subscription_(roster_.subscribe([this] { probe_down_or_restarted(); })) {
  roster_.store_with_seats();
  follower_.on_leap = [this](const Chain& left) { leap_check_.begin(left); };
  intro_point_.leases().spread = [this] { return idle_spread(*roster_.current()); };
  intro_point_.leases().refusals = [this] { return switchboard_.refused(); };
  intro_point_.leases().was_full = [this] { return switchboard_.was_full(); };
  intro_point_.heed_queues([this] {
    const LateLinks& links = switchboard_.late_links();
    return links.lags() ? std::nullopt : std::optional(links.margin());
  });
  intro_point_.heed_lag([this] { return links_.known_lag(); });
  links_.heed_marks([this](const NodeId& id) {
    const RelayInfo* relay = roster_->find(id);
    return relay != nullptr && !relay->up();
  });
  links_.heed_departures([this](const NodeId& id) { return roster_->lists(id); });
  links_.sort_callers({.is_listed = [this](const NodeId& id) { return roster_->lists(id); },
                       .may_be_pinned = [this] { return own_class() != RelayClass::kVisible; }});
  links_.on_broken = [this](const NodeId& id) { reconnect(id, kReconnections); };
  keys_.on_replaced = [this] { check_in_.set_handshake_key(keys_.current()); };
  set_quota(options.quota);
  if (port_trouble_) throw Error(*port_trouble_);
}

void Relay::set_limits(std::uint64_t bandwidth, std::uint64_t quota) {
  set_quota(quota);
  links_.set_bandwidth(bandwidth);
  check_in_.set_bandwidth(bandwidth);
}

void Relay::set_quota(std::uint64_t quota) {
  // One that is lifted is kept, since its end would wait for the disk.
  if (quota_) {
    quota_->set_most(quota);
  } else if (quota > 0) {
    quota_.emplace(loop_, links_.traffic(), quota, state_ / "traffic");
    quota_->on_count = [this] {
      if (roster_.time_confirmed()) quota_->correct_date(roster_.now());
      open_within_quota();
    };
  }
  open_within_quota();
}

void Relay::move_port(const Endpoint& from, const Endpoint& to) {
  if (listening_ && std::ranges::count(open_ports_, to) == 0) {
    links_.listen(to);
    open_ports_.push_back(to);
  }
  std::ranges::replace(ports_, from, to);
}

RelayClass Relay::own_class() const {
  const RelayInfo* own = roster_->find(id_);
  return own != nullptr ? own->relay_class : RelayClass::kNone;
}

std::uint64_t Relay::measured_rate() const {
  const RelayInfo* own = roster_->find(id_);
  return own != nullptr && own->measured ? std::uint64_t{own->capacity} * 1000 : 0;
}

// Only its senders can stop what a relay receives, so it leaves the network. One that may be pinned
// stays: or a stranger could spend a guard's quota, move its users, and watch which service blinks.
void Relay::open_within_quota() {
  const bool leaves = quota_ && quota_->spent() && own_class() == RelayClass::kVisible;
  links_.set_dormant(leaves);
  port_trouble_.reset();
  if (std::exchange(listening_, !leaves) || leaves) return;
  try {
    for (const Endpoint& port : ports_) links_.listen(port);
    open_ports_ = ports_;
  } catch (const Error& error) {
    // Another program may have taken a port meanwhile. The next count tries again.
    links_.set_dormant(true);
    listening_ = false;
    port_trouble_ = error.what();
  }
}

std::optional<Listing> Relay::listing_of(const NodeId& id) const {
  const RelayInfo* relay = roster_->find(id);
  if (relay == nullptr) return std::nullopt;
  const auto is_member = [&](const RingPtr& ring) {
    return ring->has(id) && roster_.in_season(ring->period());
  };
  const bool pinnable = relay->relay_class == RelayClass::kPinnable;
  return Listing{peer_of(*relay), pinnable,
                 pinnable && std::ranges::any_of(roster_->rings(), is_member), !pinnable};
}

std::optional<Peer> Relay::draw(Purpose purpose) {
  const RelayInfo* drawn = roster_->pick(random_, purpose);
  return drawn != nullptr ? std::optional(peer_of(*drawn)) : std::nullopt;
}

// A probe that fails closes the link, and with it the circuits that wait on a frozen relay. A
// machine that was reset told nobody, and may have come back too soon to be marked down.
void Relay::probe_down_or_restarted() {
  const RosterPtr before = std::exchange(seen_, roster_.current());
  for (const RelayInfo& relay : seen_->relays()) {
    const RelayInfo* was = before->find(relay.id);
    if (was == nullptr) continue;
    if (was->up() && !relay.up()) links_.doubt(relay.id);
    if (was->incarnation != relay.incarnation) links_.suspect(relay.id);
  }
}

// A new link makes the peer try its old one. It learns from the roster if either is marked down.
void Relay::reconnect(const NodeId& id, int tries) {
  const RelayInfo* relay = roster_->find(id);
  if (relay == nullptr || !relay->up() || !reconnecting_.insert(id).second) return;
  links_.probe_in_turn(peer_of(*relay), [this, id, tries](bool alive) {
    reconnecting_.erase(id);
    if (!alive && tries > 1) reconnect(id, tries - 1);
  });
}

// Each of these would cause the ones after it.
std::optional<std::string> Relay::network_trouble() const {
  if (port_trouble_) return port_trouble_;
  if (!listening_)
    return "its --quota has nothing left for today, so it is off the network until it has room";
  auto trouble = roster_.trouble();
  if (!trouble && roster_->height() == 0) trouble = links_.version_trouble();
  if (!trouble) trouble = check_in_.trouble();
  return trouble ? trouble : follower_.trouble();
}

Json Relay::status() const {
  const SeatPoint::Counts at_seats = intro_point_.at_seats();
  Json status{{"role", "relay"},
              {"healthy", true},
              {"id", to_hex(id_.bytes)},
              {"incarnation", to_hex(incarnation_.bytes)},
              {"roster_height", roster_->height()},
              {"listed", check_in_.listed()},
              {"authorities", check_in_.status()},
              {"links", links_.link_count()},
              {"circuits", switchboard_.circuits()},
              {"handshakes", switchboard_.handshakes()},
              {"forks", switchboard_.forks()},
              {"handshakes_refused", switchboard_.refused()},
              {"queued_bytes", links_.held_bytes()},
              {"sent_bytes", links_.traffic().sent},
              {"received_bytes", links_.traffic().received},
              {"introduction_points", intro_point_.registrations()},
              {"seat_points",
               {{"registrations", at_seats.registrations},
                {"hellos_passed_on", at_seats.passed_on},
                {"hellos_declined", at_seats.declined}}},
              {"directory", directory_.status()}};
  for (const Endpoint& address : check_in_.addresses())
    status["advertises"].push_back(address.to_string());
  if (quota_ && quota_->limits()) status["quota_used_bytes"] = quota_->used();
  // No trouble, since a supervisor may stop a relay that is unhealthy.
  if (quota_ && quota_->used_up() && listening_)
    status["quota"] = "it has used its --quota, but stays on the network, since it may be a guard";
  add_trouble(status, network_trouble());
  if (links_.is_full()) {
    add_trouble(status,
                "it turns users away for want of open files; raise its limit, as with 'ulimit -n'");
  }
  add_trouble(status, directory_.trouble());
  if (const auto notice = roster_.upgrade_notice()) status["upgrade"] = *notice;
  if (const auto complaint = roster_.clock_complaint()) status["clock"] = *complaint;
  return status;
}

}  // namespace lh
