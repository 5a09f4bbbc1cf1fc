#pragma once

#include "daemon/daemon.h"
#include "linux/own_program.h"
#include "service/host.h"

// The running host's side of `serve --replace`. See docs/protocol/replace.md.
namespace lh {

// Answers `restart`, and the requests of the process that takes its place.
class Lender {
 public:
  struct Role {
    // The answer to `replace`.
    std::function<Json()> terms;
    // The listener for metrics, or -1.
    std::function<int()> metrics;
    // Whether its file has changed in a way that a reload refuses. Throws UsageError.
    std::function<bool()> needs_restart;
    // The state folder that its file names now.
    std::function<Path()> next_state;
  };

  Lender(Daemon& daemon, Host& host, Role role);

  // Another process has taken its place, and it is about to drain.
  Callback<> on_replaced;
  // A later process has given that service other keys, made it private or removed it.
  Callback<const std::string&> on_superseded;
  // A later process has been told "sleep", "wake" or "network-changed".
  Callback<std::string_view> on_network_request;

 private:
  void lend(const Json& request, const Reply& reply);
  void answer_successors(const Reply& borrower);
  void watch_backlog();
  bool is_replaced() const;
  void take_back(const Reply& borrower);
  void leave(const Reply& borrower);
  void restart(const Json& request, const Reply& reply);
  void limit_start(const Process& process);
  void fail_restart(const std::string& why);
  void refuse_changes(const std::string& why);

  Daemon& daemon_;
  Host& host_;
  Role role_;
  OwnProgram program_;
  // The process that has the folder on loan.
  std::optional<int> borrower_;
  // This host's control socket, as a file. The borrower's takes its place when that has succeeded.
  ino_t control_file_ = 0;
  // See Predecessors.
  std::unique_ptr<ControlServer> successors_;
  Timer backlog_watch_{daemon_.loop()};
  // A `restart` under way, and a socket that ends when the process that it started does.
  std::optional<Reply> restarting_;
  std::unique_ptr<Socket> started_;
  // For that process to ask for the folder. From then on it has limits of its own.
  Timer start_limit_{daemon_.loop()};
  Timer last_requests_{daemon_.loop()};
  Lifetime loan_;
};

}  // namespace lh
