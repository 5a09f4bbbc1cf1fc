#pragma once

#include "link/channel.h"
#include "link/channel_table.h"
#include "link/congestion_window.h"
#include "link/frame_stream.h"
#include "link/link_handshake.h"
#include "link/min_rtt.h"
#include "link/proxy_window.h"
#include "link/throughput.h"
#include "wire/link.h"

namespace lh {

class Links;

// One connection to a neighbour and the channels on it. Only Links and Channel use this. An idle
// link holds no buffer and sends nothing.
class Link final : public CongestionWindow::Member, public std::enable_shared_from_this<Link> {
 public:
  enum class Cause { kEnded, kSilent };

  // `peer` is set on a link that this node dials.
  Link(Links& links, const std::optional<NodeId>& peer);
  ~Link();

  void dial(std::vector<Endpoint> addresses);
  void accept(std::unique_ptr<Socket> socket);
  // Every channel's owner is told before this returns.
  void close(Cause cause = Cause::kEnded);

  const std::optional<NodeId>& peer() const { return peer_; }
  bool established() const { return stream_ != nullptr; }
  // Of its handshake. Zeros until it is established.
  const Digest& transcript() const { return transcript_; }
  bool has_ids_left() const;
  bool can_open() const;
  std::unique_ptr<Channel> open(Topic topic);
  void probe(std::function<void(bool)> done);
  // The smoothed round trip of the handshake and of pings.
  Duration round_trip() const { return round_trip_; }
  Duration quickest() const override { return min_rtt_.get(); }
  // The peer has answered something other than a ping.
  void time_answer(Duration taken);
  std::optional<Duration> overdue(Duration age) const override {
    return closed_ ? std::nullopt : stream_->overdue(age);
  }
  void on_admitted() override;

  // Sends up to `most` cells and returns how many. `has_cells` says whether to come again.
  enum class Order : std::uint8_t { kQuietFirst, kQuietOnly, kBulkFirst };
  std::size_t write(std::size_t most, Order order);
  bool has_cells() const;
  bool has_bulk() const { return !bulk_.empty() && has_cells(); }
  // See Channel.
  std::size_t held_up() const;

  // Something that holds memory, and how to be rid of it.
  struct Holder {
    Time since;
    Task close;
  };
  void list_holders(std::vector<Holder>& holders);
  bool unused() const { return channels_.empty() && probes_.empty(); }
  Time last_heard() const { return last_heard_; }
  // Since when it has been heard with no gap of over 5 s. The present, during such a gap.
  Time in_touch_since() const;

 private:
  friend class Channel;
  friend class Links;

  // For a channel: `cells` of credit, or its end. For channel 0: a ping or its answer.
  struct Notice {
    std::uint32_t channel;
    std::uint32_t cells;
  };
  // What has been made of the peer's silence. Anything that it sends clears this.
  struct Silence {
    // One for a suspect waits for its turn in the ProbeBudget.
    enum class Ping : std::uint8_t { kNone, kAwaitingTurn, kAwaitingPong };
    bool awaits_pong() const { return ping == Ping::kAwaitingPong; }

    Ping ping = Ping::kNone;
    // The roster has marked the peer down.
    bool marked = false;
    // TCP has long been unable to deliver. The link keeps its circuits, and gets no new ones.
    bool stalled = false;
    Time pinged_at;
  };
  // Who a caller says that it is, until its first frame shows that the handshake was no replay.
  struct Claim {
    NodeId id;
    Time answered_at;
  };
  using Sent = std::vector<std::pair<std::uint32_t, std::size_t>>;

  Duration dial_limit(bool last_address) const;
  void start(LinkHandshake::Result result);
  void await_answer();
  void time_round_trip();
  void take_round_trip(Duration sample);
  void smooth_round_trip(Duration sample);
  void sample_lag();
  Duration stretched(Duration limit) const;
  void ping(Duration waited = 0s);
  void await_pong(Duration wait, bool sent);
  bool is_held_up() const;
  void doubt();
  Duration wait_if_marked() const;
  void heard();

  void await_cells();
  void read();
  bool receive(MutableBytes cell);
  bool receive_open(std::uint32_t id, std::uint8_t topic, CellBody body);
  bool may_follow(std::uint32_t id);
  bool receive_notices(ByteSpan body);
  bool receive_notice(Notice notice);
  Channel* find(std::uint32_t id) { return channels_.find(id); }

  void enqueue(Channel& channel);
  void release(Channel& channel, std::size_t cells, std::size_t backlog);
  void keep(Channel& channel, std::size_t bytes);
  void hang_up(Channel& channel);
  void detach(Channel& channel);
  void abandon(Channel& channel);
  void notify(Notice notice);
  // It leaves with the next frame, whenever that is.
  void notify_in_passing(Notice notice);
  void send_notices();
  Duration delay() const;
  static bool is_quiet(const Channel& channel, Time now);
  bool keeps_turn(Channel& channel, Time now) const;
  bool window_is_full() const { return proxy_window_ && proxy_window_->full(); }
  Channel::Lane& lane_for(const Channel& channel, Time now);
  void join_lane(Channel& channel, Time now);
  void leave_lane(Channel& channel);
  void write_header(Channel& channel) const;
  std::optional<Tracer::Label> take_cell(MutableBytes into, Order order, Sent& sent);
  std::size_t fill_frame(MutableBytes frame, std::size_t most, Order order, Sent& sent);
  Tracer::Label take_notices(MutableBytes cell);
  void write_notices(MutableBytes into);
  void after_write(bool worked);
  void count_buffers();

  // link_trace.cpp. But for the first, they need a Tracer.
  Tracer* tracer() const;
  void label_cell(Channel& channel) const;
  void label_notices(Notice first);
  bool receive_traced(MutableBytes cell);

  Links& links_;
  std::optional<NodeId> peer_;
  const bool dialled_;
  bool closed_ = false;
  Tracer::Label notices_label_{};
  // For Links: whether it is in line to write, whether to a relay, its key in their table, and whom
  // it counts against.
  bool in_line_ = false;
  bool to_relay_ = false;
  // The roster has had its peer. A bridge is never in it, and keeps its links.
  bool was_listed_ = false;
  std::uint64_t number_ = 0;
  std::optional<std::pair<std::size_t, std::size_t>> origin_;
  Channel::Source source_;
  // The last of Links' turns for bulk that it had.
  std::uint64_t bulk_turn_ = 0;

  std::unique_ptr<LinkHandshake> handshake_;
  std::unique_ptr<FrameStream> stream_;
  // Null unless the socket ends at a proxy.
  std::unique_ptr<ProxyWindow> proxy_window_;
  Digest transcript_;
  std::optional<Claim> claim_;
  std::size_t buffered_ = 0;
  Time buffered_since_;

  Silence silence_;
  Timer silence_limit_;
  Time last_heard_;
  Time gap_ended_ = last_heard_;
  // Only at an origin.
  Throughput throughput_;
  // When the greeting or the ping that is being timed was made.
  std::optional<Time> timed_since_;
  // Of a ping that samples the lag.
  std::optional<Time> pong_due_;
  // The number of the ping that was last timed.
  std::uint32_t ping_ = wire::kFirstPing;
  Duration round_trip_{};
  MinRtt min_rtt_;
  std::vector<std::function<void(bool)>> probes_;

  ChannelTable channels_;
  // The channels on which the peer follows the roster, among some that have ended.
  std::array<std::uint32_t, 4> following_{};
  std::uint32_t next_id_;
  Channel::Lane first_;
  Channel::Lane quiet_;
  Channel::Lane bulk_;
  std::uint8_t turn_ = 0;
  // The last cells of closed channels, which leave before the notices that end them.
  CellQueue last_words_;
  std::vector<Notice> notices_;
  // They may wait no longer for a frame to ride in.
  bool notices_due_ = false;
  Timer notice_wait_;
};

}  // namespace lh
