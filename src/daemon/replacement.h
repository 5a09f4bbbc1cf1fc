#pragma once

#include <nlohmann/json.hpp>

#include "runtime/state_folder.h"
#include "runtime/system_loop.h"
#include "runtime/watchdog.h"
#include "service/host.h"

// The new process's side of `serve --replace`. See docs/protocol/replace.md.
namespace lh {

// A new process that has not run for this long is killed, so that the old one can store again.
inline constexpr Duration kLongestFreeze = 30s;
// The same before its loop runs, when it may be waiting for a transport.
inline constexpr Duration kLongestStart = 60s;

// A state folder, and what came with it if a running host lent it.
struct Loan {
  FolderLock lock;
  // The connection to that host. It takes the folder back if this closes.
  FileDescriptor lender{};
  // Its listener for metrics, if it has one.
  FileDescriptor metrics{};
  // Its answer to `replace`.
  Json terms = Json::object();
  std::unique_ptr<Watchdog> watchdog{};
};

// Locks the folder, or borrows it from the host that has. If that is being replaced already, this
// waits, and borrows from whichever is left. `services` is how many are configured. Throws Error.
Loan borrow_folder(const Path& state, std::size_t services);

// Each service's health, whether it is `settled`, and the checks that it has `passed`.
Json standing_of(Host& host);

// Waits until this host does all that the lender did, and then tells that to leave.
class Replacement {
 public:
  // Takes the loan's connection and watchdog. Its terms' `services` are the lender's `standing_of`.
  Replacement(SystemLoop& loop, Host& host, Loan& loan);

  // This host is stopping, so the lender must stay.
  void call_off() { next_look_.stop(); }

  // Must put this host's control socket in place, which decides the replacement, or throw Error.
  Callback<> on_succeeded;
  Callback<std::string> on_failed;
  // After the first: the lender has heard of it, or has died. A frozen one may never do either.
  Callback<> on_lender_left;

 private:
  void keep_alive();
  void look();
  bool commit();
  void read();
  void allow_for_drain();
  void await_exit(Time latest);

  SystemLoop& loop_;
  Host& host_;
  std::unique_ptr<Socket> lender_;
  // Null once this host has taken the lender's place.
  std::unique_ptr<Watchdog> watchdog_;
  Timer next_feed_{loop_};
  // The lender's health, by each service's address.
  std::map<std::string, Json> before_;
  std::size_t fewest_behind_ = SIZE_MAX;
  Time deadline_;
  Timer next_look_{loop_};
  // Null once the lender has ended.
  std::shared_ptr<Predecessor> predecessor_ = std::make_shared<Predecessor>();
  int lenders_pid_;
  Duration lenders_drain_;
  Timer exit_watch_{loop_};
};

}  // namespace lh
