#pragma once

#include <nlohmann/json.hpp>

#include "runtime/state_folder.h"
#include "runtime/system_loop.h"
#include "service/host.h"

// The new process's side of `serve --replace`. See docs/protocol/replace.md.
namespace lh {

// A state folder, and what came with it if a running host lent it.
struct Loan {
  FolderLock lock;
  // The connection to that host. It takes the folder back if this closes.
  FileDescriptor lender{};
  // Its listener for metrics, if it has one.
  FileDescriptor metrics{};
  // Its answer to `replace`.
  Json terms = Json::object();
};

// Locks the folder, or borrows it from the host that has. If that is being replaced already, this
// waits, and borrows from whichever is left. Throws Error.
Loan borrow_folder(const Path& state);

// Each service's health, whether it is `settled`, and the checks that it has `passed`.
Json standing_of(Host& host);

// Waits until this host does all that the lender did, and then tells that to leave.
class Replacement {
 public:
  // `terms` are the loan's. Their `services` are the lender's `standing_of`.
  Replacement(SystemLoop& loop, Host& host, FileDescriptor lender, const Json& terms);

  // This host is stopping, so the lender must stay.
  void call_off() { next_look_.stop(); }

  // For what a failed replacement must not store. It may run twice, and may throw Error.
  Callback<> on_succeeded;
  // One of these comes. After the first, the lender has let go of the folder, or has died.
  Callback<> on_done;
  Callback<std::string> on_failed;

 private:
  void look();
  bool commit();
  void read();
  void await_exit(Time latest);

  SystemLoop& loop_;
  Host& host_;
  std::unique_ptr<Socket> lender_;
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
