#pragma once

#include "access/access_settings.h"
#include "access/transport.h"
#include "link/route.h"

namespace lh {

// The route that a user's settings ask for. It must outlive the client or host that uses it.
class Access final : public Route {
 public:
  // Keeps to the route of the folder, if any, and throws as route_mark.h says.
  Access(Loop& loop, const Path& state, AccessSettings settings);

  bool allows(const NodeId& id, const Endpoint& address) const override;
  Opening open(const NodeId& id, const Endpoint& address, Opened opened) override;
  bool is_direct() const override { return !settings_.proxy && settings_.bridges.empty(); }
  std::vector<Bridge> bridges() const override;
  std::string advice() const override;

 private:
  bool uses_bridges() const { return !settings_.bridges.empty(); }
  const BridgeLine* find_bridge(const NodeId& id) const;
  Opening open_directly(const Endpoint& address, Opened opened);
  Opening open_bridge(const BridgeLine& bridge, Opened opened);

  Loop& loop_;
  const AccessSettings settings_;
  std::optional<Transport> transport_;
  // Of the last try, if it failed.
  std::string proxy_failure_;
};

}  // namespace lh
