#pragma once

#include "base/file_descriptor.h"
#include "base/json.h"
#include "base/polling.h"
#include "config/arguments.h"
#include "system/system_loop.h"

// The asking side of the control socket.
namespace lh {

// For an answer that may wait until a client has fetched a list of names, and stored it.
inline constexpr Duration kPatienceForList = 90s;

// One request to the daemon in `state`. The connection stays open for as long as this exists.
class Question {
 public:
  Question(SystemLoop& loop, Path state, const Json& request, Duration patience = 60s);

  // A failure named "not_running" if there is no daemon, and "timeout" if it stays silent.
  Callback<Json> on_answer;
  // In place of `on_answer`: runs the loop, which nothing else may stop, until then.
  Json await(SystemLoop& loop);
  // After an answer that was no failure: runs `task` when the daemon goes.
  void when_hung_up(Task task) { socket_->when_broken(std::move(task)); }
  // After an answer that may soon be different: hangs up, and repeats the request after a pause.
  void ask_again();
  // When the last try began.
  Time asked_at() const { return asked_at_; }
  // Whether the daemon went before it had answered.
  bool was_cut() const { return cut_ != Cut::kNone; }
  // And before it had read the request, which is therefore safe to repeat.
  bool was_unread() const { return cut_ == Cut::kUnread; }
  // See Reply::enclose.
  std::vector<FileDescriptor> take_enclosed() { return std::move(enclosed_); }
  // After an answer: the connection, to outlast this and its loop.
  FileDescriptor take_connection();

 private:
  enum class Cut : std::uint8_t { kNone, kUnanswered, kUnread };

  void dial();
  void begin(std::error_code error);
  void write();
  void read();
  void fail(std::string_view error, const std::string& format);

  SystemLoop& loop_;
  const Path state_;
  const std::string request_;
  const Duration patience_;
  Time asked_at_;
  std::unique_ptr<Socket> socket_;
  std::string unsent_;
  std::string received_;
  std::vector<FileDescriptor> enclosed_;
  Cut cut_ = Cut::kNone;
  PollPauses pauses_;
  // Ends this try, or the pause before the next.
  Timer deadline_{loop_};
};

// Asks, and waits for the answer. A host that is being replaced is asked again. `asked` keeps the
// connection that answered.
Json ask(SystemLoop& loop, std::optional<Question>& asked, const Path& state, const Json& request,
         Duration patience = 60s);
// And hangs up.
Json ask(const Path& state, const Json& request, Duration patience = 60s);
// For a request that a healthy daemon may take minutes over, as when a name waits for its list. It
// gives up on one that leaves a second question unanswered meanwhile.
Json ask_patiently(const Path& state, const Json& request);

// Prints an answer as --json asks, and returns the exit status. Without --json, `describe` gives
// the text; a failure prints only its message.
int print_answer(const Arguments& arguments, const Json& answer,
                 const std::function<std::string(const Json&)>& describe = {});

}  // namespace lh
