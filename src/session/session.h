#pragma once

#include <map>
#include <set>

#include "session/early.h"
#include "session/outcome.h"
#include "session/stream.h"
#include "session/watchdog.h"

namespace lh::session {

// A host resets streams past this many. It is more than a client opens, since the two counts differ
// for a moment whenever a stream ends.
inline constexpr std::size_t kMostStreams = 2 * kMostClientStreams;

// One end of a session, with no socket, circuit or clock of its own. See tunnel.h for what each
// call means. Events only change state; the work is done once for each turn of the loop, so that
// frames share cells and cells share writes, and the callbacks run after that.
class Session final : private Line::Owner, private Stream::Owner {
 public:
  Session(Side side, Scheduler& scheduler, SessionBudget& budget, std::unique_ptr<Carrier> carrier,
          CipherPair ciphers, Duration round_trip);
  // A host's, which has no circuit until `start` or `resume`.
  Session(Scheduler& scheduler, SessionBudget& budget, Duration round_trip);
  ~Session();

  Callback<> on_idle;
  Callback<> on_closed;
  Callback<> on_ended;
  Callback<> on_overdue;
  Callback<> on_needs_circuit;
  Callback<> on_recovered;
  Callback<> on_slow;
  Callback<> on_clogged;
  Callback<wire::StreamId, std::uint16_t> on_open;
  Callback<bool> on_promise;
  // It runs at once, and must not destroy the session.
  Callback<const wire::UnknownKind&> on_skippable;
  std::function<bool(const wire::frame::Ask&)> promise;

  void act_as_legacy() { line_.use_legacy_window(); }
  bool is_legacy() const { return line_.is_legacy(); }
  void attach(wire::StreamId id, std::unique_ptr<Pipe> pipe, ByteSpan to_pipe = {},
              ByteSpan already_read = {});
  void reset(wire::StreamId id);
  void resume(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  void send_skippable(const wire::UnknownKind& frame);
  void drain();
  void end();
  std::size_t streams() const { return streams_.size(); }
  bool idle() const { return streams_.empty() && !line_.owed_an_answer(); }

  // For a client.
  wire::StreamId open(std::uint16_t port, ByteSpan already_read = {}, OpenDone done = {});
  wire::StreamId open_early(std::uint16_t port, ByteSpan sent);
  void ask(std::uint16_t port);
  void add_circuit(std::unique_ptr<Carrier> carrier, CipherPair ciphers) {
    line_.add(std::move(carrier), std::move(ciphers));
  }
  bool could_hedge() const { return watchdog_.could_hedge(); }
  void hedge() { watchdog_.hedge(), wake(); }
  void allow_purges() { line_.send(wire::UnknownKind{wire::kPurgeKind, {}}); }
  void count_as_moved() { line_.count_as_moved(); }
  bool accepts_streams() const;
  bool is_backlogged() const;
  std::optional<Time> last_heard() const { return watchdog_.last_heard(); }
  bool answers_late(Duration within) const {
    return line_.connected() && watchdog_.answers_late(scheduler_.now() - within);
  }
  const wire::frame::WayBack& way_back() const { return way_back_; }

  // For a host.
  void start(std::unique_ptr<Carrier> carrier, CipherPair ciphers);
  void greeted(std::unique_ptr<Carrier> carrier, Established established,
               std::shared_ptr<const HostHandshake> handshake, std::weak_ptr<const EarlyKeys> keys);
  void refuse(wire::StreamId id, bool busy = false);
  bool is_awaited(wire::StreamId id) const;
  bool is_wanted(wire::StreamId id) { return find(id) != nullptr; }
  void dismiss();
  void ration_acks(std::function<bool(Duration)> may) { line_.may_acknowledge = std::move(may); }
  void show_way_back(const wire::frame::WayBack& way) { line_.send(way); }
  [[nodiscard]] bool may_resume();

 private:
  static constexpr int kMuchWasted = 16;

  // A stream that the host has not answered. On a host it outlasts a reset until its owner answers,
  // so that opening and resetting cannot start dials without limit.
  struct Request {
    bool awaited = false;
    OpenDone done;
  };

  Session(Side side, Scheduler& scheduler, SessionBudget& budget, Duration round_trip);

  void wake() override;
  void wants_to_deliver(wire::StreamId id) override;
  void wants_to_collect(wire::StreamId id, Lane lane) override;

  // The far side's frames (frames.cpp). False if one breaks the protocol.
  bool take_record(ByteSpan frames) override;
  bool may_purge(ByteSpan frames) const override;
  void take_early(std::uint16_t port, ByteSpan data);
  bool take(const wire::Frame& next, ByteSpan& rest);
  bool take_data(wire::StreamId id, ByteSpan bytes);
  void dismiss_if_cluttered();
  bool take_open(const wire::frame::Open& open);
  void take_ask(const wire::frame::Ask& ask);
  bool take_promise(bool given);
  bool take_answer(wire::StreamId id, OpenOutcome outcome);
  bool take_reset(wire::StreamId id);
  template <class Use>
  bool with_stream(wire::StreamId id, Use use);

  void turn();
  void deliver();
  void collect();
  void read_ahead();
  // The one to read from, if the line would take that at once.
  std::optional<Lane> next_lane();
  void note_conversation(wire::StreamId id, bool is_one);
  std::optional<Duration> request_overdue() const;
  void watch();
  void watch_speed();
  void report();
  bool expects_reader(wire::StreamId id, const Stream& stream) const;

  Stream& add_stream(Request request);
  // Null if it is gone or over.
  Stream* find(wire::StreamId id);
  void answer(wire::StreamId id, OpenOutcome outcome);
  void later(Task task);

  Side side_;
  Scheduler& scheduler_;
  SessionBudget budget_;
  Line line_;
  Watchdog watchdog_;
  Timer timer_;

  std::map<wire::StreamId, Stream> streams_;
  std::map<wire::StreamId, Request> requests_;
  // Requests whose `done` is about to run, unless they are reset first.
  std::set<wire::StreamId> answered_;
  std::uint32_t opened_ = 0;
  // On a client, those that have had no answer. On a host, those of this turn.
  std::size_t asks_ = 0;
  std::vector<wire::StreamId> to_deliver_;
  // The streams of each lane take turns, and the quiet lane goes first.
  std::list<wire::StreamId> quiet_;
  std::list<wire::StreamId> bulk_;
  // While there is one, the line keeps its queue as short as it can.
  std::set<wire::StreamId> conversations_;
  std::size_t read_size_ = 0;
  Time last_read_;
  ReadAheadPace read_ahead_;
  wire::frame::WayBack way_back_;

  // On a host: the last streams that the client has reset.
  std::vector<wire::StreamId> abandoned_;
  // On a client: by how many the latest Data frames for streams that are gone outnumber the rest.
  int wasted_ = 0;
  Time next_clog_report_;
  Time next_slow_report_;
  bool has_timed_transfer_ = false;

  bool awake_ = false;
  bool busy_ = false;
  bool draining_ = false;
  // The host has sent Drain.
  bool dismissed_ = false;
  bool ended_ = false;
  bool end_reported_ = false;
  Lifetime lifetime_;
};

}  // namespace lh::session
