#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/allowance.h"
#include "base/hash_map.h"
#include "base/random.h"
#include "link/lag.h"
#include "link/link.h"
#include "link/probe_budget.h"
#include "link/route.h"
#include "link/version_watch.h"
#include "wire/cell.h"

namespace lh {

// A relay or an authority, as the roster or the network file gives it.
struct Peer {
  NodeId id;
  // Tried in order.
  std::vector<Endpoint> addresses;
};

// All of one node's links. It dials when a channel needs one, and must outlive its channels.
class Links {
 public:
  struct Options {
    // Nothing for clients and hosts, which stay anonymous.
    std::optional<NodeKey> identity;
    // The address to dial from.
    std::optional<Endpoint> source;
    // Bytes a second sent on all links together; 0 for no limit.
    std::uint64_t bandwidth = 0;
    // Bytes for all channels and their queues together.
    std::size_t memory = std::size_t{64} << 20;
    // A circuit that a peer opened ends when it has carried no cell for this long, or a seventh
    // longer. An origin keeps an unused one for an hour at most.
    Duration longest_idle = 70min;
    // If set, it makes every connection, and says which may be made.
    Route* route = nullptr;
    // The connections that it accepts come from a proxy on this machine.
    bool behind_proxy = false;
    // A link that has used the ids up to this one gives way to a new link.
    std::uint32_t channel_ids = 0xffff'fff0;
  };

  // How to choose among callers when there is no room for all.
  struct Callers {
    // Whether the roster has that node.
    std::function<bool(const NodeId&)> is_listed = [](const NodeId& /*id*/) { return false; };
    // If so, any stranger may be a user who must not be pushed off.
    std::function<bool()> may_be_pinned = [] { return true; };
  };

  // Channels.
  static constexpr std::size_t kMostPerLink = 1 << 16;

  Links(Loop& loop, Options options);
  ~Links();

  // Needs an identity. Returns the address bound. Throws Error.
  Endpoint listen(const Endpoint& endpoint);
  // While it is true there is no link, and no dial. It also stops listening, until `listen`.
  void set_dormant(bool dormant);
  // In place of Options::bandwidth.
  void set_bandwidth(std::uint64_t bandwidth) {
    bandwidth_ = bandwidth;
    allowance_ = allowance_for(bandwidth);
    strangers_answers_ = allowance_for(bandwidth / 2);
  }
  std::uint64_t bandwidth() const { return bandwidth_; }
  void sort_callers(Callers callers) { callers_ = std::move(callers); }
  // Puts the links to relays under one window: see CongestionWindow.
  void share_window(std::function<bool(const NodeId&)> is_relay) {
    is_relay_ = std::move(is_relay);
  }
  // A circuit towards a peer that the roster marks down fails at once, unless its link answers. It
  // is still dialled, within the ProbeBudget, since the mark may be wrong.
  void heed_marks(std::function<bool(const NodeId&)> is_down) { is_down_ = std::move(is_down); }
  // An unused link to a node that has left the roster is closed, as a stranger's is. Nothing else
  // would end one to a frozen process, since its kernel answers keep-alives.
  void heed_departures(std::function<bool(const NodeId&)> in_roster) {
    in_roster_ = std::move(in_roster);
  }
  // The roster has just marked it down. Its link is pinged with the next cell that it carries. One
  // that has idle circuits becomes a suspect.
  void doubt(const NodeId& id);
  // Pings that peer within the ProbeBudget, if there is a link to it that stays silent until then.
  void suspect(const NodeId& id);
  // Takes the channels that peers open for `topic`. Others are closed.
  void serve(Topic topic, std::function<void(std::unique_ptr<Channel>)> accept);

  // Whether the route allows any of its addresses.
  bool may_dial(const Peer& peer) const { return !allowed_addresses(peer).empty(); }
  // Usable at once. It closes if the peer cannot be reached, or is not who it should be.
  std::unique_ptr<Channel> open(const Peer& peer, Topic topic);

  // Ends the link to that peer, or the dial, unless something waits on it.
  void close_if_unused(const NodeId& id);
  // Ends a dial that is still under way, and with it whatever waits on it.
  void give_up_dial(const NodeId& id);
  // The same, if only one probe does.
  void give_up_probe(const NodeId& id);
  // Not through a proxy or a transport.
  bool dials_directly() const { return options_.route == nullptr || options_.route->is_direct(); }

  // Pings a peer if there is an open link to it. The link is kept whether or not a pong comes.
  void ping(const NodeId& id);
  // Pings a peer, dialling if need be. A peer that stays silent loses its link: after about 3 s if
  // this node has an identity, and else 10. A relay waits 15 s for TCP to deliver the ping.
  void probe(const Peer& peer, std::function<void(bool alive)> done);
  // The same within the ProbeBudget.
  void probe_in_turn(const Peer& peer, std::function<void(bool alive)> done);
  // A link that had channels has ended in silence, so its peer may think that they are whole.
  Callback<const NodeId&> on_broken;
  // A probe on a new connection to the given address, which shows that others can dial it.
  void probe_address(const NodeId& id, const Endpoint& address, std::function<void(bool)> done);
  // The same at any address of that peer. It has no effect on the link that is in use.
  void probe_afresh(const Peer& peer, std::function<void(bool)> done);

  // The smoothed and the least round trip to a peer, if there is an open link to it.
  std::optional<Duration> round_trip(const NodeId& id) const;
  std::optional<Duration> quickest(const NodeId& id) const;
  // That peer has answered a request, and gave no sign of a queue.
  void time_answer(const NodeId& id, Duration taken);
  // How long ago anything came from a peer, if there is an open link to it.
  std::optional<Duration> quiet_for(const NodeId& id) const;
  // See Link. The present, if there is none.
  Time in_touch_since(const NodeId& id) const;
  // Of an origin's open link, or else zeros.
  struct Load {
    NodeId peer;
    // See Throughput.
    std::uint64_t received = 0;
    double rate = 0;
    double peak = 0;
    double room = 0;
    Duration cell_time{};
    Duration backlog{};
    // The least round trip, and how far TCP's own is above that.
    Duration quickest{};
    Duration queue{};
    // TCP has sent something that the peer's kernel has yet to acknowledge.
    bool unacknowledged = false;
    // The bytes of a frame that is not yet whole.
    std::size_t unfinished = 0;
  };
  Load load(const NodeId& id) const;
  std::vector<Load> loads() const;
  // See Throughput.
  void begin_test(const NodeId& id, Duration longest);
  void end_test(const NodeId& id, double rate);

  // See Lag, or the wait for the window if that is longer; 0 while most cells are bulk. It is
  // measured only while somebody keeps asking.
  Duration lag();
  // What is known of it without measuring, bulk or not.
  Duration known_lag() const { return std::max(lag_.at(loop_.now()), shared_window_.wait()); }
  // Whether that is enough to show that this node stands in a queue.
  bool lags() const;
  // From the samples of `lag`, and likewise 0 while most cells are bulk.
  Duration delay_on_most() const {
    return lag_.mostly_bulk() ? 0s : lag_.on_most_links(loop_.now());
  }

  // If dials fail because peers speak another version of the protocol, a sentence that says so.
  const std::optional<std::string>& version_trouble() const { return versions_.trouble(); }
  // Whether the last few dials that were answered all met only later versions.
  bool outdated() const { return versions_.outdated(); }

  // Bytes of frames, and of the handshakes sent, on all links, since the start.
  struct Traffic {
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
    // Dialled or accepted, even if they came to nothing.
    std::uint64_t connections = 0;
    // Cells sent, but for those of transfers, which give way to the rest.
    std::uint64_t brief_cells = 0;
  };
  const Traffic& traffic() const { return traffic_; }
  // It has no file for another user.
  bool is_full() const;
  std::size_t link_count() const { return links_.size(); }
  std::size_t channel_count() const { return channel_count_; }
  std::size_t held_bytes() const { return held_; }
  std::size_t spare_cells() const { return spare_cells_.size(); }

 private:
  friend class Link;
  using Acceptor = std::function<void(std::unique_ptr<Channel>)>;

  Link* add_link(const std::optional<NodeId>& peer);
  std::vector<Endpoint> allowed_addresses(const Peer& peer) const;
  Link* link_to(const Peer& peer);
  Link* established_link(const NodeId& id) const;
  // Both are false at a node that is no relay itself.
  bool is_relay(const NodeId& id) const { return is_relay_ && is_relay_(id); }
  bool is_down(const NodeId& id) const { return is_down_ && is_down_(id); }
  bool is_presumed_dead(const Link& link) const;
  void suspect(Link& link);
  bool takes_circuits(const Link& link) const;
  std::shared_ptr<Link> draw_for_lag();
  void admit(std::unique_ptr<Socket> socket);
  std::size_t firm_links() const { return links_.size() - loose_.size(); }
  bool has_too_many_loose() const;
  void shed_loose();
  bool may_answer(const Link& link, const std::optional<NodeId>& claimed, std::size_t size);
  void remember(Link& link);
  void forget(Link& link, Link::Cause cause);
  void close_unused(Duration quiet, std::size_t most);
  void review();
  void tidy();
  void watch_used_links();
  const Acceptor* acceptor(std::uint8_t topic) const;

  // links_send.cpp: bandwidth, which all links share.
  void line_up(Link& link);
  bool may_send(Link& link);
  void join_line(Link& link);
  void flush();
  bool pay_for_strangers_answer(std::size_t size);
  void count_handshake(std::size_t bytes) { traffic_.sent += bytes; }
  std::size_t write_round(std::size_t most, std::size_t each, Link::Order order);
  std::size_t write_bulk(std::size_t most);
  static MutableBytes scratch();

  // links_memory.cpp: the budget, which all links share.
  void add_cell(CellQueue& queue);
  void recycle(CellQueue& queue, std::size_t cells);
  Channel::Lane::iterator add_place(Channel::Lane& lane, Channel& channel);
  void recycle(Channel::Lane& lane, Channel::Lane::iterator place);
  void wake(Channel& channel);
  void leave_awake(Channel& channel);
  std::size_t most_channels() const;
  std::size_t room_for_queues() const;
  bool memory_is_short() const { return held_ > room_for_queues() / 2; }
  bool has_room_on(const Link& link);
  Link* fullest_link();
  void keep_to_budget();
  void close_idle_circuits();

  Loop& loop_;
  const Options options_;
  std::optional<LinkIdentity> identity_;
  std::map<Topic, Acceptor> acceptors_;
  std::size_t most_links_;
  bool dormant_ = false;

  // So that passing a cell on allocates none of these.
  CellQueue spare_cells_;
  Channel::Lane spare_places_;
  Link::Sent spare_sent_;
  Traffic traffic_;
  std::size_t held_ = 0;
  std::size_t channel_count_ = 0;
  // The channels whose owners may hold expanded keys, in the order in which they woke.
  Channel::Lane awake_;
  // The link that had the most channels when they were last counted.
  std::weak_ptr<Link> fullest_;
  Time counted_at_;

  // By the order of their making.
  HashMap<std::uint64_t, std::shared_ptr<Link>> links_;
  std::uint64_t links_made_ = 0;
  // The accepted ones that may be closed to make room. All others are firm.
  std::set<std::uint64_t> loose_;
  // Those whose TCP, at the last look, had data to deliver and had long heard nothing.
  std::set<std::uint64_t> unacknowledged_;
  Callers callers_;
  HashMap<NodeId, Link*> by_peer_;
  // Every established link whose peer is known, which `by_peer_` has only one of.
  std::unordered_multimap<NodeId, Link*, KeyedHash> named_;
  // Peers whose last link ended in silence, and when.
  HashMap<NodeId, Time> silent_;
  // On any link.
  Time last_heard_ = Time::min();
  // Links from each public network address, and from each site, by keyed hashes. For IPv6 those
  // are a /64 and a /48.
  HashMap<std::size_t, std::size_t> by_address_;
  HashMap<std::size_t, std::size_t> by_site_;

  // Lag is measured on links that this node dialled, since anyone can open the others.
  std::vector<std::weak_ptr<Link>> dialled_;
  Lag lag_;
  VersionWatch versions_;
  Random random_;
  std::function<bool(const NodeId&)> is_relay_;
  std::function<bool(const NodeId&)> is_down_;
  std::function<bool(const NodeId&)> in_roster_;
  CongestionWindow shared_window_{loop_};
  ProbeBudget probes_{loop_, [this] { return known_lag(); }};

  void delay_acknowledgements(Link& link);
  // Links that were lately read, and when.
  std::deque<std::pair<Time, std::weak_ptr<Link>>> acknowledging_;

  std::deque<std::shared_ptr<Link>> line_;
  bool flush_due_ = false;
  Time turn_began_;
  // The cells that may be sent, under a bandwidth limit.
  static std::optional<Allowance<>> allowance_for(std::uint64_t bandwidth);
  std::uint64_t bandwidth_ = options_.bandwidth;
  std::optional<Allowance<>> allowance_ = allowance_for(options_.bandwidth);
  // The part of those that may go to answer strangers' greetings, at a node that is nobody's pin.
  std::optional<Allowance<>> strangers_answers_ = allowance_for(options_.bandwidth / 2);
  // Counts across ticks, which have fewer than eight cells under a low limit.
  std::size_t turn_of_eight_ = 0;
  std::uint64_t bulk_turns_ = 0;
  Timer pace_{loop_};
  Timer review_{loop_};
  Timer sweep_{loop_};
  Timer free_spares_{loop_};
  std::list<Listener> listeners_;
  Lifetime lifetime_;
};

}  // namespace lh
