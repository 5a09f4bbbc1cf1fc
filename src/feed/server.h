#pragma once

#include <list>

#include "base/random.h"
#include "feed/transfers.h"
#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// Serves Topic::kRoster, on relays and authorities. A follower is sent one part at a time, so one
// that does not read holds 16 KB.
class FeedServer {
 public:
  FeedServer(Scheduler& scheduler, Links& links, RosterView& view);
  ~FeedServer();

  std::size_t followers() const { return readers_.size(); }

 private:
  struct Reader;
  using Place = std::list<Reader>::iterator;

  void accept(std::unique_ptr<Channel> channel);
  void receive(Place reader, ByteSpan message);
  void answer(Place reader);
  void choose_update(Reader& reader, const wire::AskForUpdate& ask);
  void send_part(Place reader);
  void tell(Place reader, Time due);
  void roster_changed();

  Scheduler& scheduler_;
  const Links& links_;
  RosterView& view_;
  Random random_;
  std::list<Reader> readers_;
  Time next_telling_;
  bool wide_loss_ = false;
  Transfers transfers_;
  RosterView::Subscription subscription_;
  Lifetime lifetime_;
};

}  // namespace lh
