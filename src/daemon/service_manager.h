#pragma once

#include <deque>
#include <string>

#include "base/polling.h"
#include "base/scheduler.h"

namespace lh {

// Sends news to systemd, if that started this process. See sd_notify(3). News that finds its queue
// full is sent later, since a lost READY or MAINPID has it end a daemon that is well.
class ServiceManager {
 public:
  explicit ServiceManager(Scheduler& scheduler) : retry_(scheduler) {}
  ServiceManager(const ServiceManager&) = delete;
  ServiceManager& operator=(const ServiceManager&) = delete;
  // Waits up to 30 s to send what is left.
  ~ServiceManager();

  static bool is_present();
  void tell(std::string news);

 private:
  void send_unsent();

  std::deque<std::string> unsent_;
  PollPauses pauses_;
  Timer retry_;
};

}  // namespace lh
