#pragma once

#include <map>

#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// Topic::kAgreement: each authority opens one conversation to each other, and only sends on it.
// So does one that the roster does not name, which the others hear once they have invited it.
// A message is dropped when there is no conversation or its backlog is long.
class Mesh {
 public:
  using Invited = std::function<bool(const NodeId&)>;

  Mesh(Scheduler& scheduler, Links& links, RosterView& view, const NodeId& self, Invited invited);

  void send(const NodeId& to, ByteSpan message);
  // Whether that authority has a conversation open to this one.
  bool connected(const NodeId& peer) const { return incoming_.contains(peer); }

  Callback<const NodeId&, ByteSpan> on_message;
  // A new conversation to that authority has been opened.
  Callback<const NodeId&> on_opened;
  // From one that is neither an authority nor invited.
  std::function<void(std::unique_ptr<Channel>)> on_stranger;

 private:
  struct Outgoing {
    explicit Outgoing(Scheduler& scheduler) : timer(scheduler) {}
    std::unique_ptr<Conversation> talk;
    unsigned failures = 0;
    Timer timer;
  };

  void match_authorities();
  void open(const NodeId& id);
  void reopen(const NodeId& id);
  void watch(const NodeId& id);
  void accept(std::unique_ptr<Channel> channel);

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  const NodeId self_;
  const Invited invited_;
  Random random_;
  std::map<NodeId, Outgoing> outgoing_;
  std::map<NodeId, std::unique_ptr<Conversation>> incoming_;
  RosterView::Subscription subscription_;
};

}  // namespace lh
