#pragma once

#include <list>

#include "backend/loop_commons.h"
#include "session/pipe.h"

namespace lh {

// One loop's connections from visitors to one HTTP backend. A backend that leaves a probe
// unanswered may have hung, or visitors may hold all its workers. Only these connections can tell
// which.
//
// One on which the backend waits for its visitor *may hold the last worker*, until a probe has been
// answered beside it. While any may, silence proves nothing. A transfer is never cut to find out.
class BackendUse {
 public:
  // Without a byte from the backend, or any but a ping from the visitor, a WebSocket is then quiet.
  static constexpr Duration kQuietUpgrade = 30s;

  BackendUse(Scheduler& scheduler, std::shared_ptr<BackendRecord> record)
      : scheduler_(scheduler), record_(std::move(record)) {}

  // The first `preamble` bytes that are written to it are not HTTP. With none given, no bytes are
  // parsed, which is for a backend that has no probe yet.
  static std::unique_ptr<Pipe> follow(std::shared_ptr<BackendUse> use, std::unique_ptr<Pipe> pipe,
                                      std::optional<std::size_t> preamble);

  // A probe that was sent then has been answered.
  void note_answer(Time sent);
  // It counts as open until that pipe is destroyed.
  void note_connection(Pipe& pipe);
  void note_unattended_callers(bool any) { record_->has_unattended_callers = any; }
  // Brings the record up to date. This asks the kernel, so it is only for a probe that is late.
  void survey();
  // Another port may lead to the same program. Marks this backend as occupied if a download there
  // may have taken its last worker, just before a probe that was sent then and is unanswered.
  void survey_neighbour(const BackendUse& other, Time probed);
  const BackendRecord& record() const { return *record_; }

  // Of those that may hold the last worker, closes the ones that are between requests.
  void free_workers(bool quiet_too);
  // Closes all that are between requests.
  void close_idle();

 private:
  class Connection;

  Scheduler& scheduler_;
  const std::shared_ptr<BackendRecord> record_;
  std::list<Connection*> connections_;
  // Whatever a connection has waited for since before this, it leaves a worker free.
  Time cleared_ = Time::min();
  Time surveyed_ = Time::min();
  // When the newest connection was made that the backend has spoken on.
  Time newest_served_ = Time::min();
  std::uint64_t answers_ = 0;
};

}  // namespace lh
