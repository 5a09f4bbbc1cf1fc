#pragma once

#include <list>
#include <set>

#include "node/node.h"

namespace lh::node {

// More event loops for a host, each a Node on a thread of its own. Each is one more instance of
// every public service that is shared. They store nothing, take their pins from the first loop, and
// can dial nobody but its guards.
//
// The first loop waits for each thing that it asks of them, and they never wait for it.
class ExtraLoops {
 public:
  // `options` are those of `first`, which must outlive this. Throws Error.
  ExtraLoops(SystemLoop& loop, Host& first, const AccessSettings& access, Host::Options options,
             std::size_t count);
  ExtraLoops(const ExtraLoops&) = delete;
  ExtraLoops& operator=(const ExtraLoops&) = delete;

  // Runs it on each one's thread. It rethrows what they throw.
  void each(const std::function<void(Node&)>& task);
  // As Host::drain, for the first loop too.
  void drain(Duration longest, const Task& done);
  // Adds their sessions and visits to the first loop's status.
  void add_counts(Json& status);

 private:
  class Thread {
   public:
    Thread(Loop& first, std::size_t loops, const AccessSettings& access);
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;
    ~Thread();
    void call(const std::function<void(Node&)>& task);

   private:
    SystemLoop loop_;
    std::optional<Node> node_;
    Workers thread_;
  };

  void start_hosts();
  void share_pins();
  void follow(const std::string& name);
  // The service is shared no more. Each of them keeps it until its streams have ended.
  void wind_down(const std::string& name);
  void sweep();

  Host& first_;
  Host::Options options_;
  std::list<Thread> threads_;
  bool started_ = false;
  bool draining_ = false;
  std::set<std::string> carried_;
  std::set<std::string> leaving_;
  Timer next_sweep_;
};

}  // namespace lh::node
