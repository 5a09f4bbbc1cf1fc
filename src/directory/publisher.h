#pragma once

#include "base/scheduler.h"
#include "circuit/courier.h"
#include "directory/descriptor.h"
#include "directory/rings.h"

namespace lh {

// What a host's publishers share. It follows the roster for them, and paces them so that thousands
// of services do not all ask for circuits at once. It must outlive them.
class PublisherPool {
 public:
  // At most `most_at_once` descriptors are on their first way out, each with a circuit a seat.
  PublisherPool(Scheduler& scheduler, Random& random, Rings& rings, std::size_t most_at_once = 32);
};

struct Acknowledgement {
  Period period{};
  Revision revision = 0;
  Digest digest;
  // At least k.
  std::vector<NodeId> acknowledged_by;
};

// Keeps one service's descriptors published, for every period that is due. It stores nothing: after
// a restart it learns the last revision from the directories. Idle, it takes about 2 KiB a period.
class Publisher {
 public:
  struct Options {
    ServiceKey service;
    // Nothing if the host has no signing key for that period; it is asked again later.
    std::function<std::optional<Delegation>(Period)> delegation;
    // A new one at each call: Origin::courier(colour_of(service)).
    std::function<std::unique_ptr<Courier>()> courier;
    // A directory shows a descriptor, at our revision or above, that has another mark. Return false
    // to leave it in place: the publisher then stands by, as after `stop`. Unset, it always outbids.
    // It must not destroy or call the publisher.
    std::function<bool(const HostMark& theirs)> outbid;
  };

  // Of the current period.
  struct Status {
    std::optional<Period> period;
    // The last that was acknowledged, or else 0, and the seats that are known to hold it.
    Revision revision = 0;
    std::vector<NodeId> acknowledged_by;
    // Whether a visit would find the latest contents, by a quorum or as a hint.
    bool findable = false;
    // Why the latest contents are not acknowledged. Empty when they are.
    std::string trouble;
  };

  Publisher(PublisherPool& pool, Options options);
  ~Publisher();

  // Starts publishing, or publishes a new revision. The same contents again change nothing.
  void set_contents(DescriptorContents contents, Readers readers = std::nullopt);
  // Publishes nothing more until the next `set_contents`.
  void stop();
  // Publishes a new revision now. `done` gets nothing if it is not acknowledged within 20 s.
  void publish_now(std::function<void(std::optional<Acknowledgement>)> done);
  // The network is back (Origin::on_ready): try again without waiting.
  void retry();

  Status status() const;
  // The status may have changed.
  Callback<> on_status;
};

}  // namespace lh
