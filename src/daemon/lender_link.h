#pragma once

#include "base/json.h"
#include "runtime/socket.h"

namespace lh {

// A new host's connection to the control socket of the one that it replaces.
class LenderLink {
 public:
  explicit LenderLink(std::unique_ptr<Socket> socket);

  void send(const Json& request);
  // Every request has been answered.
  bool is_idle() const { return unanswered_ == 0; }
  // The other process can read every request, even if this one ends.
  bool is_written() const { return unsent_.empty(); }

  Callback<const Json&> on_answer;
  Callback<> on_ended;

 private:
  void write();
  void read();

  std::unique_ptr<Socket> socket_;
  std::string unsent_;
  std::string received_;
  int unanswered_ = 0;
};

}  // namespace lh
