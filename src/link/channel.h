#pragma once

#include <list>

#include "base/endpoint.h"
#include "base/scheduler.h"
#include "crypto/hash.h"
#include "crypto/signing.h"
#include "link/window.h"
#include "runtime/tracer.h"
#include "wire/cell.h"

namespace lh {

class Link;

struct QueuedCell {
  QueuedCell() {}  // NOLINT(*-member-init,*-use-equals-default): filled before use, so not zeroed.
  Time since;
  ByteArray<kCellSize> bytes;
  Tracer::Label label;
};
using CellQueue = std::list<QueuedCell>;

// Cells in order, both ways, between neighbours, against credit. Destroying it closes it, after the
// last few cells that were queued.
class Channel {
 public:
  class Owner {
   public:
    // The body may be changed in place. Credit for it returns only through `release`.
    virtual void on_cell(Channel& channel, CellBody body) = 0;
    // That many queued cells have left.
    virtual void on_sent(Channel& /*channel*/, std::size_t /*cells*/) {}
    virtual void on_ended(Channel& channel) = 0;
    // Other channels have been busier. Free what can be made again, and destroy nothing.
    virtual void on_rest(Channel& /*channel*/) {}

   protected:
    ~Owner() = default;
  };

  Channel(Link* link, std::uint32_t id, std::optional<Topic> opens);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Must be called before control returns to the loop.
  void set_owner(Owner& owner) { owner_ = &owner; }

  // Queues a cell, whose whole body the caller must fill at once.
  CellBody append();
  // Queues a message as plain fragments.
  void append_message(ByteSpan message);
  // Gives back credit for cells that were received; `backlog` is how many still wait further on.
  void release(std::size_t cells, std::size_t backlog = 0);
  // The owner keeps this many bytes of an unfinished message, which count against the budget.
  void keep(std::size_t bytes);

  // Its owner has nothing to free in `on_rest`, so it takes no share of the memory for that.
  void never_rest() { rests_ = false; }

  // From now on, while it is quiet, its cells leave before those of other channels.
  void send_first() { sends_first_ = true; }

  // From now on, a cell that leaves alone goes in a short frame. Only for public data, and only if
  // the peer has asked.
  void use_short_frames() { short_frames_ = true; }

  // For a Tracer: why this node sends what it does from now on. Until then, a cell is put down to
  // the one that is being handled, or else to the last that came on this channel.
  Tracer::Label set_cause(Cause cause);
  // For one that is opened some time after the cell that asked for it.
  void take_cause_of(const Channel& other) { label_ = other.label_; }

  std::size_t queued() const { return queue_.size(); }
  std::size_t credit() const { return credit_; }
  // The peer's proven identity. Nothing for a client or a host.
  const std::optional<NodeId>& peer() const { return peer_; }
  // The same at both ends of its link, and at no other link. Nothing unless that link is open.
  std::optional<Digest> link_transcript() const;

  // The far end of its link. Nothing for a client's or a host's, whose address is nobody's
  // business.
  std::optional<Endpoint> node_address() const;

  // Tells links apart, and is null once the channel has ended.
  const Link* link() const { return link_; }
  struct Source {
    // The same for all links that were accepted from one public subnet, and else for one link.
    std::size_t id = 0;
    Time linked_at{};
  };
  Source source() const;
  // How many channels its link has.
  std::size_t company() const;
  // How long the first of its link's quiet channels has waited for the bandwidth limit.
  Duration link_delay() const;
  // How many quiet channels wait because its link's socket takes no more.
  std::size_t held_up() const;
  // Of the oldest cell that is queued.
  Time queued_since() const { return queue_.empty() ? Time::max() : queue_.front().since; }

  // Closes it now, dropping what is queued. The owner gets `on_ended` later, as if the peer had.
  void abandon();

 private:
  friend class Link;
  friend class Links;
  void fail();
  void fail_soon(Scheduler& scheduler);
  using Lane = std::list<Channel*>;

  Link* link_;
  Owner* owner_ = nullptr;
  std::uint32_t id_;
  // Set until the first cell, which opens the channel, has left.
  std::optional<Topic> opens_;
  Tracer::Label label_{};
  bool has_cause_ = false;
  bool sends_first_ = false;
  bool short_frames_ = false;
  bool rests_ = true;
  std::optional<NodeId> peer_;
  CellQueue queue_;
  std::uint32_t credit_ = Window::kFirst;
  Window window_;
  // Each cell sent pushes this a little further ahead. Far ahead of now means bulk.
  Time busy_until_;
  // Since its queue was last empty.
  std::uint8_t sent_in_a_row_ = 0;
  // Counted only while it is young.
  std::uint8_t sent_ = 0;
  std::size_t kept_ = 0;
  Time kept_since_;
  Lane* lane_ = nullptr;
  Lane::iterator place_;
  Time lined_up_;
  // Its place among the channels that have carried a cell since they last rested.
  std::optional<Lane::iterator> awake_;
  // Counts the sweeps since it last carried a cell, for a circuit that a peer opened.
  std::optional<std::uint8_t> idle_sweeps_;
  Lifetime lifetime_;
};

}  // namespace lh
