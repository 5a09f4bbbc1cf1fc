#pragma once

#include <set>

#include "dirstore/server.h"
#include "feed/check_in.h"
#include "feed/leap_check.h"
#include "feed/server.h"
#include "relay/intro_point.h"
#include "relay/load_meter.h"
#include "relay/quota.h"
#include "relay/switchboard.h"
#include "runtime/loop.h"

namespace lh {

// Loads the identity key in a relay's state folder, or makes one.
NodeKey relay_key(const Path& state);
inline NodeId init_relay(const Path& state) { return relay_key(state).public_key(); }

// The relay daemon: all its roles, put together. It never logs or stores the network address of
// anything but a relay or an authority.
class Relay {
 public:
  struct Options {
    NetworkFile network;
    Path state;
    std::vector<Endpoint> listen;
    // See CheckIn::Options::addresses.
    std::vector<Endpoint> advertise;
    // Bytes a second; 0 for no limit.
    std::uint64_t bandwidth = 0;
    // Bytes sent and received in a month; 0 for no limit. See rate_within for `bandwidth`.
    std::uint64_t quota = 0;
    std::string family;
    std::string contact;
    // Of authorities that have moved.
    std::vector<AuthorityCard> cards;
    // Bytes for circuits and their queued cells.
    std::size_t memory = std::size_t{256} << 20;
    // Bytes of descriptors.
    std::uint64_t storage = DirectoryServer::kDefaultStorage;
    // See RosterView.
    std::shared_ptr<Chain> chain;
  };

  Relay(Loop& loop, const Options& options);

  const NodeId& id() const { return id_; }
  const RosterView& roster() const { return roster_; }
  const Follower& follower() const { return follower_; }
  Json status() const;
  // As in Options. If it throws Error for a damaged count, nothing has changed.
  void set_limits(std::uint64_t bandwidth, std::uint64_t quota);
  // Advertises another address in place of one.
  void move(const Endpoint& from, const Endpoint& to) { check_in_.move(from, to); }
  // Listens at another address. The former stays open, since rosters list it for a while yet.
  // If it throws Error, nothing has changed.
  void move_port(const Endpoint& from, const Endpoint& to);

 private:
  std::optional<std::string> network_trouble() const;
  std::optional<Listing> listing_of(const NodeId& id) const;
  std::optional<Peer> draw(Purpose purpose);
  void probe_down_or_restarted();
  void reconnect(const NodeId& id, int tries);
  RelayClass own_class() const;
  std::uint64_t measured_rate() const;
  void set_quota(std::uint64_t quota);
  void open_within_quota();

  Loop& loop_;
  const Path state_;
  std::vector<Endpoint> ports_;
  // Those, and any that it has moved from.
  std::vector<Endpoint> open_ports_;
  const NodeKey key_;
  const NodeId id_;
  Random random_;
  const Incarnation incarnation_;
  std::set<NodeId> reconnecting_;
  Links links_;
  RosterView roster_;
  Follower follower_;
  LeapCheck leap_check_;
  FeedServer feed_;
  DirectoryServer directory_;
  Workers puzzles_;
  IntroPoint intro_point_;
  HandshakeKeys keys_;
  Switchboard switchboard_;
  LoadMeter load_{loop_.now()};
  CheckIn check_in_;
  RosterPtr seen_;
  RosterView::Subscription subscription_;
  std::optional<Quota> quota_;
  bool listening_ = false;
  std::optional<std::string> port_trouble_;
};

}  // namespace lh
