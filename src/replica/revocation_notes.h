#pragma once

#include "circuit/origin.h"
#include "directory/lookup.h"
#include "directory/publisher.h"
#include "directory/seat_couriers.h"
#include "keys/identity.h"
#include "replica/membership.h"

namespace lh {

// Leaves a private service's revocations with the directories for the next period, and reads what
// was left for the present one. So a host that was off learns of them for a whole period after the
// last other host has stopped, though the service's descriptor may expire much sooner.
//
// A note is a descriptor with no points and no readers, under a key that only the service's hosts
// can derive. No directory or visitor can tell whose it is.
class RevocationNotes {
 public:
  // All must outlive it.
  RevocationNotes(Origin& origin, PublisherPool& pool, const Identity& identity,
                  Membership& membership);

  // Keeps the next period's note up to date, if `may_write` and there is anything to say.
  void review(bool may_write);
  // Ends any earlier reading. `done` gets whether enough directories have answered.
  void read(std::function<void(bool)> done);
  void stop_reading();

  // The membership has been given revocations.
  Callback<> on_learned;

 private:
  std::optional<IdentityKey> key_for(Period period) const;
  Delegation delegation(const IdentityKey& key, Period period) const;
  DescriptorContents contents() const;
  void refresh();
  void write(Period period);
  void look_on(const wire::RingName& ring, const IdentityKey& key, const Task& end);
  void take(const DescriptorContents& note);

  Origin& origin_;
  PublisherPool& pool_;
  const Identity& identity_;
  Membership& membership_;
  SeatCouriers couriers_;
  // What the note is for, and what it has.
  std::optional<Period> period_;
  wire::RevocationsDigest written_;
  // How far into that period the next note is written.
  Calendar::Span moment_{};
  std::unique_ptr<Publisher> publisher_;
  // One for each ring of each period that may be the present one.
  std::vector<std::unique_ptr<Lookup>> lookups_;
  std::size_t unfinished_ = 0;
  bool is_whole_ = false;
  Timer next_write_;
  Timer read_end_;
};

}  // namespace lh
