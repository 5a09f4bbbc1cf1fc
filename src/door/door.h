#pragma once

#include <list>

#include "control/ask.h"
#include "door/browser_pipes.h"
#include "door/pump.h"
#include "proxy/dialect.h"
#include "session/fate.h"
#include "wire/door.h"

namespace lh {

// A way into the network for one command: a loopback port that a running client opens, and closes
// when this is destroyed. Only the client's owner and root can use it, and its visits share
// nothing with any others. It is TCP and not the control
// socket itself, because only a reset can tell either side that a stream was cut. While no client
// runs, it keeps asking for one.
class Door {
 public:
  enum class Kind {
    // For a browser, whose connections end as door/browser_pipes.h says.
    kHttpProxy,
    // A connection sends a DoorRequest, and reads one line: a failure in JSON, or an empty one and
    // then the stream as door/door_pipe.h has it.
    kStreams,
  };

  // Throws UsageError or Error, from the loop, if what answers in `state` opens no door.
  // A kHttpProxy knows none of the client's names but `name` and the rest of its list, so that no
  // page can probe for others. Nor does it send a request by name to any but that name's first
  // address.
  Door(SystemLoop& loop, Path state, Kind kind, std::string name = "");
  ~Door();

  // Runs the loop until the next answer. False if no client is running.
  bool await_client();
  // The same, but throws Error.
  void require_client();

  // Has the client start a session that an application is about to need. No backend sees that.
  void meet_ahead(const std::string& host, std::uint16_t port);
  // Joins an application to a stream of its own. `destination` is for kStreams.
  void admit(std::unique_ptr<Pipe> application, const wire::DoorRequest& destination = {});
  // For when the applications have ended: see Pump::wind_up.
  Outflow wind_up();
  // Whether the client has taken all that the applications will ever send.
  bool has_passed_all_on() const;

  // Whether its last client ran only for doors, so that nobody else will start another.
  bool had_client_on_demand() const { return had_client_on_demand_; }

  // Again and again, while no client runs.
  Callback<> on_no_client;
  // For each application: nothing after a clean end of both directions, and otherwise why not.
  Callback<const std::optional<std::string>&> on_ended;
  // Whether that may name the address to which a service has moved.
  bool tells_addresses = true;

 private:
  class Passage;
  void ask();
  void answered(const Json& answer);

  SystemLoop& loop_;
  const Path state_;
  const Kind kind_;
  const std::string name_;
  // Where that led when the door first opened.
  std::string first_address_;
  // From the first client, for each later one: see BrowserHeaders.
  std::string browser_secret_;
  bool had_client_on_demand_ = false;
  OpenFiles& files_;
  Timer refusal_;
  std::optional<Question> question_;
  std::optional<Question> meeting_;
  // While the door is open.
  std::optional<Endpoint> endpoint_;
  wire::Version version_ = 0;
  bool awaited_ = false;
  // Passages that the client has yet to answer.
  std::size_t unopened_ = 0;
  BrowserPipes browsers_{loop_};
  std::list<Passage> passages_;
};

// `run` also passes on its program's status, so a doubt has one that common programs never use.
int exit_status_of(Fate fate);

// For Door::on_ended.
void warn_unless_clean(const std::optional<std::string>& why);

}  // namespace lh
