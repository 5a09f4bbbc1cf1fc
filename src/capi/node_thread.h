#pragma once

#include <future>
#include <thread>

#include "capi/engine.h"

namespace lh::capi {

// The thread that runs an Engine, and the way in for all other threads.
class NodeThread final : public Object {
 public:
  // Returns once the engine runs, or throws why it does not.
  explicit NodeThread(Settings settings);
  ~NodeThread() override { NodeThread::abandon(); }

  // Has the engine leave, and waits for that.
  void abandon() override;

  // Runs `work` on the loop, unless that has stopped.
  void post(const std::function<void(Engine&)>& work);
  // The same, and it waits until `work` has called its second argument. It throws what that is
  // given or `work` throws, and also if the loop stops first.
  void await(const std::function<void(Engine&, const DiskDone&)>& work);
  // For work that is done when it returns.
  void call(const std::function<void(Engine&)>& work);
  // Asks `trouble` now and after each announcement of `subject`, until it gives nothing. Returns an
  // lh_error.
  int await_ready(Object& subject,
                  const std::function<std::optional<std::string>(Engine&)>& trouble,
                  const Deadline& deadline);

 private:
  using Outcome = std::promise<std::optional<Problem>>;

  void run(Settings settings, Outcome started);

  // Only the thread touches it. Null once the engine is leaving, and takes no more work.
  Engine* engine_ = nullptr;
  // Why the loop has stopped, if nobody asked it to.
  std::optional<Problem> failure_;
  std::thread thread_;
};

}  // namespace lh::capi
