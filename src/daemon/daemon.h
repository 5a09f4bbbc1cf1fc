#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "base/disk.h"
#include "config/arguments.h"
#include "control/control.h"
#include "daemon/disk_probe.h"
#include "daemon/line_writer.h"
#include "daemon/service_manager.h"
#include "system/state_folder.h"
#include "system/system_loop.h"
#include "system/this_process.h"

namespace lh {

// What every long-running command shares: the state folder, the loop, signals and the control
// socket. Check the settings first, so that a mistake leaves nothing behind.
//   Daemon daemon(arguments, "relay");
//   Relay relay(daemon.loop(), options);
//   return daemon.run([&] { return relay.status(); });
class Daemon {
 public:
  Daemon(const Arguments& arguments, std::string role);
  // With a lock that it may share with the daemon that it replaces. It takes no requests, and tells
  // the service manager nothing, until `take_place` or `take_over`.
  Daemon(const Arguments& arguments, std::string role, std::optional<FolderLock> lock);
  ~Daemon();

  SystemLoop& loop() { return loop_; }
  const Path& state() const { return state_.path(); }
  ControlServer& control() { return control_; }

  int lock() const { return state_.lock().descriptor(); }

  // Opens the control socket, before `run`. Throws Error.
  void take_place();
  // The same while it runs, in place of the daemon that it replaces.
  void take_over();
  void say_ready() { manager_.tell("READY=1"); }
  // Lets go of the state folder, and drains. That process is the service manager's daemon now.
  void give_way_to(int pid);
  // Drains as on SIGTERM, and then `run` throws Error.
  void give_up(std::string why);
  // A service manager kills the rest of the unit as soon as this process ends.
  bool leads_unit() const { return in_place_ && ServiceManager::is_present(); }
  bool is_stopping() const { return draining_; }
  void answer_reload(const Reply& reply) const;

  // A line on standard output. Like the log, it never waits for a reader.
  void print(std::string_view line);
  // From now on `status` also tries the disk, for a daemon that seldom writes of its own accord.
  // `also` is a further check for the disk's thread, which throws Error if it fails.
  void watch_disk(Task also = [] {});
  // From now on SIGHUP stops it, as any command in a terminal that is closed, unless under nohup.
  void end_with_terminal();
  // What `status` answers, with the disk as it last was. Only while `run` lasts.
  Json status() const;
  // The same, but from `role_health` if that is set: a quicker part of a status that can be long.
  Json health() const;
  std::function<Json()> role_health;

  // Answers `status` until SIGTERM or SIGINT, and returns the exit status.
  int run(const std::function<Json()>& status);

  // Sends the events that are due, for a change after which no timer will run.
  void announce_now();
  // The event for a service that has left `status`. A look now and then could miss that.
  void announce_removal(const std::string& name, const std::string& address);

  // Gives free heap back to the system, after `delay` and then at intervals.
  void trim(Duration delay = {});

  // Such a daemon is unwell, and stops without a word.
  std::function<bool()> is_asleep = [] { return false; };
  // On SIGHUP and the request "reload". If it fails or throws, the daemon goes on as it was.
  std::function<void(const DiskDone&)> reload;
  // What a reload that worked leaves for the operator to decide. The request then fails with it.
  std::function<std::optional<std::string>()> open_question = [] { return std::nullopt; };
  // What is wrong now: by default, the trouble that `status` gives. Each is logged once it has
  // lasted a few seconds, and again when it ends.
  std::function<std::set<std::string>()> troubles = [this] { return trouble_in_status(); };
  // If set, SIGTERM or SIGINT calls this in place of stopping, and it calls `stop` within a bounded
  // time. At a second signal it is `hurried`, and only says its goodbyes. A third stops at once.
  std::function<void(bool hurried, Task stop)> drain;
  // If set, the service manager is asked to wait that long for a stop.
  std::function<Duration()> longest_drain;

 private:
  void stop();
  void begin_draining();
  std::set<std::string> trouble_in_status() const;
  void try_reloading(const DiskDone& done) const;
  void watch_for_changes();
  void announce_changes(const Json& now);
  Json completed(Json of_role) const;
  void log_troubles();

  std::string role_;
  int stop_signals_ = 0;
  bool draining_ = false;
  // It is the daemon of its state folder, and not one that is starting or has been replaced.
  bool in_place_ = false;
  std::optional<std::string> failure_;
  Task on_hang_up_ = [this] { try_reloading([](const auto& /*failure*/) {}); };
  LineWriter output_;
  LineWriter log_;
  SystemLoop loop_;
  ServiceManager manager_{loop_};
  StateFolder state_;
  ControlServer control_;
  std::optional<DiskProbe> disk_;
  std::function<Json()> role_status_;
  // What was last announced, by its subject.
  std::map<std::string, Json> announced_;
  Timer next_announcement_{loop_};
  // Those of the last look, and the words in which each was logged, if it has been.
  std::map<std::string, std::optional<std::string>> troubles_;
  Timer next_look_{loop_};
  Timer trim_{loop_};
};

}  // namespace lh
