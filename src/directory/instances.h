#pragma once

#include "directory/descriptor.h"

// How a descriptor's instances are ordered, for visitors and hosts alike. See
// docs/protocol/instances.md.
namespace lh {

// Whether two instances serve side by side.
bool share(const wire::Priority& one, const wire::Priority& other);
// Whether visitors should try `one` first. Those that a sibling has found silent come last.
bool comes_before(const Instance& one, const Instance& other);

// The instances that may take a new session, best first. Those of one tier share.
std::vector<std::vector<Instance>> tiers(const DescriptorContents& contents);
// The points of all those, in that order.
std::vector<ListedPoint> points_for_visits(const DescriptorContents& contents);
// Null if it is not listed.
const Instance* find_instance(const DescriptorContents& contents, const InstanceId& id);
// Whether another run of that instance's host has taken its place, so that its sessions are lost.
bool has_restarted(const DescriptorContents& contents, const InstanceId& id);
// Whether any instance has asked to share.
bool is_shared(const DescriptorContents& contents);

}  // namespace lh
