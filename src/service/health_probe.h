#pragma once

#include "http/http_message.h"
#include "service/backend.h"
#include "service/backend_use.h"

namespace lh {

// Asks a backend for one page each second, and judges it by the answers. Before it calls a backend
// failed, it asks again with visitors out of the way, so that they cannot make it so.
class HealthProbe {
 public:
  // `request` is all that is sent on each connection.
  HealthProbe(Loop& loop, const Backend& backend, BackendUse& use, std::string request);

  // How it fails, as in "answers 503".
  const std::optional<std::string>& failure() const { return failure_; }
  bool has_judged() const { return judged_; }
  // Whether new visitors' connections should wait.
  bool wants_room() const;

  // One of those has changed.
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
  void note_life();
  void report();

  Loop& loop_;
  const Backend& backend_;
  BackendUse& use_;
  const std::string request_;
  std::unique_ptr<Socket> socket_;
  std::size_t sent_ = 0;
  // While a probe that has connected awaits its answer.
  std::optional<HttpMessage> response_;

  // These count ticks and not time, so that a host that was frozen does not blame its backend.
  int since_dial_ = 0;
  // Since the first probe that is still unanswered.
  std::optional<int> unanswered_;
  // Of those, since the backend last did anything for a visitor.
  int silent_ = 0;
  // Since the first of a run of bad answers.
  std::optional<int> failing_;
  Time last_life_;

  int passes_ = 0;
  bool judged_ = false;
  std::optional<std::string> failure_;
  std::tuple<bool, bool, std::optional<std::string>> reported_;
  Timer tick_{loop_};
};

// A GET, to follow any lines with which that port's connections begin.
std::string health_request(std::string_view path, std::string_view host);

}  // namespace lh
