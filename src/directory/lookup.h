#pragma once

#include "base/scheduler.h"
#include "circuit/courier.h"
#include "directory/descriptor.h"
#include "directory/rings.h"

namespace lh {

// A descriptor that the service has signed.
struct Fetched {
  Period period{};
  Revision revision = 0;
  Digest digest;
  // In network time.
  WallTime expires;
  // A private service's descriptor is fetched like any other, and then may not be readable.
  Reading reading;

  bool newer_than(const Fetched& other) const {
    return std::tie(period, revision) > std::tie(other.period, other.revision);
  }
};

struct LookupResult {
  enum class Outcome : std::uint8_t { kFound, kNotFound, kBadDescriptor, kNoQuorum };
  Outcome outcome = Outcome::kNoQuorum;
  // With kFound: no lower than any revision acknowledged before the lookup began.
  Fetched found;
  std::size_t k = 0;
  // All n seats.
  std::vector<NodeId> seats;
};

// One search for a service's descriptor. It starts at once, and destroying it ends it.
class Lookup {
 public:
  enum class Purpose : std::uint8_t {
    // Asks k seats, and the others only when one fails, is not sure or is slow.
    kVisit,
    // Asks every seat, and also looks for the last period's descriptor until that expires.
    kFetch,
  };
  struct Request {
    ServiceKey service;
    Purpose purpose = Purpose::kVisit;
    std::optional<DhKey> client_key;
    // The newest that this client has seen. Nothing lower in its period is given as a hint, and a
    // quorum that shows less returns this in its place.
    std::optional<Fetched> floor;
    // How long an answer may take before more directories are asked: Origin::patience(4).
    Duration patience = 1s;
  };

  Lookup(Scheduler& scheduler, Random& random, Rings& rings, std::unique_ptr<Courier> courier,
         Request request);
  ~Lookup();

  // The first valid descriptor (which may be the floor itself), and each newer one.
  Callback<const Fetched&> on_hint;
  // Once, within about 12 s, and after any hint. With kNoQuorum the hints are still worth trying.
  Callback<const LookupResult&> on_done;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
