#pragma once

#include "cli/command.h"
#include "cli/control.h"
#include "cli/state_folder.h"
#include "runtime/system_loop.h"

namespace lh {

void raise_open_file_limit();

// What every long-running command shares: the state folder, the loop, signals and the control
// socket. Check the settings first, so that a mistake leaves nothing behind.
//   Daemon daemon(arguments, "relay");
//   Relay relay(daemon.loop(), options);
//   return daemon.run([&] { return relay.status(); });
class Daemon {
 public:
  Daemon(const Arguments& arguments, std::string role);

  SystemLoop& loop() { return loop_; }
  const Path& state() const { return state_.path(); }
  ControlServer& control() { return control_; }

  // Answers `status` until SIGTERM or SIGINT, and returns the exit status.
  int run(const std::function<Json()>& status);

  // Gives free heap back to the system, after `delay` and then at intervals.
  void trim(Duration delay = {});

  // SIGHUP. If it throws, the cause is logged and the daemon goes on.
  Callback<> on_reload;
  // If set, the first SIGTERM or SIGINT calls this in place of stopping, and it calls `stop` within
  // a bounded time. A second signal stops at once.
  std::function<void(Task stop)> drain;

 private:
  void reload() const;
  void stop();

  std::string role_;
  SystemLoop loop_;
  StateFolder state_;
  ControlServer control_;
  Timer trim_{loop_};
};

}  // namespace lh
