#pragma once

#include "backend/backend.h"
#include "backend/backend_use.h"
#include "http/http_message.h"

namespace lh {

// Asks a backend for one page each second, and judges it by the answers. Silence counts only
// while nothing that visitors do explains it, so that they cannot fail the backend. See BackendUse.
class HealthProbe {
 public:
  // `request` is all that is sent on each connection. `use` is that of the backend's address now.
  HealthProbe(Loop& loop, const Backend& backend, std::function<BackendUse&()> use,
              std::string request);

  // The process that this one replaces has found it well. That stands in for a first answer, if
  // visitors keep the backend from giving one.
  void take_word() { vouched_ = true; }

  // How it fails, as in "answers 503".
  const std::optional<std::string>& failure() const { return failure_; }
  bool has_judged() const { return judged_; }
  // Whether new visitors' connections should wait.
  bool wants_room() const;

  // Whether another host could take over. If not, even a quiet WebSocket is kept.
  std::function<bool()> could_yield = [] { return false; };
  // Those of all its service's ports.
  std::function<std::vector<const BackendUse*>()> neighbours = [] {
    return std::vector<const BackendUse*>();
  };
  // `failure`, `has_judged` or `wants_room` has changed.
  Callback<> on_change;

 private:
  void tick();
  void dial();
  void connected(std::error_code error);
  void write();
  void read();
  void take_answer(unsigned status);
  void pass();
  void fail(std::string how);
  void judge(std::optional<std::string> failure);
  void judge_silence();
  void restart_silence();
  void report();

  Loop& loop_;
  const Backend& backend_;
  const std::function<BackendUse&()> use_;
  const std::string request_;
  std::unique_ptr<Socket> socket_;
  Time connected_at_;
  std::size_t sent_ = 0;
  // While a probe that has connected awaits its answer.
  std::optional<HttpMessage> response_;

  // These count ticks and not time, so that a host that was frozen does not blame its backend.
  int since_dial_ = 0;
  // Since the first probe that is still unanswered.
  std::optional<int> unanswered_;
  Time unanswered_since_;
  // Of those, since anything last explained that.
  int silent_ = 0;
  // Since the first of a run of bad answers.
  std::optional<int> failing_;
  Time explained_;
  bool vouched_ = false;

  int passes_ = 0;
  bool judged_ = false;
  std::optional<std::string> failure_;
  std::tuple<bool, bool, std::optional<std::string>> reported_;
  Timer tick_{loop_};
};

// A GET, to follow any lines with which that port's connections begin.
std::string health_request(std::string_view path, std::string_view host);

}  // namespace lh
