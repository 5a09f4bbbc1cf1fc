#include "daemon/sleep.h"

#include "base/error.h"
#include "control/answer.h"

namespace lh {

void answer_sleep(Daemon& daemon, node::Node& node,
                  const std::function<void(const std::string&)>& on_done) {
  daemon.is_asleep = [&node] { return node.is_asleep(); };
  const auto handle = [&](const std::string& command, void (node::Node::*act)()) {
    daemon.control().handle(
        command, {}, [&daemon, &node, act, command, on_done](const Json&, const Reply& reply) {
          // Its last streams are waited for by a timer.
          if (daemon.is_stopping()) throw Error("the daemon is stopping");
          std::invoke(act, node);
          on_done(command);
          daemon.control().allow_all();
          if (node.is_asleep()) {
            daemon.control().allow_only(
                {"sleep", "wake", "network-changed", "status", "list", "key", "door", "resolve",
                 "address-numbers", "name-add", "name-remove", "name-unfollow", "name-list",
                 "finish-answer"},
                failure("asleep", "the daemon is asleep; run 'lanternhouse wake' first"));
            daemon.control().end_disallowed(failure(
                "asleep", "the daemon was put to sleep meanwhile; a change may still take effect"));
          }
          daemon.announce_now();
          reply.send({{"asleep", node.is_asleep()}});
        });
  };
  handle("sleep", &node::Node::sleep);
  handle("wake", &node::Node::wake);
  handle("network-changed", &node::Node::network_changed);
}

}  // namespace lh
