#pragma once

#include <list>

#include "base/random.h"
#include "link/conversation.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// Serves Topic::kRoster, on relays and authorities. Followers share the bytes of an update and are
// sent one part at a time, so one that does not read holds 16 KB; at most eight large updates are
// held.
class FeedServer {
 public:
  FeedServer(Scheduler& scheduler, Links& links, RosterView& view);
  ~FeedServer();

  std::size_t followers() const { return readers_.size(); }

 private:
  struct Reader;
  using Place = std::list<Reader>::iterator;
  using Shared = std::shared_ptr<const Bytes>;

  void accept(std::unique_ptr<Channel> channel);
  void receive(Place reader, ByteSpan message);
  void answer(Place reader);
  void send_part(Place reader);
  Shared update_for(Height height);
  void roster_changed();
  void limit_large_updates(const Shared& newest);

  Scheduler& scheduler_;
  RosterView& view_;
  Random random_;
  std::list<Reader> readers_;
  // Updates to `cached_rank_`, by the height that they start from; 0 is the snapshot.
  std::map<Height, Shared> cache_;
  Height cached_rank_ = 0;
  std::deque<std::weak_ptr<const Bytes>> large_;
  RosterView::Subscription subscription_;
  Lifetime lifetime_;
};

}  // namespace lh
