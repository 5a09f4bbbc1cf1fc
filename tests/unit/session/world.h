#pragma once

#include "fake_app.h"
#include "fake_circuit.h"
#include "session/session.h"
#include "support/manual_scheduler.h"

namespace lh::sim {

using namespace session;  // NOLINT(google-build-using-namespace)

inline constexpr std::size_t kMiB = 1 << 20;

inline std::array<CipherPair, 2> fresh_keys(Random& random) {
  const auto up = random.draw<Secret>();
  const auto down = random.draw<Secret>();
  return {CipherPair{Cipher(up), Cipher(down)}, CipherPair{Cipher(down), Cipher(up)}};
}

inline std::uint64_t seeds_or(std::uint64_t usual) {
  const char* asked = std::getenv("LH_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoull(asked) : usual;
}

// The two applications of one stream.
struct Talk {
  App visitor;
  App backend;
  std::optional<OpenOutcome> outcome;
};

// Two production sessions, with owners that do what a client and a host do. Each stream uses a port
// of its own, which is how the host finds its backend.
class World {
 public:
  explicit World(PathShape shape = {}, std::uint64_t seed = 1, std::size_t limit = 512 * kMiB,
                 SessionBudget* clients = nullptr)
      : random(seed), shape(shape), client_budget(limit), host_budget(limit), noise_(65521) {
    random.fill(noise_);
    circuit = std::make_shared<FakeCircuit>(clock, shape);
    auto keys = fresh_keys(random);
    client = std::make_unique<Session>(Side::kClient, clock,
                                       clients != nullptr ? *clients : client_budget,
                                       circuit->end(0), std::move(keys[0]), 2 * shape.one_way);
    begin_host();
    host->start(circuit->end(1), std::move(keys[1]));
    client->on_ended = [this] { client.reset(); };
    client->on_closed = [this] { ++closings, ++round_; };
    client->on_idle = [this] { ++idle_reports; };
    client->on_needs_circuit = [this] { asks.push_back(clock.now()), seek_circuit(); };
    client->on_clogged = [this] { leave_circuit(); };
    client->on_recovered = [this] { ++recoveries, ++round_; };
  }

  // In place of any other, and without a circuit.
  void begin_host() {
    host = std::make_unique<Session>(clock, host_budget, 350ms);
    host->on_ended = [this] { host.reset(); };
    host->on_open = [this](wire::StreamId id, std::uint16_t port) {
      after(dial_time, [this, id, port] { answer(id, talks.at(port)); });
    };
  }

  // With `wait`, the application is attached only when the host has confirmed.
  Talk& open(bool wait = false, std::size_t early = 0) {
    const auto port = static_cast<std::uint16_t>(talks.size());
    Talk& talk = talks.emplace_back(Talk{new_app(), new_app()});
    talk.visitor.peer = &talk.backend;
    talk.backend.peer = &talk.visitor;
    const wire::StreamId id{port};
    const OpenDone done = [this, &talk, id](OpenOutcome outcome) {
      talk.outcome = outcome;
      if (outcome == OpenOutcome::kConfirmed) client->attach(id, wrap(talk.visitor.connect()));
    };
    client->open(port, talk.visitor.hand_over(early), wait ? done : nullptr);
    if (!wait) client->attach(id, wrap(talk.visitor.connect()));
    return talk;
  }

  // Though it works.
  void leave_circuit() {
    client->allow_purges();
    seek_circuit();
  }

  // Beside the one in use.
  void add_circuit(PathShape its_shape) {
    after(a_while(), [this, its_shape] {
      if (!host || !host->may_resume()) return;
      second = std::make_shared<FakeCircuit>(clock, its_shape);
      auto keys = std::make_shared<std::array<CipherPair, 2>>(fresh_keys(random));
      host->resume(second->end(1), std::move((*keys)[1]));
      after(a_while(), [this, joined = second, keys] {
        auto end = joined->end(0);
        if (client) client->add_circuit(std::move(end), std::move((*keys)[0]));
      });
    });
  }

  void after(Duration delay, Task task) {
    timers_.emplace_back(clock).start(delay, std::move(task));
  }

  // How long it took, or `limit`.
  template <class Done>
  Duration run_until(Done done, Duration limit = 120s, Duration step = 5ms) {
    const Time start = clock.now();
    while (!done() && clock.now() - start < limit) clock.advance(step);
    return clock.now() - start;
  }

  ManualScheduler clock;
  Random random;
  PathShape shape;
  SessionBudget client_budget;
  SessionBudget host_budget;
  std::vector<std::string> faults;
  std::deque<Talk> talks;
  // The one that the client took last.
  std::shared_ptr<FakeCircuit> circuit;
  // The last that was to be added.
  std::shared_ptr<FakeCircuit> second;

  Duration dial_time = 200us;
  bool backend_up = true;
  bool reachable = true;
  int hedges = 1;
  std::function<std::unique_ptr<Pipe>(std::unique_ptr<Pipe>)> wrap = [](auto pipe) { return pipe; };
  decltype(wrap) wrap_backend = wrap;

  std::vector<Time> asks;
  int recoveries = 0;
  int closings = 0;
  int resumes = 0;
  int idle_reports = 0;

  std::unique_ptr<Session> client;
  std::unique_ptr<Session> host;

 private:
  App new_app() { return {clock, noise_, random.below(noise_.size()), faults}; }

  void answer(wire::StreamId id, Talk& talk) {
    if (!host) return;
    if (!backend_up) return host->refuse(id);
    host->attach(id, wrap_backend(talk.backend.connect()));
  }

  Duration a_while() { return random.between(shape.one_way, 3 * shape.one_way); }

  void seek_circuit() {
    const int round = ++round_;
    for (int i = 0; i < hedges; ++i) after(a_while(), [this, round] { introduce(round); });
  }

  // Attempts that the client has given up still reach the host.
  void introduce(int round) {
    if (!reachable && client && round == round_) after(1s, [this, round] { introduce(round); });
    if (!reachable) return;
    if (!host || !host->may_resume()) {
      if (!host && client && round == round_) client->end();
      return;
    }
    auto joined = std::make_shared<FakeCircuit>(clock, shape);
    auto keys = std::make_shared<std::array<CipherPair, 2>>(fresh_keys(random));
    host->resume(joined->end(1), std::move((*keys)[1]));
    after(a_while(), [this, round, joined, keys] {
      auto end = joined->end(0);
      if (!client || round != round_) return;
      ++round_, ++resumes;
      circuit = joined;
      client->resume(std::move(end), std::move((*keys)[0]));
    });
  }

  Bytes noise_;
  int round_ = 0;
  std::deque<Timer> timers_;
};

}  // namespace lh::sim
