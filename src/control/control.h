#pragma once

#include <map>

#include "base/json.h"
#include "system/system_loop.h"

// The control socket. A request is one line of JSON, {"command": NAME, ...}, and gets one line in
// answer. One with an "id" gets that back, and holds up no later request; one without is answered
// before the next is read. A connection holds 64 requests of 64 KiB at most.
namespace lh {

class ControlConnection;

// The way back to whoever asked. It may be copied and kept. Once the request is answered, or its
// connection has ended, `send`, `fail` and `hold` do nothing. A request whose last Reply is
// destroyed fails, so that whatever ends answers those that wait for it.
class Reply {
 public:
  Reply(std::weak_ptr<ControlConnection> connection, std::uint64_t request);

  // An answer with an "error" (and a "message") is a failure.
  void send(const Json& answer) const;
  void fail(std::string_view error, std::string_view message) const;
  // The answer to give, in place of a failure, if the last Reply is destroyed.
  void otherwise(const Json& answer) const;
  // Sends a copy of a descriptor, or -1, ahead of the answer. Only for a connection's first
  // request.
  void enclose(int descriptor) const;
  // Runs `work` now, and fails the request with whatever that throws.
  void attempt(const Task& work) const;

  // Owns `work` until the answer is sent or the asker hangs up, so that hanging up cancels it.
  void hold(std::shared_ptr<void> work) const;
  // Runs `task` when the connection ends, even long after the answer.
  void on_hangup(Task task) const;

 private:
  friend class ControlServer;
  struct Debt;
  std::shared_ptr<Debt> debt_;
};

class ControlServer {
 public:
  // `request` is an object. If the handler throws, the asker gets that as a failure.
  using Handler = std::function<void(const Json& request, const Reply& reply)>;

  explicit ControlServer(SystemLoop& loop);
  ControlServer(SystemLoop& loop, const Path& socket);
  ~ControlServer();

  // Takes connections there, in place of whatever is there. Throws Error.
  void listen(const Path& socket);
  // The same in place of a running daemon's socket, with no moment at which nobody listens.
  void take_over(const Path& socket);
  // Requests are carried out even if their sender has gone or reads no answer.
  // Handlers must then answer at once.
  void hear_out() { hears_out_ = true; }
  // Until `allow_all`, any other command gets that answer.
  void allow_only(std::vector<std::string> commands, const Json& refusal);
  void allow_all();
  // Gives that answer to the requests under way that would now be refused.
  void end_disallowed(const Json& answer);
  // The same, for those whose command passes that test.
  using CommandTest = std::function<bool(const std::string&)>;
  void end_waiting(const CommandTest& ends, const Json& answer);

  // A request with any field but these, "command" and "id" is refused.
  void handle(const std::string& command, std::vector<std::string> fields, Handler handler);
  // Sends a line to each connection that has asked for "events".
  void announce(const Json& event);
  bool has_listeners() const;
  Callback<> on_listener;
  // Rises whenever it accepts, reads, handles or writes anything.
  std::uint64_t steps() const { return steps_; }
  // Whether each connection has, since `steps` gave that, either stood still or run out of input.
  bool has_caught_up(std::uint64_t since) const;
  // Stops listening, and ends every connection but the one that `kept` came by.
  void close_all_but(const Reply& kept);
  // Ends every connection and drops the handlers, before what they refer to is destroyed.
  void close();

 private:
  friend class ControlConnection;
  void accept(std::unique_ptr<Socket> socket);
  bool allows(const std::string& command) const;
  void dispatch(const Json& request, const Reply& reply) const;

  struct Known {
    std::vector<std::string> fields;
    Handler handler;
  };

  SystemLoop& loop_;
  std::map<std::string, Known> handlers_;
  std::map<const ControlConnection*, std::shared_ptr<ControlConnection>> connections_;
  std::unique_ptr<Listener::Port> listener_;
  std::vector<std::string> allowed_;
  std::unique_ptr<Json> refusal_;
  std::uint64_t steps_ = 0;
  bool hears_out_ = false;
};

}  // namespace lh
