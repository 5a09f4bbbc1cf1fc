// Seeded runs of two sessions under random faults. LH_SEEDS sets how many.

#include <gmock/gmock.h>

#include "world.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

struct Weather {
  // Applications crash, backends and hosts go away, and memory is short. Without this, every
  // stream must finish whole.
  bool harsh = false;
  int circuit_faults = 0;
  bool second_circuits = false;
  bool purges = false;
  // With `harsh`: there is memory for a few records at most.
  bool starved = false;
};

class Trial {
 public:
  Trial(std::uint64_t seed, Weather weather)
      : dice_(~seed), weather_(weather), limit_(some_limit()), world(some_shape(), seed, limit_) {
    world.hedges = 1 + static_cast<int>(dice_.below(3));
  }

  void play() {
    for (int step = 0; step < 60 && world.client; ++step) {
      if (world.client->accepts_streams() && (step == 0 || one_in(12))) world.open(one_in(2));
      if (weather_.starved && world.client->accepts_streams() && one_in(3))
        world.open(one_in(2), dice_.below(3000));
      if (!world.talks.empty()) use(world.talks[dice_.below(world.talks.size())]);
      pass(dice_.between(0ms, one_in(10) ? 5s : 300ms));
      if (one_in(8) && weather_.circuit_faults-- > 0) spoil(*world.circuit);
      if (weather_.second_circuits) stripe();
      if (weather_.purges && world.client && one_in(12)) abandon_download();
      if (weather_.harsh) misfortune();
    }
    for (Talk& talk : world.talks) {
      for (App* app : {&talk.visitor, &talk.backend})
        app->read_only(kEndless), app->close_writing();
    }
    for (int i = 0; i < 40; ++i) pass(5s);
    check_the_end();
  }

 private:
  bool one_in(std::uint64_t count) { return dice_.below(count) == 0; }
  std::size_t some_size() { return dice_.below(std::size_t{2} << dice_.below(22)); }

  std::size_t some_limit() {
    if (weather_.starved) return dice_.below(std::size_t{1024} << dice_.below(8));
    return weather_.harsh && one_in(2) ? 100'000 + dice_.below(2 * kMiB) : 512 * kMiB;
  }

  PathShape some_shape() {
    return {dice_.between(1ms, 400ms), dice_.between(5us, 400us), 8 + dice_.below(3000)};
  }

  void stripe() {
    if (one_in(5)) world.add_circuit(some_shape());
    if (world.second && one_in(16) && weather_.circuit_faults-- > 0) spoil(*world.second);
  }

  void abandon_download() {
    if (!world.client->accepts_streams()) return;
    Talk& talk = world.open();
    talk.backend.write(kEndless);
    world.after(dice_.between(0s, 2s), [this, &talk] {
      talk.visitor.crash();
      if (world.client && one_in(2)) world.leave_circuit();
    });
  }

  void pass(Duration span) {
    world.clock.advance(span);
    if (std::max(world.client_budget.held(), world.host_budget.held()) > limit_) {
      world.faults.emplace_back("over budget");
    }
  }

  void use(Talk& talk) {
    App& app = one_in(2) ? talk.visitor : talk.backend;
    app.write(some_size());
    if (one_in(4)) app.read_only(one_in(3) ? kEndless : some_size());
    if (one_in(25)) app.close_writing();
    if (weather_.harsh && one_in(40)) app.crash();
  }

  void misfortune() {
    world.backend_up = !one_in(10);
    if (one_in(60)) world.reachable = !world.reachable;
    if (one_in(400) && world.host) world.host->drain();
    if (one_in(400)) world.circuit->cut(), (one_in(2) ? world.host : world.client).reset();
  }

  void spoil(FakeCircuit& circuit) {
    const int side = one_in(2) ? 0 : 1;
    if (circuit.cells_from(side).size() >= 2 && !one_in(3)) return tamper(circuit.cells_from(side));
    switch (dice_.below(5)) {
      case 0:
        return circuit.cut();
      case 1:
        return circuit.cut(side);
      case 2:
        return circuit.freeze(side);
      case 3:
        return circuit.freeze();
      default:
        circuit.freeze();
        world.after(dice_.between(0s, 4s), [held = circuit.shared_from_this()] { held->thaw(); });
    }
  }

  void tamper(std::deque<FakeCircuit::Cell>& cells) {
    const auto at = cells.begin() + static_cast<std::ptrdiff_t>(dice_.below(cells.size() - 1));
    FakeCircuit::Cell copy = *at;
    switch (dice_.below(5)) {
      case 0:
        at->payload.at(dice_.below(kPayloadSize)) ^= 1;
        break;
      case 1:
        cells.erase(at);
        break;
      case 2:
        std::swap(at->payload, (at + 1)->payload);
        break;
      case 3:
        dice_.fill(copy.payload);
        [[fallthrough]];
      default:
        cells.insert(at, copy);
    }
  }

  void check_the_end() {
    for (const Talk& talk : world.talks) {
      for (const App* app : {&talk.visitor, &talk.backend}) {
        if (!weather_.harsh && !app->finished && !talk.visitor.crashed())
          world.faults.emplace_back("did not finish");
        if (app->connections > 0 && !app->finished && !app->saw_reset) {
          world.faults.emplace_back("left hanging");
        }
      }
    }
    for (const SessionBudget* budget : {&world.client_budget, &world.host_budget}) {
      if (budget->held() != 0) world.faults.emplace_back("memory kept");
    }
  }

  Random dice_;
  Weather weather_;
  std::size_t limit_;

 public:
  World world;
};

void run_seeds(Weather weather) {
  const std::uint64_t seeds = seeds_or(60);
  std::uint64_t resumes = 0;
  std::uint64_t finished = 0;
  std::uint64_t reset = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    Trial run(seed, weather);
    run.play();
    EXPECT_THAT(run.world.faults, IsEmpty()) << "seed " << seed;
    resumes += run.world.resumes;
    for (const Talk& talk : run.world.talks) ++(talk.visitor.finished ? finished : reset);
  }
  std::cout << resumes << " resumes, " << finished << " streams finished, " << reset << " reset\n";
  // A second circuit spares most of them.
  EXPECT_GT(resumes, weather.second_circuits ? seeds / 4 : seeds);
  EXPECT_GT(finished, seeds);
}

TEST(Simulation, EveryStreamOutlivesAFewFaults) { run_seeds({.circuit_faults = 4}); }

TEST(Simulation, RightBytesOrAResetWhateverHappens) {
  run_seeds({.harsh = true, .circuit_faults = 100});
}

TEST(Simulation, EveryStreamOutlivesAFewFaultsOfTwoCircuits) {
  run_seeds({.circuit_faults = 6, .second_circuits = true});
}

TEST(Simulation, RightBytesOrAResetWhateverHappensToTwoCircuits) {
  run_seeds({.harsh = true, .circuit_faults = 100, .second_circuits = true});
}

TEST(Simulation, RightBytesOrAResetWithHardlyAnyMemory) {
  std::size_t finished = 0;
  std::size_t reset = 0;
  for (std::uint64_t seed = 0; seed < seeds_or(300); ++seed) {
    Trial run(
        seed,
        {.harsh = true, .circuit_faults = 4, .second_circuits = seed % 2 == 0, .starved = true});
    run.play();
    EXPECT_THAT(run.world.faults, IsEmpty()) << "seed " << seed;
    for (const Talk& talk : run.world.talks) ++(talk.visitor.finished ? finished : reset);
  }
  EXPECT_GT(std::min(finished, reset), 100U);
}

// Only a visitor that gives its stream up loses anything.
TEST(Simulation, EveryOtherStreamOutlivesPurges) {
  run_seeds({.circuit_faults = 4, .purges = true});
  run_seeds({.circuit_faults = 6, .second_circuits = true, .purges = true});
}

// Stands for a session with a bug, to show that the checker would see it.
class Faulty final : public Pipe {
 public:
  enum Bug { kLosesAByte, kRepeatsAByte, kEndsInsteadOfResetting };
  Faulty(std::unique_ptr<Pipe> pipe, Bug bug) : pipe_(std::move(pipe)), bug_(bug) {}
  ~Faulty() override {
    if (bug_ == kEndsInsteadOfResetting) pipe_->shut_down_writing();
  }

  Transfer write(ByteSpan bytes) override {
    if (++writes_ == 3 && bug_ == kLosesAByte) return {Transfer::kDone, 1};
    if (writes_ == 3 && bug_ == kRepeatsAByte) pipe_->write(bytes.first(1));
    return pipe_->write(bytes);
  }
  Transfer read(MutableBytes into) override { return pipe_->read(into); }
  void when_readable(Task task) override { pipe_->when_readable(std::move(task)); }
  void when_writable(Task task) override { pipe_->when_writable(std::move(task)); }
  void when_reset(Task task) override { pipe_->when_reset(std::move(task)); }
  void shut_down_writing() override { pipe_->shut_down_writing(); }
  void finish() override { pipe_->finish(); }

 private:
  std::unique_ptr<Pipe> pipe_;
  Bug bug_;
  int writes_ = 0;
};

TEST(Simulation, CheckerSeesPlantedBugs) {
  for (const auto bug :
       {Faulty::kLosesAByte, Faulty::kRepeatsAByte, Faulty::kEndsInsteadOfResetting}) {
    std::vector<std::string> faults;
    for (std::uint64_t seed = 0; seed < 20 && faults.empty(); ++seed) {
      Trial run(seed, {.harsh = true, .circuit_faults = 100});
      run.world.wrap = [bug](auto pipe) { return std::make_unique<Faulty>(std::move(pipe), bug); };
      run.play();
      faults = run.world.faults;
    }
    const bool ending = bug == Faulty::kEndsInsteadOfResetting;
    EXPECT_THAT(faults, Contains(ending ? "a clean end too early" : "wrong bytes"));
  }
}

}  // namespace
}  // namespace lh::sim
