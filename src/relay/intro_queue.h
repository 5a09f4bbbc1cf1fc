#pragma once

#include <map>
#include <set>

#include "base/rate.h"
#include "relay/false_alarms.h"
#include "relay/intro_leases.h"
#include "relay/intro_price.h"

namespace lh {

// What the queues of one relay have in common.
struct IntroCommons {
  using Offload = std::function<void(Task work, Task done)>;
  // LateLinks::margin, or nothing while the relay lags.
  using Margin = std::function<std::optional<Duration>()>;

  Scheduler& scheduler;
  Random& random;
  Offload offload;
  // Introductions that wait for a credit, and puzzles that are being verified.
  std::size_t waiting = 0;
  std::size_t verifying = 0;
  // For late signals. Queues are numbered as they are made.
  Margin margin = [] { return Duration{}; };
  FalseAlarms<std::uint64_t> late_hosts{};
  std::uint64_t queues_made = 0;
  // How long this relay's own cells queue.
  std::function<Duration()> lag = [] { return Duration{}; };
};

// One registration at an introduction point: the host's circuit, and the clients that wait for it.
//
// Every client that stays gets exactly one outcome, within wire::kLongestIntroduction. Busy is said
// only on the host's word or when the queue overflows, and gone only on its word. An idle one takes
// about 800 bytes, and each waiting client about 600.
class IntroQueue {
 public:
  static constexpr std::size_t kMostWaiting = 4096;
  static constexpr Duration kLongestWait = 2500ms;
  // A relay whose own cells queue for this long keeps only so many unpaid introductions waiting.
  // With none, a full network would lose visits that have come most of the way.
  static constexpr Duration kLagging = 200ms;
  static constexpr std::size_t kMostWaitingInLag = 8;
  // How long the word of a host counts as proof that it is alive.
  static constexpr Duration kLively = 1s;
  // A circuit that has owed one answer for this long is no use, whatever else comes on it. Ending
  // it sooner would make a host behind a long queue add to that queue by dialling again.
  static constexpr Duration kLongestDebt = 30s;

  // Tells the host that it is registered. At a seat, `revision` is that of wire::Serving.
  IntroQueue(IntroCommons& commons, std::unique_ptr<Hop> host, wire::Credit credit,
             std::optional<std::uint64_t> revision = std::nullopt);
  ~IntroQueue();

  // The host has answered something in that time.
  void note_round_trip(Duration taken) { quickest_answer_ = std::min(quickest_answer_, taken); }
  void introduce(wire::Introduce introduction, std::unique_ptr<Hop> client);
  // Whether an introduction would go on at once, to a host that is calm and answering.
  bool is_free() const;
  const std::optional<std::uint64_t>& revision() const { return revision_; }
  IntroLeases::Parting parting() const;
  // The host has registered again. The clients of its earlier circuit that can still wait are
  // served by this one, even if their hellos have left: the host knows a hello that it has had.
  void take_over(IntroQueue& earlier);
  // Every client that is still owed an outcome, which the caller must then give.
  std::vector<std::unique_ptr<Hop>> take_clients();

  // The host's circuit has closed, or the host has broken the protocol or left an answer owing.
  Callback<> on_over;
  // This client has been told that the host is unheard or has withdrawn, and may be taken.
  Callback<std::unique_ptr<Hop>&> on_missed;
  // The host has spoken since one was told unheard.
  Callback<> on_heard;

 private:
  struct Caller {
    // Null once the client has left.
    std::unique_ptr<Hop> hop;
    Bytes sealed;
    puzzle::Effort effort = 0;
    Time arrived;
    // When it reached its present stage.
    Time since;
    // Its hello has left by an earlier circuit, so the host may yet join it.
    bool has_left = false;
  };
  enum class Presence : std::uint8_t {
    kHeard,
    // Until the host speaks, newcomers are told at once that it is unheard.
    kAbsent,
    // And the host has been sent word of that.
    kWarned,
  };
  // The most work first, and then the earliest.
  using Rank = std::pair<int, std::uint64_t>;
  static Rank rank(puzzle::Effort effort, std::uint64_t serial) { return {-effort, serial}; }

  // Gives its serial.
  std::uint64_t admit(Caller caller);
  [[nodiscard]] bool verify(std::uint64_t serial, const wire::IntroToken& token,
                            const wire::Work& work);
  void enqueue(std::uint64_t serial, puzzle::Effort effort);
  Caller take(std::uint64_t serial);
  void turn_away(Caller caller, bool overdue = false);
  void give_up_on(Caller caller, bool overflow, bool overdue = false);
  void tell_unheard(std::unique_ptr<Hop> client);
  void tell_gone(std::unique_ptr<Hop> client);
  Time too_early(Duration longest_wait) const;
  void shed();
  void shed_for_lag();
  void shed_forwarded();
  std::size_t room(puzzle::Effort effort) const;
  std::size_t window() const;
  std::size_t unused() const { return std::max(window(), forwarded_.size()) - forwarded_.size(); }
  bool lively() const;
  // The same, or it is slow and has not been silent for too long.
  bool is_heard() const;
  // An answer has lately come late, so silence is more likely a thin line than a dead host.
  bool slow() const { return commons_.scheduler.now() < slow_until_; }
  // In the last minute.
  bool was_slow() const;
  bool full() const { return load_ == wire::Load::kFull && lively(); }
  bool has_stalled() const;
  bool overflows() const;
  bool flooded() const;
  bool crowded() const;
  bool has_detour() const { return commons_.scheduler.now() < detour_until_; }
  Duration silence() const;

  void forward_soon();
  void forward();
  Duration time_to_answer() const;
  void watch_host();
  void say_late();
  void hear(ByteSpan message);
  [[nodiscard]] bool settle(const wire::Answer& answer);
  void tick(Time due);
  void plan_tick();

  IntroCommons& commons_;
  const std::uint64_t number_ = commons_.queues_made++;
  std::unique_ptr<Hop> host_;
  wire::Credit credit_;
  std::optional<std::uint64_t> revision_;
  wire::Load load_ = wire::Load::kCalm;
  bool withdrawn_ = false;
  // When the clock that the host is shown read 0.
  Time epoch_;
  Time heard_{};
  Time answered_{};
  Time credit_spent_{};
  Time slow_until_{};
  // See wire::Detour.
  Time detour_until_{};
  Presence presence_ = Presence::kHeard;
  // A client has been told so since the host last spoke.
  bool missed_ = false;
  // When this relay last ran again after a stall.
  Time woke_ = Time::min();
  std::optional<wire::EarlyKey> early_key_;
  Time early_key_ends_{};
  Rate arrival_rate_{500ms};
  Rate accepted_rate_{500ms};
  Rate answer_rate_{250ms};
  Duration quickest_answer_ = wire::kHostSilence;
  Duration last_answer_{};
  IntroPrice price_;

  // By arrival. Those whose work is being verified are not yet in `ranks_`.
  std::map<std::uint64_t, Caller> waiting_;
  std::set<Rank> ranks_;
  // By the number that the host knows. Accepted ones stay a while, in case of a refusal.
  std::map<std::uint32_t, Caller> forwarded_;
  std::map<std::uint32_t, Caller> accepted_;
  std::uint64_t next_serial_ = 0;
  std::uint32_t next_number_ = 0;
  std::uint16_t turned_away_ = 0;
  std::size_t verifying_ = 0;

  Time forwarded_at_{};
  Timer batch_;
  Timer tick_;
  Timer late_{commons_.scheduler};
  Lifetime lifetime_;
};

}  // namespace lh
