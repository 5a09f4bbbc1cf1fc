#pragma once

#include <list>

#include "circuit/courier.h"
#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// Requests between relays on Topic::kCatchUp: one request and one reply on each channel. Only a
// listed relay may ask, and each only kMostFromOne things at a time.
class SeatLinks final : public Courier {
 public:
  static constexpr std::size_t kMostFromOne = 32;
  static constexpr std::size_t kMostServed = 512;

  SeatLinks(Scheduler& scheduler, Links& links, const RosterView& roster);

  void ask(const NodeId& directory, Bytes request, Answered done) override;
  // Answering with nothing closes the channel.
  Callback<const NodeId&, ByteSpan, Answered> on_request;

 private:
  struct Exchange {
    explicit Exchange(Scheduler& scheduler) : deadline(scheduler) {}
    std::optional<Conversation> talk;
    NodeId peer;
    bool asked = false;
    Timer deadline;
    Lifetime lifetime;
  };

  void accept(std::unique_ptr<Channel> channel);

  Scheduler& scheduler_;
  Links& links_;
  const RosterView& roster_;
  std::list<Exchange> asking_;
  std::list<Exchange> serving_;
  Lifetime lifetime_;
};

}  // namespace lh
