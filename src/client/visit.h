#pragma once

#include <list>

#include "circuit/hedger.h"
#include "client/attempt.h"
#include "client/points.h"
#include "directory/lookup.h"
#include "proxy/failure.h"

namespace lh {

// Between looks at whether the client has joined the network.
inline constexpr Duration kReadyPoll = 50ms;

// What a visit to one service, by one identity, needs from the network. Tests supply a mock.
class VisitPort {
 public:
  virtual ~VisitPort() = default;

  // False until the client has joined the network.
  virtual bool ready() = 0;
  // Calls back once there is capacity for this visit, here and in the network.
  virtual void await_turn(Task begin) = 0;
  // The turn was given too soon. Its lookup has been ended, and its attempts must be.
  Callback<> on_turned_back;
  // What is wrong at this end, such as the clock, in whole sentences. Usually nothing.
  virtual std::string trouble() = 0;
  virtual bool too_old() { return false; }
  // Whether the application's request has left, as early data.
  virtual bool has_sent_request() { return false; }
  virtual Duration patience(double round_trips) = 0;
  // See Pace::measured_patience.
  virtual Duration measured_patience(double round_trips) { return patience(round_trips); }
  virtual Hedger& hedger() = 0;
  // Whether relays are refusing this client's circuits for lack of time.
  virtual bool overloaded() = 0;
  virtual OwnPath own_path() = 0;
  // Whether they are refusing them, or keep them waiting.
  virtual bool strained() = 0;
  // Whether the roster has been without that relay for longer than any lease lasts.
  virtual bool has_left(const NodeId& relay) = 0;
  // Whether the roster marks it late.
  virtual bool is_late(const NodeId& /*relay*/) { return false; }

  // The newest descriptor that this identity has seen, unless it has expired.
  virtual std::optional<Fetched> cached() = 0;
  // Just before the first lookup: an attempt whose hello will ride in it, or null.
  virtual std::unique_ptr<Attempt> ride() { return nullptr; }
  // Takes the place of any lookup that is under way. The callbacks are those of Lookup, and a hint
  // comes again when it is seconded. With no `quorum` it is content with the points that one or two
  // seats show, and then ends with kNoQuorum.
  virtual void look_up(bool quorum, std::function<void(const Fetched&)> on_hint,
                       std::function<void(LookupResult::Outcome)> on_done) = 0;
  // The visit is over, and the lookup that is under way goes on for these. False if it may not.
  virtual bool hand_over(std::function<void(const Fetched&)> on_hint,
                         std::function<void(LookupResult::Outcome)> on_done) = 0;
  virtual std::unique_ptr<Attempt> introduce(const ListedPoint& point,
                                             const Fetched& listed_in) = 0;
  // The same, but it may wait at the rendezvous of an attempt whose hello is held up.
  virtual std::unique_ptr<Attempt> introduce_beside(const Attempt& /*held_up*/,
                                                    const ListedPoint& point,
                                                    const Fetched& listed_in) {
    return introduce(point, listed_in);
  }
};

// From an address to a meeting with its service: see docs/protocol/visit.md. It starts by itself,
// ends in exactly one callback within kLongestVisit, and is cancelled by destroying it. It gathers
// Evidence, and leaves to `verdict` whether and how it has failed.
//
// Whatever the service and its points do, it makes at most kMostAttempts rendezvous.
class Visit {
 public:
  static constexpr int kMostAttempts = 48;
  static constexpr std::string_view kDesertedDetail =
      "The service is not answering its introduction points: it may be down or slow.";

  // When each step first finished, counted from the start.
  struct Progress {
    std::optional<Duration> found;
    std::optional<Duration> introduced;
    std::optional<Duration> met;
    int attempts = 0;
    int hedges = 0;
  };

  // What a session knows of its instance, and so what it means if a descriptor lists a later run of
  // that host in its place.
  enum class Run : std::uint8_t {
    // It has crashed, if no point leads to it.
    kServing,
    // It lives on beside its successor, unless its circuits to its points stay closed.
    kDraining,
    // The same, but it has been silent for so long that its points may have closed those.
    kPaused,
  };

  // Which of the service's instances it is for.
  struct Aim {
    // That of a session which is to resume. The cached descriptor must list it.
    std::optional<InstanceId> only;
    // One that a call has just left.
    std::optional<InstanceId> last;
    Run run = Run::kServing;
    // The session has no other circuit, so it waits out a full network or a busy host.
    bool resumes = false;
  };

  Visit(Scheduler& scheduler, Random& random, std::unique_ptr<VisitPort> port, Aim aim);

  Callback<Meeting&> on_met;
  // kRefused means that the service does not know the session that was to be resumed.
  Callback<const Failure&> on_failed;
  // It begins by this descriptor, from the cache or from its first lookup, and will ask no more
  // about it unless it has a setback. It must not destroy the visit.
  Callback<const Fetched&> on_begun;
  // A lookup has found this, which is newer than the one in use. It must not destroy the visit.
  Callback<const Fetched&> on_newer;

  // Of a failure: no question that it rests on was asked before this.
  Time evidence_since() const { return evidence_since_; }
  // For a call that is older than the visit, or waits on a resume: its error, if it has waited long
  // enough for a host that no point leads to, or for room.
  std::optional<Failure> failure_of_call(Time made);
  const Progress& progress() const { return progress_; }
  // As it was last reviewed.
  const Evidence& last_evidence() const { return evidence_; }
  // The one whose points it last tried.
  const std::optional<Fetched>& descriptor() const { return descriptor_; }
  // The one that it met.
  const InstanceId& instance() const { return met_; }
  // Inside `on_met`: its port, if its first lookup still waits for a second seat.
  std::unique_ptr<VisitPort> take_lookup() { return std::move(unfinished_); }

 private:
  // In link round trips from sending: the point's first reply, and the service's greeting.
  static constexpr double kToPoint = 4;
  static constexpr double kToGreeting = 8;

  struct Try {
    Try(Scheduler& scheduler, const Points::Choice& choice)
        : point(choice.point), instance(choice.instance), expiry(scheduler) {}
    ListedPoint point;
    InstanceId instance;
    std::unique_ptr<Attempt> attempt;
    Time sent{};
    // When it would have finished its present step in normal times.
    Time due{};
    bool reached_point = false;
    bool accepted = false;
    int payments = 0;
    bool suspected = false;
    // A hop has said that its point or its host is late.
    bool late = false;
    Timer expiry;
  };

  void queue();
  void begin();
  void drop_work();
  void ride();
  void go_on_without_ride();
  void meet(Meeting& meeting, const InstanceId& instance);
  void look_up(bool quorum);
  void poll();
  Duration lookup_gap() const;
  bool needs_quorum();
  bool may_have_way();
  void look_again();
  void take_hint(const Fetched& hint);
  Points::Tiers instances_in(const Fetched& descriptor) const;
  void adopt(const Fetched& descriptor);
  void looked_up(LookupResult::Outcome outcome);

  Time next_attempt() const;
  bool can_launch() const;
  void launch();
  void watch(Try& entry);
  void await_point(Try& entry);
  void give_up_on_point(Try& entry);
  void await_greeting(Try& entry, bool crowded);
  void pay(Try& entry, const wire::IntroBusy& busy);
  void refused(Try& entry, const wire::Refusal& refusal);
  void start_over();
  void lose(Try& entry, Setback setback);
  void replace(Try& entry);
  void plan();
  bool suspect();
  void end_round(bool hedged);
  void heed_signal(Try& entry, Attempt::Late late);

  void note_busy(const ListedPoint& point, Duration retry_after);
  const Evidence& evidence();
  void review();
  void stop();
  Failure failure_of(Fault fault);
  void fail(const Verdict& reached);
  Duration elapsed() const { return scheduler_.now() - evidence_.started; }

  Scheduler& scheduler_;
  Random& random_;
  std::unique_ptr<VisitPort> port_;
  std::unique_ptr<VisitPort> unfinished_;
  const Aim aim_;
  // Part of it is brought up to date only by `evidence()`.
  Evidence evidence_;
  Time evidence_since_{};
  Progress progress_;
  InstanceId met_;

  std::optional<Fetched> descriptor_;
  // The best that the lookup under way has found, unless that is the descriptor in use.
  std::optional<Fetched> passed_over_;
  // The first lookup has its hint from one seat, and may then wait long for a second.
  enum class Looking : std::uint8_t { kNo, kForSecondSeat, kAgain };
  Looking looking_ = Looking::kNo;
  // A quorum has answered.
  bool confirmed_ = false;
  std::optional<Time> last_looked_;

  std::unique_ptr<Attempt> ride_;
  // Its greeting is expected, and nothing else is tried.
  bool awaits_ride_ = false;
  Points points_;
  std::list<Try> tries_;
  // While hedges start for a try whose point or host is late.
  const Try* held_up_ = nullptr;
  // Failed attempts and rounds of hedges.
  int setbacks_ = 0;
  // How often it has left a busy instance for another.
  int spills_ = 0;
  // An attempt failed while the network was strained.
  bool strained_ = false;
  // How long the service's side last asked for, unless a point has missed the host since.
  std::optional<Duration> busy_;

  Timer lookup_timer_;
  Hedger::Step step_;
  Timer review_timer_;
  Lifetime lifetime_;
};

}  // namespace lh
