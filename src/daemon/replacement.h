#pragma once

#include <nlohmann/json.hpp>

#include "daemon/lender_link.h"
#include "linux/watchdog.h"
#include "service/host.h"
#include "system/state_folder.h"
#include "system/system_loop.h"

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

// Each service's health, whether it is `settled`, the checks that it has `passed`, its `ailing`
// ports, its instance's `run`, and `access_to` it.
Json standing_of(Host& host);

// Waits until this host could do all that the lender does, takes its visits only once nothing can
// fail any more, and then tells it to leave.
class Replacement {
 public:
  // Takes the loan's connection and watchdog. Its terms' `services` are the lender's `standing_of`.
  // Throws Error if a service has earlier keys than there.
  Replacement(SystemLoop& loop, Host& host, Loan& loan);

  // This host is stopping, so the lender must stay.
  void call_off() { next_look_.stop(); }

  // Must put this host's control socket in place, which decides the replacement, or throw Error.
  Callback<> on_succeeded;
  Callback<std::string> on_failed;
  // After the first: the lender is needed no more, and has been told so.
  Callback<> on_dismissed;
  // After the first: the lender has heard of it, or has died. A frozen one may never do either.
  Callback<> on_lender_left;

 private:
  void tick();
  void look();
  void release(std::set<std::string>& names);
  bool commit();
  void note_lender_left();

  SystemLoop& loop_;
  Host& host_;
  LenderLink lender_;
  bool lender_left_ = false;
  // Null once this host has taken the lender's place.
  std::unique_ptr<Watchdog> watchdog_;
  // The lender's health, by each service's address.
  std::map<std::string, Json> before_;
  // The services that are held back until the replacement is decided, and the rest, which are so
  // until all that this machine alone can show is well.
  std::set<std::string> held_back_;
  std::set<std::string> unchecked_;
  // The lender serves somebody on terms that have ended, so it must leave soon.
  bool changes_access_ = false;
  std::size_t fewest_behind_ = SIZE_MAX;
  Time deadline_;
  Timer next_look_{loop_};
  Timer next_tick_{loop_};
};

}  // namespace lh
