#pragma once

#include "base/json.h"
#include "base/last_places.h"
#include "client/contact.h"

namespace lh {

// Gives each call to its visitor's session, starting one if need be, and keeps idle sessions for a
// while. It must outlive the calls that are still waiting.
//
// Programs that make new credentials for every connection would push out the sessions worth
// keeping, so sessions that were used once under credentials wait in a queue of their own.
class Calls {
 public:
  static constexpr std::size_t kMostContacts = 8192;
  static constexpr std::size_t kMostIdle = 64;
  static constexpr std::size_t kMostIdleUsedOnce = 32;
  static constexpr Duration kIdleLife = 5min;

  explicit Calls(Visits& visits) : visits_(visits) {}

  std::unique_ptr<Call> connect(const Destination& destination);
  // It fails the calls that wait, too: with the clock stopped, nothing else would.
  void set_asleep(bool asleep);
  // Whether any visit or stream is under way.
  bool busy() const { return !active_.empty(); }
  // Counts of visits, sessions and streams.
  Json status() const;

 private:
  struct Entry;
  using Entries = std::list<Entry>;
  struct Entry {
    Entry(Visits& visits, const Visitor& visitor)
        : contact(visits, visitor), expiry(visits.origin().loop()) {}
    Contact contact;
    Timer expiry;
    // The list that holds it.
    Entries* home = nullptr;
    // While it is active.
    std::shared_ptr<void> room;
  };

  void place(Call& call);
  std::shared_ptr<void> take_room(const ServiceKey& service);
  Entries::iterator open_contact(const Visitor& visitor);
  static void move(Entries::iterator entry, Entries& to);
  void rest(Entries::iterator entry);
  void close(Entries::iterator entry);

  Visits& visits_;
  bool asleep_ = false;
  LastPlaces last_;
  // The idle ones are in order, with the longest idle first.
  Entries active_;
  Entries idle_;
  Entries idle_used_once_;
  // The contact that takes each visitor's new calls.
  HashMap<Visitor, Entries::iterator> current_;
};

}  // namespace lh
