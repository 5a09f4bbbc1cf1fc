// Early data with real handshakes and sessions, among relays that lose, hold back and repeat.

#include "session/early.h"

#include <gmock/gmock.h>

#include <set>

#include "wire/codec.h"
#include "world.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

constexpr std::uint16_t kPort = 80;
constexpr HandshakeContext kContext{};

Bytes payload_of(ByteSpan message) {
  Bytes payload(kPayloadSize);
  wire::write_fragment(message, payload);
  return payload;
}

class Early : public testing::Test {
 protected:
  ClientHandshake hello(EarlyData& early) {
    return ClientHandshake::start(kContext, keys_.intro_key().public_key(),
                                  {.port = kPort, .claim = early.claim()})
        .value();
  }
  std::optional<Bytes> open(const ClientHandshake& client, ByteSpan message) {
    const auto host =
        HostHandshake::read(kContext, keys_.intro_key(), noise::Pattern::kNk, client.message());
    return keys_.open(payload_of(message), host.value());
  }
  wire::EarlyKey offer() { return keys_.offer(claims_.make_stamp()); }
  EarlyData request(std::size_t size = 100) {
    return {clock_, [size] { return Bytes(size, 7); }};
  }

  ManualScheduler clock_;
  Random random_{1};
  EarlyKeys keys_{clock_, random_};
  Claims claims_{clock_, 2};
};

TEST_F(Early, CannotBeReadOnceItsKeyIsOldWhateverThePointHoldsBack) {
  for (int i = 0; i < 50; ++i) {
    clock_.advance(random_.between(0s, 100s));
    EarlyData early = request(wire::kMostEarlyData);
    const ClientHandshake client = hello(early);
    const Bytes message = early.seal(client, offer()).value();
    clock_.advance(9s);
    EXPECT_EQ(open(client, message), Bytes(wire::kMostEarlyData, 7));
    clock_.advance(wire::kEarlyKeyLife - 9s);
    EXPECT_EQ(open(client, message), std::nullopt);
  }
}

TEST_F(Early, IsNotSealedToAKeyThatThePointChose) {
  wire::EarlyKey swapped = offer();
  swapped.key = DhKey::generate().public_key();
  wire::EarlyKey restamped = offer();
  restamped.stamp.bytes[0] ^= 1;
  const wire::EarlyKey own = EarlyKeys(clock_, random_).offer({});
  EarlyData early = request();
  const ClientHandshake client = hello(early);
  for (const auto& key : {swapped, restamped, own}) EXPECT_FALSE(early.seal(client, key));
  EXPECT_TRUE(early.sent().empty());
  EXPECT_TRUE(early.seal(client, offer()));
  EXPECT_FALSE(early.seal(client, offer()));
}

TEST_F(Early, OpensOnlyWholeAndInItsOwnHandshake) {
  EarlyData early = request();
  EarlyData other = request();
  const ClientHandshake client = hello(early);
  Bytes message = early.seal(client, offer()).value();
  EXPECT_FALSE(open(hello(other), message));
  message.back() ^= 1;
  EXPECT_FALSE(open(client, message));
}

TEST_F(Early, StaysBehindOnceThereIsAHedgeOrIfItDoesNotFit) {
  EarlyData hedged = request();
  const ClientHandshake first = hello(hedged);
  EXPECT_FALSE(hedged.claim());
  EXPECT_FALSE(hedged.seal(first, offer()));
  EXPECT_FALSE(request(0).claim());
  EXPECT_FALSE(request(wire::kMostEarlyData + 1).claim());
}

TEST_F(Early, AFullMemoryTakesNoneUntilWhatItMissedIsHarmless) {
  const wire::Greeting open{wire::Greeted::kPortOpen};
  const auto first = [&] { return claims_.enter({random_.draw<wire::ClaimId>()}, open).value(); };
  EXPECT_TRUE(first().takes_early && first().takes_early);
  EXPECT_FALSE(first().takes_early);
  EXPECT_TRUE(claims_.enter({{}, claims_.make_stamp()}, open));
  clock_.advance(wire::kEarlyKeyLife - 1s);
  EXPECT_FALSE(first().takes_early);
  clock_.advance(1s);
  EXPECT_TRUE(first().takes_early);
}

enum class Bug { kNone, kHedgesClaimNothing, kAnyRunWillDo };

// One visit. The owners do what Contact and Reception do, and all between them is hostile.
class Race {
 public:
  Race(std::uint64_t seed, bool harsh, Bug bug, bool short_of_memory = false)
      : dice_(seed), harsh_(harsh), bug_(bug) {
    // So many senders hold so much that each may have less than a record.
    for (int i = 0; short_of_memory && i < 1000; ++i)
      others_
          .emplace_back(
              budget_, [] {}, SessionBudget::Share::Use::kSending)
          .hold(5000);
    dice_.fill(noise_);
    visitor.peer = &backend;
    backend.peer = &visitor;
    visitor.write(1 + dice_.below(wire::kMostEarlyData));
    backend.write(dice_.below(5000));
    request_.resize(visitor.written);
    pipe_ = visitor.connect();
    pipe_->read(request_);
    visitor.write(dice_.below(3000));
    visitor.close_writing();
    backend.close_writing();
    restart_host();
    if (harsh && one_in(3)) after(dice_.between(0s, 2s), [this] { restart_host(); });
    attempt();
    clock_.advance(10min);
  }

  std::vector<std::string> faults;
  // The backend had the request before the client had a greeting.
  bool head_start = false;
  bool met_by_hedge = false;

 private:
  struct Host {
    Host(Scheduler& clock, Random& random, std::size_t most)
        : keys(std::make_shared<EarlyKeys>(clock, random)), claims(clock, most) {}
    std::shared_ptr<EarlyKeys> keys;
    Claims claims;
    std::set<wire::SessionId> promised;
    std::map<wire::SessionId, std::unique_ptr<Session>> sessions;
  };
  struct Attempt {
    ClientHandshake handshake;
    std::shared_ptr<FakeCircuit> circuit;
    std::unique_ptr<Carrier> end;
  };

  bool one_in(std::uint64_t count) { return dice_.below(count) == 0; }
  void after(Duration delay, Task task) {
    timers_.emplace_back(clock_).start(delay, std::move(task));
  }
  // Passes something on, late or never.
  void relay(Task task) {
    if (one_in(6)) return;
    after(dice_.between(20ms, harsh_ && one_in(4) ? 200s : 900ms), std::move(task));
  }
  void restart_host() {
    host_ = std::make_shared<Host>(clock_, dice_, harsh_ ? dice_.below(3) : 9);
  }

  void attempt() {
    if (client_ || failed_ || attempts_.size() == 60) return;
    after(dice_.between(200ms, 1500ms), [this] { attempt(); });
    auto claim = early_.claim();
    if (bug_ == Bug::kHedgesClaimNothing && claim && claim->follows) claim.reset();
    if (bug_ == Bug::kAnyRunWillDo && claim && claim->follows)
      claim->follows = host_->claims.make_stamp();
    const auto circuit = std::make_shared<FakeCircuit>(clock_, PathShape{50ms});
    circuit->freeze();
    Attempt& made = attempts_.emplace_back(
        Attempt{ClientHandshake::start(kContext, host_->keys->intro_key().public_key(),
                                       {.port = kPort, .claim = claim})
                    .value(),
                circuit, circuit->end(0)});
    relay([this, &made, key = host_->keys->offer(host_->claims.make_stamp())] {
      const auto message = made.end ? early_.seal(made.handshake, key) : std::nullopt;
      if (!message || one_in(8)) return;
      std::ranges::copy(payload_of(*message), made.end->next_payload().begin());
      made.end->send_payload();
    });
    relay([this, &made] { receive(made); });
  }

  void receive(Attempt& made) {
    auto read = HostHandshake::read(kContext, host_->keys->intro_key(), noise::Pattern::kNk,
                                    made.handshake.message());
    if (!read) return;
    const auto handshake = std::make_shared<const HostHandshake>(std::move(*read));
    const wire::Greeting fresh = handshake->fresh_greeting(true);
    const auto& claim = handshake->hello().claim;
    const auto entry = claim ? host_->claims.enter(*claim, fresh) : Claims::Entry{fresh};
    if (entry && entry->is_new) host_->promised.insert(fresh.ticket.id);
    if (!entry || session(entry->greeting.ticket.id) == nullptr) {
      return relay([this] { failed_ = true; });
    }
    const auto accepted =
        std::make_shared<HostHandshake::Accepted>(handshake->accept(entry->greeting));
    relay([this, &made, accepted] { meet(made, accepted->greeting); });
    // The reply to the join is never lost here: the other tests cover resuming.
    after(dice_.between(20ms, 900ms), [=, this, &made] {
      Session* joined = session(entry->greeting.ticket.id);
      if (joined == nullptr) return;
      joined->greeted(made.circuit->end(1), std::move(accepted->established), handshake,
                      entry->takes_early ? host_->keys : nullptr);
      made.circuit->thaw();
      if (!client_ || made.circuit != chosen_) made.circuit->freeze(1);
    });
  }

  Session* session(const wire::SessionId& id) {
    auto& held = host_->sessions[id];
    if (host_->promised.erase(id) == 0) return held.get();
    held = std::make_unique<Session>(clock_, budget_, 350ms);
    held->on_ended = [&held] { held.reset(); };
    held->on_open = [this, &held](wire::StreamId stream, std::uint16_t /*port*/) {
      head_start = !client_;
      held->attach(stream, backend.connect());
    };
    return held.get();
  }

  void meet(Attempt& made, ByteSpan greeting) {
    if (client_ || failed_ || early_.stale()) return;
    auto established = made.handshake.finish(greeting).value();
    chosen_ = made.circuit;
    client_ = std::make_unique<Session>(Side::kClient, clock_, budget_, std::move(made.end),
                                        std::move(established.transport.ciphers), 350ms);
    if (established.follows) client_->count_as_moved();
    met_by_hedge = established.follows;
    client_->attach(early_.sent().empty() ? client_->open(kPort, request_)
                                          : client_->open_early(kPort, early_.sent()),
                    std::move(pipe_));
    // The others stay open: a hostile relay need not pass their end on.
    for (Attempt& other : attempts_) kept_.push_back(std::move(other.end));
    after(1s, [this] { chosen_->thaw(); });
  }

  ManualScheduler clock_;
  Random dice_;
  bool harsh_;
  Bug bug_;
  Bytes noise_ = Bytes(65521);

 public:
  App visitor{clock_, noise_, 0, faults};
  App backend{clock_, noise_, 9000, faults};

 private:
  SessionBudget budget_{8 * kMiB};
  std::deque<SessionBudget::Share> others_;
  Bytes request_;
  std::unique_ptr<Pipe> pipe_;
  EarlyData early_{clock_, [this] { return request_; }};
  std::deque<Attempt> attempts_;
  std::vector<std::unique_ptr<Carrier>> kept_;
  std::shared_ptr<FakeCircuit> chosen_;
  std::shared_ptr<Host> host_;
  std::unique_ptr<Session> client_;
  bool failed_ = false;
  std::deque<Timer> timers_;
};

void run_races(bool harsh, bool short_of_memory = false) {
  const std::uint64_t seeds = seeds_or(300);
  std::uint64_t head_starts = 0;
  std::uint64_t overtaken = 0;
  std::uint64_t finished = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const Race race(seed, harsh, Bug::kNone, short_of_memory);
    EXPECT_THAT(race.faults, IsEmpty()) << "seed " << seed;
    EXPECT_TRUE(harsh || (race.visitor.finished && race.backend.finished)) << "seed " << seed;
    head_starts += race.head_start ? 1 : 0;
    overtaken += race.head_start && race.met_by_hedge ? 1 : 0;
    finished += race.visitor.finished ? 1 : 0;
  }
  std::cout << finished << " finished, " << head_starts << " with a head start, " << overtaken
            << " of those met by a hedge\n";
  EXPECT_GT(overtaken, 0U);
}

TEST(EarlySimulation, EveryRequestArrivesOnceWhicheverAttemptWins) { run_races(false); }
TEST(EarlySimulation, NoneArrivesTwiceThroughRestartsAndLongDelays) { run_races(true); }
TEST(EarlySimulation, EveryRequestArrivesOnceThoughMemoryIsShort) { run_races(false, true); }

TEST(EarlySimulation, CheckerSeesPlantedBugs) {
  for (const Bug bug : {Bug::kHedgesClaimNothing, Bug::kAnyRunWillDo}) {
    std::vector<std::string> faults;
    for (std::uint64_t seed = 0; seed < 2000 && faults.empty(); ++seed)
      faults = Race(seed, true, bug).faults;
    EXPECT_THAT(faults, Contains("one connect reached two backends"));
  }
}

}  // namespace
}  // namespace lh::sim
