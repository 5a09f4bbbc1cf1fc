#pragma once

#include <set>

#include "client/visit.h"
#include "support/manual_scheduler.h"

namespace lh {

// The network as one Visit sees it, with links of kLink round trip.
class MockNetwork {
 public:
  static constexpr Duration kLink = 50ms;

  // What becomes of an attempt.
  enum class Fate : std::uint8_t {
    kMeets,
    kSilent,
    // The host accepts, and nothing more is heard.
    kStalls,
    // The point takes it, but the rendezvous point never answers.
    kNoRendezvous,
    kBreaks,
    // The host's circuit has broken, and its lease runs.
    kAway,
    kLapsed,
    kBusy,
    kRefused,
    kUnheard,
    // The point takes it, and then passes on that the host is stopping.
    kWithdrawn,
    // The point takes it, and after a while says that the host is silent.
    kHeld,
    // A late signal, and nothing more: of the middle, or of the host.
    kLateMiddle,
    kLateHost,
  };

  // With points numbered `first`, `first` + 1 and `first` + 2.
  static Fetched descriptor(Revision revision, std::uint8_t first = 1) {
    DescriptorContents contents{{Instance{}}};
    for (std::uint8_t i = 0; i < 3; ++i)
      contents.instances.front().points.emplace_back().token.bytes[0] = first + i;
    return {.revision = revision,
            .digest = {{static_cast<std::uint8_t>(revision), first}},
            .reading = contents};
  }

  explicit MockNetwork(std::uint64_t seed = 1) : random(seed) {}

  std::unique_ptr<VisitPort> port() { return std::make_unique<Port>(*this); }
  // Runs a visit to its end, or for `span`.
  void run(Duration span = 1min) {
    const Time began = scheduler.now();
    visit = std::make_unique<Visit>(scheduler, random, port(), aim);
    const auto end = [this, began] {
      ++endings;
      took = scheduler.now() - began;
    };
    visit->on_met = [end](Meeting& /*meeting*/) { end(); };
    visit->on_failed = [this, end](const Failure& why) {
      failure = why;
      end();
    };
    scheduler.advance(span);
  }
  void after(Duration delay, Task task) {
    timers_.emplace_back(scheduler).start(delay, std::move(task));
  }
  bool met() const { return endings == 1 && !failure; }
  std::optional<Fault> fault() const {
    return endings == 1 && failure ? std::optional(failure->fault) : std::nullopt;
  }

  ManualScheduler scheduler;
  Random random;

  // Given the point's number, and how many puzzles this attempt has solved.
  std::function<Fate(int point, int paid)> fate = [](int, int) { return Fate::kMeets; };
  // Of a hello that rides in the lookup, if one does.
  std::optional<Fate> ride;
  wire::Refusal refusal;
  Visit::Aim aim;
  std::optional<Fetched> cached;
  std::optional<Fetched> published = descriptor(1);
  // When nothing is published.
  LookupResult::Outcome absence = LookupResult::Outcome::kNotFound;
  // When something is.
  LookupResult::Outcome presence = LookupResult::Outcome::kFound;
  std::optional<NodeId> marked;
  bool ready = true;
  bool request_sent = false;
  bool overloaded = false;
  bool strained = false;
  bool has_capacity = true;
  bool hedging = true;
  bool crowded = false;
  bool points_keep_visitors = true;
  bool short_leases = true;
  bool relays_have_left = false;
  // Patience, as a multiple of the usual time.
  double slack = 1.75;
  std::string trouble;

  // How long the first lookup goes on after its hint.
  Duration wait_for_second_seat{};
  // Soon after a lookup has been handed over.
  std::optional<Fetched> second_seat_shows;
  int lookups = 0;
  int quorums = 0;
  int suspicions = 0;
  int alive = 0;
  std::vector<int> points_tried;
  int endings = 0;
  Duration took{};
  std::optional<Failure> failure;

 private:
  static constexpr int kSeat = -1;

  class MockAttempt final : public Attempt {
   public:
    MockAttempt(MockNetwork& network, int point)
        : network_(network), point_(point), timer_(network.scheduler) {
      ++network_.alive;
      send();
    }
    ~MockAttempt() override { --network_.alive; }

    void retry(const wire::IntroBusy& /*busy*/) override {
      timer_.start(100ms, [this] {
        ++paid_;
        send();
        on_resent();
      });
    }
    bool board(const Fetched& /*descriptor*/) override { return waiting_; }
    Duration handicap() const override { return 0s; }
    void suspect() override { ++network_.suspicions; }

   private:
    void send() {
      timer_.start(4 * kLink, [this, fate = point_ == kSeat ? *network_.ride
                                                            : network_.fate(point_, paid_)] {
        if (fate == Fate::kSilent) return;
        if (fate == Fate::kLateMiddle) return on_late(Late::kOwnPath);
        if (fate == Fate::kBreaks) return on_failed(Setback::kUnreachable);
        if (fate == Fate::kLapsed) return miss(fate, Setback::kLapsed);
        if (fate == Fate::kUnheard) return miss(fate, Setback::kSilent);
        if (fate == Fate::kAway)
          return miss(fate, network_.short_leases ? Setback::kLapsing : Setback::kBroken);
        if (fate == Fate::kBusy) return on_busy({.retry_after = 250ms});
        timer_.start(fate == Fate::kHeld ? wire::kHostSilence : 7 * kLink / 2,
                     [this, fate] { finish(fate); });
        waiting_ = true;
        on_waiting(network_.crowded);
      });
    }
    void miss(Fate fate, Setback setback) {
      if (point_ != kSeat) watch(fate);
      on_failed(setback);
    }
    void watch(Fate told) {
      timer_.start(2 * kLink, [this, told] {
        if (!network_.points_keep_visitors) return on_notice(Notice::kLost);
        const Fate fate = network_.fate(point_, paid_);
        if (fate != told && fate != Fate::kLapsed && fate != Fate::kAway)
          return on_notice(Notice::kBack);
        watch(fate);
        if (fate != told && fate == Fate::kLapsed) on_notice(Notice::kLapsed);
      });
    }
    void finish(Fate fate) {
      if (fate == Fate::kNoRendezvous) return on_rendezvous_overdue();
      if (fate == Fate::kLateHost) return on_late(Late::kPoint);
      if (fate == Fate::kStalls) return on_accepted();
      if (fate == Fate::kHeld) return miss(fate, Setback::kSilent);
      if (fate == Fate::kWithdrawn) return miss(fate, Setback::kWithdrawn);
      if (fate == Fate::kRefused) return on_refused(network_.refusal);
      Meeting meeting{nullptr, {.transport = {{Cipher(Secret()), Cipher(Secret())}}}};
      on_met(meeting);
    }

    MockNetwork& network_;
    int point_;
    int paid_ = 0;
    bool waiting_ = false;
    Timer timer_;
  };

  class Port final : public VisitPort {
   public:
    explicit Port(MockNetwork& network)
        : network_(network), hint_(network.scheduler), done_(network.scheduler) {
      hedger_.is_held = [this] { return !network_.hedging; };
      hedger_.pause = [this] { return patience(4); };
    }

    bool ready() override { return network_.ready; }
    void await_turn(Task begin) override {
      if (network_.has_capacity) begin();
    }
    std::string trouble() override { return network_.trouble; }
    Duration patience(double round_trips) override {
      return scaled(kLink, network_.slack * round_trips);
    }
    bool has_sent_request() override { return network_.request_sent; }
    bool overloaded() override { return network_.overloaded; }
    OwnPath own_path() override { return overloaded() ? OwnPath::kCongested : OwnPath::kSound; }
    bool strained() override { return network_.strained; }
    bool has_left(const NodeId& /*relay*/) override { return network_.relays_have_left; }
    bool is_late(const NodeId& relay) override { return network_.marked == relay; }
    Hedger& hedger() override { return hedger_; }
    std::optional<Fetched> cached() override { return network_.cached; }

    std::unique_ptr<Attempt> ride() override {
      return network_.ride ? std::make_unique<MockAttempt>(network_, kSeat) : nullptr;
    }
    void look_up(bool quorum, std::function<void(const Fetched&)> on_hint,
                 std::function<void(LookupResult::Outcome)> on_done) override {
      ++network_.lookups;
      const auto found = network_.published;
      if (found) hint_.start(4 * kLink, [on_hint, found] { on_hint(*found); });
      network_.quorums += quorum ? 1 : 0;
      const auto* contents = found ? std::get_if<DescriptorContents>(&found->reading) : nullptr;
      auto outcome = found ? network_.presence : network_.absence;
      if (!quorum && contents != nullptr && !contents->instances.empty())
        outcome = LookupResult::Outcome::kNoQuorum;
      done_.start(4 * kLink + std::exchange(network_.wait_for_second_seat, 0s),
                  [on_done, outcome] { on_done(outcome); });
    }
    bool hand_over(std::function<void(const Fetched&)> on_hint,
                   std::function<void(LookupResult::Outcome)> on_done) override {
      if (const auto shown = network_.second_seat_shows)
        hint_.start(kLink, [on_hint, shown] { on_hint(*shown); });
      done_.start_at(done_.deadline(), [on_done] { on_done(LookupResult::Outcome::kNoQuorum); });
      return true;
    }
    std::unique_ptr<Attempt> introduce(const ListedPoint& point,
                                       const Fetched& /*listed_in*/) override {
      network_.points_tried.push_back(point.token.bytes[0]);
      return std::make_unique<MockAttempt>(network_, point.token.bytes[0]);
    }

   private:
    MockNetwork& network_;
    Hedger hedger_{network_.scheduler};
    Timer hint_;
    Timer done_;
  };

  std::list<Timer> timers_;

 public:
  // Last, so that it goes before all that it uses.
  std::unique_ptr<Visit> visit;
};

}  // namespace lh
