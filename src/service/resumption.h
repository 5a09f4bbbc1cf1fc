#pragma once

#include "directory/descriptor_check.h"
#include "service/saved_service.h"

namespace lh {

// Finds out whether a restarted service may go on as the instance that it saved. Thousands start
// together and few have a visitor waiting, so it asks the directories at leisure unless hurried.
class Resumption {
 public:
  // `checks` limits how many are under way. Both must outlive it. It hurries by itself in time for
  // the first period that was not saved.
  Resumption(const PublicationContext& context, Turnstile& checks, SavedService saved, WallTime now,
             std::function<Duration()> patience);

  const SavedService& saved() const { return saved_; }
  // Whether those are all at relays that were saved.
  bool lists(const std::vector<ListedPoint>& points) const;
  // Visitors can reach it, so the answer is now of use.
  void line_up();
  void hurry();

  // Once: whether the directories hold the descriptor that was saved.
  Callback<bool> on_done;

 private:
  void check();

  const PublicationContext& context_;
  Turnstile& checks_;
  const SavedService saved_;
  const std::function<Duration()> patience_;
  std::optional<UpkeepGate::Ticket> ticket_;
  std::optional<Turnstile::Turn> turn_;
  std::optional<DescriptorCheck> check_;
  Timer timer_;
};

}  // namespace lh
