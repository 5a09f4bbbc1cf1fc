#pragma once

#include <list>
#include <nlohmann/json.hpp>

#include "daemon/lender_link.h"
#include "service/host.h"

// A host's dealings with the replaced processes that still drain. See docs/protocol/replace.md.
namespace lh {

// How often it asks which backends their visitors keep from answering a probe.
inline constexpr Duration kOccupiedGap = 500ms;

// A new name for the socket by which every later host of that folder finds this process.
Path socket_for_successors(const Path& state);

// A service's `address`, a name for its `keys`, their `generation`, and whether it is `private`.
Json access_to(Host& host, const std::string& name);
// Whether a process that serves on the earlier terms would miss or ignore a revocation.
bool supersedes(const Json& later, const Json& earlier);

// It finds them in the state folder, so none is lost when a process between them ends or crashes.
class Predecessors {
 public:
  Predecessors(Loop& loop, Host& host, const Path& state);

  // This host has the folder for good. From now on they hear of the access to each of its services.
  void take_place();
  // Its successor tells them itself, and what ends a service here may leave it standing there.
  void give_place() { replaced_ = true; }
  // Calls `done` once none is left, which may be at once.
  void await_end(Task done);
  // It waits for `take_place`.
  void tell(const Json& news);

 private:
  struct Contact {
    std::unique_ptr<Socket> dial;
    std::optional<LenderLink> link;
    std::vector<Json> unsent;
    // By then it has acted on the news, or passes no byte until it has. The latest time while
    // some is unwritten.
    Time heeds_by = Time::min();
  };
  using Place = std::list<Contact>::iterator;

  void connected(Place process, const Path& socket, std::error_code error);
  void tell_access(const std::string& name);
  void flush();
  void review_debt();
  void ask();

  Loop& loop_;
  Host& host_;
  std::list<Contact> processes_;
  bool in_place_ = false;
  bool replaced_ = false;
  Task on_none_left_;
  Timer next_question_{loop_};
  Lifetime lifetime_;
};

}  // namespace lh
