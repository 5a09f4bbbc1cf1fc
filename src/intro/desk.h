#pragma once

#include "crypto/dh.h"
#include "intro/admission.h"
#include "intro/hello_memory.h"
#include "intro/point_network.h"
#include "session/early.h"
#include "session/handshake.h"
#include "wire/intro.h"

namespace lh {

// How far the time in a blind hello may be from the host's. Each side is drawn by itself, so that
// refusals do not show the host's time.
struct Leeway {
  // For any hello, since a visitor's network time may lag: a new client's can be 45 s behind.
  static constexpr auto kLeast = 90s;

  std::chrono::milliseconds behind;
  std::chrono::milliseconds ahead;
};

// What a descriptor lists for one point, and all that has been accepted under it. Only a restart
// lets a key outlive its replay memory: see SavedService. At a seat the key is the period's, and
// hellos expire instead.
struct PointKey {
  wire::IntroToken token;
  DhKey key;
  HelloMemory replays;
  // The point owns them, since this may be destroyed on another thread.
  std::weak_ptr<const EarlyKeys> early_keys;
  wire::KeeperId keeper;
  // Set at a seat, where hellos are blind.
  std::optional<Leeway> leeway;
};

class Desk;

// An introduction whose turn has come. Its holder answers it exactly once.
struct Introduction {
  std::shared_ptr<PointKey> point;
  Bytes sealed;
  std::unique_ptr<Admission::Slot> slot;
  std::weak_ptr<Desk> desk;
  std::uint32_t number = 0;
  // By when it must have been joined or refused.
  Time deadline;
  // It has been answered as late, and is worth a join only if it resumes a session.
  bool late = false;
  // What `sealed` says, if it was read while it waited.
  struct Preview {
    std::shared_ptr<const HostHandshake> hello;
    // It resumes a session, and so is put ahead of new visitors.
    bool goes_first = false;
  } preview;

  // For one whose join is late: see Admission::Lane.
  bool lacks_room() const;
  // Both do nothing once the circuit has closed: the point has then told the client so.
  void answer(wire::Verdict verdict) const;
  // After kAccepted.
  void refuse(Bytes sealed_refusal) const;
};

// Whoever serves a service's introductions.
class Receiver {
 public:
  virtual ~Receiver() = default;
  // Answering kBusy says that the service has no room of its own, and lowers the credit.
  virtual void receive(Introduction introduction) = 0;
  // For one that has to wait for its turn. `done` need never be called.
  virtual void read_ahead(const Introduction& /*introduction*/,
                          const std::function<void(Introduction::Preview)>& /*done*/) {}
  // Whether a hello could be for a session with streams. If so, late ones are received too.
  virtual bool may_resume() const { return false; }
  // Whether sessions have lately had to wait to resume, so that more may be waiting at the points.
  virtual bool expects_resumes() const { return false; }
  // Whether its host has a cap on its bandwidth, which refusals must not use up.
  virtual bool is_capped() const { return false; }
  // A point has told that many visitors that the service is busy, maybe long ago.
  virtual void note_busy(std::size_t /*visitors*/, bool /*lately*/) {}
  // For a new early key. Nothing if no early data is wanted.
  virtual std::optional<wire::EarlyStamp> early_stamp() const = 0;

  FloodMeter& flood_meter() { return flood_meter_; }

 private:
  FloodMeter flood_meter_;
};

// The host's end of one registration: it takes introductions, batches their answers, and sets the
// point's credit so that a short queue stands at the host and the rest wait at the point.
class Desk : public std::enable_shared_from_this<Desk> {
 public:
  static constexpr wire::Credit kCalmCredit = 5;
  // One that reached its point longer ago is not started: the point might answer for it first.
  static constexpr Duration kOldest = wire::kHostOverdue - 1500ms;
  // After it has turned a visitor away.
  static constexpr Duration kPressedFor = 2s;

  // The circuit must outlive it.
  Desk(Scheduler& scheduler, Admission& admission, Receiver& receiver, PointCircuit& circuit,
       std::shared_ptr<PointKey> key);

  // False if the point has broken the protocol.
  [[nodiscard]] bool take(wire::Introductions batch);
  // Whether the point has lately had more than the host could take.
  bool pressed() const;
  // Whether hellos are held up on this way, and reach the host promptly by another point.
  std::function<bool()> has_quicker_way = [] { return false; };
  // That, and the host could start on them at once. See wire::Detour.
  bool has_detour() const;
  // Every later message says that the service is stopping. `at_once` sends one for that alone.
  void withdraw(bool at_once);

 private:
  friend struct Introduction;
  void count_held_back(const wire::Introductions& batch, Time sent);
  void queue(puzzle::Effort effort, Bytes sealed, Time began);
  void turn_away(std::uint32_t number);
  void answer(std::uint32_t number, wire::Verdict verdict);
  Duration time_on_the_way(std::uint32_t clock_ms);
  Duration busy_gap() const;
  void send_soon(bool may_wait = false);
  void send();
  void speak();
  void review_credit();

  Scheduler& scheduler_;
  Receiver& receiver_;
  PointCircuit& circuit_;
  std::shared_ptr<PointKey> key_;
  Admission::Lane lane_;
  // Those in the lane, by number.
  std::map<std::uint32_t, Introduction> waiting_;

  wire::Credit credit_ = kCalmCredit;
  wire::Credit highest_credit_ = kCalmCredit;
  std::size_t unanswered_ = 0;
  std::size_t waiting_at_point_ = 0;
  std::uint32_t next_number_ = 0;
  Time credit_changed_{};
  // When some were last waiting, here or at the point, when one last found no turn here, and when
  // one was last told busy.
  Time queued_{};
  Time shed_{};
  Time said_busy_{};
  // When one came that its point had nearly given up.
  Time overflowed_{};
  // The last word to the point, which stands while hellos are held up and the host lacks room.
  bool was_full_ = false;
  bool is_held_up_ = false;

  // When the point's clock read 0, going by its quickest messages, and when that was worked out.
  Time epoch_;
  Time timed_;
  // When the point sent the last introductions.
  Time last_batch_ = epoch_;

  wire::Answers outbox_;
  Time sent_{};
  // Since when the point has been owed an answer and has heard nothing.
  std::optional<Time> silent_since_;
  // Until then the point knows this host to be slow.
  Time slow_until_{};
  Timer send_;
  std::size_t earned_ = 0;
  Timer beat_;
};

}  // namespace lh
