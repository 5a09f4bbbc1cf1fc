#include "capi/node_thread.h"

#include "base/log.h"
#include "system/state_folder.h"
#include "system/this_process.h"

namespace lh::capi {

NodeThread::NodeThread(Settings settings) : Object(std::make_shared<Hub>()) {
  Outcome started;
  auto outcome = started.get_future();
  without_signals([&] {
    thread_ = std::thread(&NodeThread::run, this, std::move(settings), std::move(started));
  });
  const auto problem = outcome.get();
  if (!problem) return;
  thread_.join();
  throw Problem(*problem);
}

void NodeThread::run(Settings settings, Outcome started) {
  pthread_setname_np(pthread_self(), "lanternhouse");
  std::optional<StateFolder> folder;
  std::optional<SystemLoop> loop;
  std::optional<Engine> engine;
  try {
    folder.emplace(settings.state);
    engine_ = &engine.emplace(loop.emplace(), hub(), std::move(settings));
    hub()->set_loop(&*loop);
    started.set_value(std::nullopt);
    loop->run();
  } catch (const std::exception& error) {
    if (!engine) return started.set_value(Problem::current());
    log::error("a node has stopped: {}", error.what());
    const Lock lock(mutex_);
    failure_.emplace(LH_FAILED, error.what());
  }
  hub()->set_loop(nullptr);
  announce();
  engine.reset();
  loop.reset();
  folder->lock().release_for_all();
}

void NodeThread::abandon() {
  if (!thread_.joinable()) return;
  mark_closed(Lock(mutex_));
  hub()->post([this] { std::exchange(engine_, nullptr)->leave(); });
  thread_.join();
}

void NodeThread::post(const std::function<void(Engine&)>& work) {
  hub()->post([this, work] {
    if (engine_ != nullptr) work(*engine_);
  });
}

void NodeThread::await(const std::function<void(Engine&, const DiskDone&)>& work) {
  auto promise = std::make_shared<Outcome>();
  auto outcome = promise->get_future();
  post([work, promise = std::move(promise)](Engine& engine) {
    try {
      work(engine, [promise](const std::optional<std::string>& failure) {
        promise->set_value(failure ? std::optional(Problem(LH_FAILED, *failure)) : std::nullopt);
      });
    } catch (const std::exception&) {
      promise->set_value(Problem::current());
    }
  });
  try {
    if (const auto problem = outcome.get()) throw Problem(*problem);
  } catch (const std::future_error&) {
    const Lock lock(mutex_);
    throw failure_.value_or(Problem(LH_CLOSED, "the node has been closed"));
  }
}

void NodeThread::call(const std::function<void(Engine&)>& work) {
  await([&work](Engine& engine, const DiskDone& done) {
    work(engine);
    done(std::nullopt);
  });
}

int NodeThread::await_ready(Object& subject,
                            const std::function<std::optional<std::string>(Engine&)>& trouble,
                            const Deadline& deadline) {
  for (std::optional<std::string> why;;) {
    const std::uint64_t seen = subject.announcements();
    call([&](Engine& engine) { why = trouble(engine); });
    if (!why) return LH_OK;
    if (!subject.await_announcement(seen, deadline)) return report({LH_AGAIN, *why});
  }
}

}  // namespace lh::capi
