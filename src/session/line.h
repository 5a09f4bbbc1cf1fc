#pragma once

#include "base/scheduler.h"
#include "session/legs.h"
#include "session/outbox.h"
#include "session/round_trip.h"

namespace lh::session {

// How long an acknowledgement, or a frame that nobody waits for, may wait for company.
inline constexpr Duration kAckDelay = 25ms;
// On a fast stream, acknowledgements and credit wait this long for each other.
inline constexpr Duration kBusyAckDelay = 4ms;

// Reads are small on a slow circuit, where a large one would hold up the other streams.
inline constexpr std::size_t kLeastRead = 4 << 10;

enum class Lane : std::uint8_t { kQuiet, kBulk };

// Delivers records in order and exactly once, over one circuit after another. Each circuit has its
// own keys with counted nonces, so a payload that is changed, lost, repeated or moved ends that
// circuit, and the next one goes on from the last record received. Beside a slow circuit the client
// may add a second, and records are then spread over both.
class Line {
 public:
  // These run inside a carrier's callback, and must not destroy the line or call `close`.
  class Owner {
   public:
    // The frames of the next record. False if they break the protocol.
    virtual bool take_record(ByteSpan frames) = 0;
    // The client has moved, and has none of the records that this side holds. Whether the one with
    // these frames can be left out.
    virtual bool may_purge(ByteSpan frames) const = 0;
    // Something may have changed: look at the line, and `transmit`, soon.
    virtual void wake() = 0;

   protected:
    ~Owner() = default;
  };

  Line(Scheduler& scheduler, SessionBudget& budget, Owner& owner, Duration round_trip);

  // If set, it is asked before an acknowledgement of a few records leaves in a cell of its own, and
  // is told how long that has waited.
  std::function<bool(Duration)> may_acknowledge;

  // The circuit of the first handshake. A host drops it if the client has moved on, or if there is
  // a circuit already, as when a hello repeats a claim.
  void start(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  // The client leaves its circuit for this one.
  void move_to(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  // The client uses this one too, if it has exactly one.
  void add(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  // Of two, it closes the one that has carried less.
  void keep_quicker();
  // The host keeps a few of these, and follows the client to the one that it speaks on.
  void offer(std::unique_ptr<Carrier> carrier, CipherPair ciphers);

  // Before its first turn. It then sends as 0.4.1 does, and purges nothing.
  void use_legacy_window() { legacy_.emplace(2s); }
  bool is_legacy() const { return legacy_.has_value(); }
  // For a host whose client has sent wire::kPurgeKind.
  void allow_purges() { purges_ = !legacy_; }

  // For a client, before its first turn. The host may already have all that is queued, as record 0.
  void count_as_sent();
  // For the same: the host takes the first circuit for one that the client has moved to.
  void count_as_moved() { epoch_ = 1; }
  // For a host: record 0 has come another way. False if it has been here before.
  [[nodiscard]] bool take_early();

  // Both only queue. A frame with a `delay` waits that long for others to share its cell.
  void send(const wire::Frame& frame, Duration delay = {});
  void send_data(wire::StreamId stream, ByteSpan data);
  // Sends what the circuit will take. With `more` to come, a record that has room stays.
  void transmit(bool more = false);
  // How many more bytes of a stream may be queued. A quiet one may pass the window a little.
  std::size_t room(Lane lane) const;
  // Whether more data would leave at once.
  bool wants_data(Lane lane);
  // See SendWindow.
  void set_gentle(bool gentle);

  // Says goodbye and frees everything.
  void close();
  // Closes its circuits, and says nothing.
  void hang_up() { legs_.clear(); }
  void suspect();
  // Frees what only a busy line needs.
  void rest();

  bool connected() const { return legs_.first() != nullptr; }
  // Closed, or the far side has left or broken the protocol.
  bool over() const { return over_ || outbox_.failed(); }
  bool owed_an_answer() const { return !outbox_.empty(); }
  // It is, for so few records that they make no queue.
  bool is_owed_little() const;
  // How many of its records the far side has, modulo 2^32.
  std::uint32_t acknowledged() const { return outbox_.first_number(); }
  // The same count, once all that is now queued has arrived.
  std::uint32_t queued() const {
    return acknowledged() + static_cast<std::uint32_t>(outbox_.size());
  }
  // How many of its records have crossed, in any order, modulo 2^32. One that went by both of two
  // circuits counts twice.
  std::uint32_t crossed() const { return crossed_; }
  bool has_two_circuits() const { return legs_.pair() != nullptr; }
  // Whether an authentic payload has come since the last call.
  bool take_heard() { return std::exchange(heard_, false); }
  // Whether a transfer stands in a queue on the path, and leaves it slowly.
  bool is_slow() const;
  // Whether a transfer has begun to arrive, and `is_slow` needs a record of ours to time.
  bool needs_timing() const;
  // How much longer than the path itself needs its oldest record has waited for an answer.
  Duration overdue() const;
  const RoundTrip& round_trip() const { return round_trip_; }

 private:
  struct Timed {
    std::uint32_t number;
    Time sent;
    // The value of `moved_` then.
    std::uint32_t moved;
  };

  std::unique_ptr<Leg> make_leg(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  void start_window(Leg& leg, SendWindow window) const;
  void use(std::unique_ptr<Leg> leg);
  void drop(const Leg& leg);
  bool can_pair() const {
    return connected() && legs_.pair() == nullptr && outbox_.in_flight() <= kMostReordered;
  }
  void propose(Leg& leg);
  void use_too(std::unique_ptr<Leg> leg);
  // What was in flight may have been on a circuit that is now closed.
  void send_again();
  bool follow(const Leg& leg, const wire::SessionHeader& header);
  void receive(Leg& leg, MutableBytes payload);
  bool acknowledge(std::uint32_t received);
  bool accept(Leg& leg, const wire::SessionHeader& header, ByteSpan frames);
  bool acknowledge_stripe(Leg& leg, std::uint32_t count);
  bool take_in_order(ByteSpan frames);
  void send_within(Duration delay);
  void send_queued(bool more);
  // The most records that may be unacknowledged.
  std::size_t most_held() const;
  // Null if neither takes a new record now.
  Leg* leg_for_record();
  void repeat_late(Legs::Pair& pair);
  bool send_ack(Leg& leg);
  void send_record(Leg& leg, std::uint32_t number, Outbox::Record& record);
  void emit(Leg& leg, wire::SessionHeader::Kind kind, std::uint32_t number, Outbox::Record& record);

  Scheduler& scheduler_;
  SessionBudget& budget_;
  Owner& owner_;
  Outbox outbox_;
  Legs legs_;
  // Set once there has been a second circuit.
  std::unique_ptr<ReorderBuffer> ahead_;
  // Oldest first.
  std::vector<std::unique_ptr<Leg>> offered_;
  std::uint32_t epoch_ = 0;
  std::uint32_t received_ = 0;
  // Records that have arrived at either end.
  std::uint32_t moved_ = 0;
  std::uint32_t crossed_ = 0;
  // Everything that is queued, and the acknowledgement, should leave now.
  bool due_ = false;
  bool heard_ = false;
  // Record 0 came early, and will come once more.
  bool owed_repeat_ = false;
  bool over_ = false;
  Timer delay_;
  Timer late_;
  std::optional<Timed> timed_;
  RoundTrip round_trip_;
  // The window of the next circuit.
  std::size_t guess_ = SendWindow::kGuess;
  std::optional<LegacyWindow> legacy_;
  bool gentle_ = false;
  bool purges_ = false;
  std::optional<Time> last_move_;
  // Set on a circuit that soon follows another: how many records it may have in flight.
  std::optional<std::size_t> slow_start_;
};

}  // namespace lh::session
