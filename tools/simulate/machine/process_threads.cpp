// A simulated process's worker threads, and its store.
#include <list>

#include "machine/costs.h"
#include "machine/process.h"

namespace lh::sim {
namespace {

// Linux's, between the usual priority and the lowest.
constexpr int kBackgroundWeight = 68;

class SimulatedPool final : public Workers::Pool {
 public:
  SimulatedPool(Process& process, std::size_t count, Workers::Use use) : process_(process) {
    while (threads_.size() < count) {
      threads_.emplace_back(*this, use == Workers::Use::kBackground ? kBackgroundWeight : 1);
    }
  }

  void submit(std::unique_ptr<Workers::Job> job) override {
    jobs_.push_back(std::move(job));
    const auto idle = std::ranges::find(threads_, false, &Worker::awake);
    if (idle == threads_.end()) return;
    idle->awake = true;
    idle->wake_at(process_.now());
  }

  void finish_later(std::unique_ptr<Workers::Job> job) override {
    ended_.push_back(std::move(job));
    if (ended_.size() > 1) return;
    process_.defer(lifetime_.guard([this] {
      const auto alive = lifetime_.watch();
      for (std::unique_ptr<Workers::Job>& each : std::exchange(ended_, {})) {
        if (!alive.expired()) std::exchange(each, nullptr)->finish();
      }
    }));
  }

 private:
  struct Worker final : Thread {
    Worker(SimulatedPool& owner, int weight)
        : Thread(owner.process_.node(), weight),
          pool(owner),
          ended(owner.process_.node().machine) {}

    void run() override {
      awake = !pool.jobs_.empty();
      if (!awake) return;
      job = std::move(pool.jobs_.front());
      pool.jobs_.pop_front();
      charge(cost::kTask);
      job->work();
      // The machine's clock is behind this thread's, and the loop must not see the result early.
      ended.start(0s, [this] {
        pool.finish_later(std::move(job));
        awake = !pool.jobs_.empty();
        if (awake) wake_at(pool.process_.now());
      });
    }

    SimulatedPool& pool;
    std::unique_ptr<Workers::Job> job;
    Timer ended;
    bool awake = false;
  };

  Process& process_;
  std::list<std::unique_ptr<Workers::Job>> jobs_;
  std::vector<std::unique_ptr<Workers::Job>> ended_;
  std::list<Worker> threads_;
  Lifetime lifetime_;
};

// A commit that is under way when its process dies is lost.
class SimulatedStore final : public Store {
 public:
  SimulatedStore(Process& process, const Path& file)
      : records_(process.node().stores[file.string()]), synced_(process) {}

  void scan(ByteSpan first, const Visitor& visit) override {
    auto at = records_.lower_bound(copy_of(first));
    while (at != records_.end() && visit(at->first, at->second)) ++at;
  }
  bool readable() const override { return true; }

  // LMDB syncs twice: the pages, and then the root.
  void commit(std::vector<Change> changes, Committed done) override {
    synced_.start(2 * cost::kDiskSync,
                  [this, changes = std::move(changes), done = std::move(done)]() mutable {
                    apply(changes);
                    done(std::nullopt);
                  });
  }

 private:
  void apply(std::vector<Change>& changes) {
    for (Change& change : changes) {
      if (change.value) {
        records_[std::move(change.key)] = std::move(*change.value);
      } else {
        records_.erase(change.key);
      }
    }
  }

  Node::Records& records_;
  Timer synced_;
};

}  // namespace

std::unique_ptr<Workers::Pool> Process::start_threads(std::size_t count, Workers::Use use) {
  return std::make_unique<SimulatedPool>(*this, count, use);
}

std::unique_ptr<Store> Process::open_store(const Path& file, std::size_t /*most_bytes*/) {
  return std::make_unique<SimulatedStore>(*this, file);
}

}  // namespace lh::sim
