#pragma once

#include "base/json.h"
#include "directory/publisher.h"
#include "service/identity.h"
#include "service/origin_network.h"
#include "service/point_set.h"
#include "service/reception.h"

namespace lh {

// All that a host's services share. Beyond guards and unused stems, it only divides up the machine.
struct HostCommons {
  Origin& origin;
  PublisherPool& publishers;
  Admission& admission;
  DialPace pace;
  SessionCommons sessions;
};

// One address: its points, descriptor and sessions. Destroying it resets its streams.
class Service {
 public:
  Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config);

  const ServiceKey& key() const { return identity_.key(); }
  // For the same key. Only the streams of clients that are no longer allowed are touched.
  void configure(const ServiceConfig& config);
  void roster_changed() { points_.review_soon(); }
  // The host's network is back.
  void wake();
  // `done` gets nothing if the new revision is not acknowledged in time.
  void publish(std::function<void(std::optional<Acknowledgement>)> done);
  // Publishes no more and takes no new sessions. Those it has may still resume.
  void drain();
  std::size_t sessions() const { return sessions_.size(); }

  // Why a visit would not reach it now. Nothing if one would.
  std::optional<std::string> trouble() const;
  // Not const: it looks at the backends.
  Json status();

  // Once, when a visit would first work.
  Callback<> on_reachable;

 private:
  void update_descriptor();
  void check_reachable();

  Origin& origin_;
  Identity identity_;
  Readers readers_;
  HostMark mark_;
  Sessions sessions_;
  Reception reception_;
  OriginNetwork network_;
  PointSet points_;
  Publisher publisher_;
  // The points of the last descriptor that visitors could find.
  std::vector<ListedPoint> found_;
  bool announced_ = false;
};

}  // namespace lh
