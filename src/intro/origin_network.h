#pragma once

#include "circuit/origin.h"
#include "intro/point_network.h"

namespace lh {

// Reaches introduction points through a host's guards of one colour.
class OriginNetwork final : public PointNetwork {
 public:
  OriginNetwork(Origin& origin, Colour colour) : origin_(origin), colour_(colour) {}

  bool online() const override { return !origin_.trouble(colour_); }
  bool has_fixes2() const override { return origin_.roster().has_started(Capability::kFixes2); }
  std::optional<NodeId> pick(const std::vector<NodeId>& taken) override;
  bool is_up(const NodeId& relay) const override { return origin_.settled().up(relay); }
  std::uint32_t weight(const NodeId& relay) const override;
  std::unique_ptr<PointCircuit> dial(const NodeId& relay) override;

  // A circuit has reached a point by that path. It is for a benchmark's reports.
  Callback<const std::vector<NodeId>&> on_reached;

 private:
  Origin& origin_;
  Colour colour_;
};

}  // namespace lh
