#pragma once

#include <map>

#include "authority/reception.h"
#include "base/disk.h"
#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"
#include "wire/agreement.h"

namespace lh {

// New nodes know only the founders, so one that has been voted out still serves the roster. If it
// loses its own, it knows nobody who has one. So each sitting authority keeps sending its card to
// those founders. A card is only a hint of whom to ask: the roster proves itself.
//
// Nor can relays find an authority that has moved, if no other tells them. So a lone one dials some
// after its move, until one has come. A copy that did so would fork the roster, so it first sends a
// nonce to its own card's address, and dials only if that arrives in this process.
class Signposts {
 public:
  Signposts(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
            const CheckInDesk& desk, const NodeId& self, const Path& state);

  void accept(std::unique_ptr<Channel> channel);
  // Those whose cards came lately, while this authority had no fresh roster.
  std::vector<Peer> sources() const;
  // There is a new one.
  Callback<> on_source;

 private:
  struct Caller {
    std::unique_ptr<Conversation> talk;
    Time came;
    std::optional<AuthorityCard> card;
  };

  void tick();
  void call(const AuthorityCard& card, ByteSpan message);
  bool must_tell_of_move();
  void call_relays();
  void take(const NodeId& id, ByteSpan message);

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Random& random_;
  const CheckInDesk& desk_;
  const NodeId self_;
  // The height of a move since which no relay has come, or 0.
  Height untold_move_ = 0;
  SavedFile file_;
  std::optional<wire::Nonce> nonce_;
  std::vector<std::unique_ptr<Conversation>> calls_;
  std::map<NodeId, Caller> callers_;
  Timer timer_;
};

}  // namespace lh
