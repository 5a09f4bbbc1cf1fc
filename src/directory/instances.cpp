#include "directory/instances.h"

namespace lh {

bool share(const wire::Priority& one, const wire::Priority& other) {
  return one.shared && other.shared && one.fitness == other.fitness &&
         one.preferred == other.preferred;
}

bool comes_before(const Instance& one, const Instance& other) {
  return std::tuple(!one.expires, one.priority, one.id) >
         std::tuple(!other.expires, other.priority, other.id);
}

std::vector<std::vector<Instance>> tiers(const DescriptorContents& contents) {
  std::vector<Instance> sorted = contents.instances;
  std::ranges::sort(sorted, comes_before);
  std::vector<std::vector<Instance>> all;
  for (Instance& instance : sorted) {
    if (instance.priority.fitness == wire::Fitness::kLeaving) continue;
    const Instance* last = all.empty() ? nullptr : &all.back().back();
    if (last == nullptr || !share(last->priority, instance.priority) ||
        last->expires.has_value() != instance.expires.has_value()) {
      all.emplace_back();
    }
    all.back().push_back(std::move(instance));
  }
  return all;
}

std::vector<ListedPoint> points_for_visits(const DescriptorContents& contents) {
  std::vector<ListedPoint> points;
  for (const auto& tier : tiers(contents)) {
    for (const Instance& instance : tier)
      points.insert(points.end(), instance.points.begin(), instance.points.end());
  }
  return points;
}

const Instance* find_instance(const DescriptorContents& contents, const InstanceId& id) {
  const auto found = std::ranges::find(contents.instances, id, &Instance::id);
  return found == contents.instances.end() ? nullptr : &*found;
}

bool has_restarted(const DescriptorContents& contents, const InstanceId& id) {
  // A full descriptor may only have had no room for it.
  return find_instance(contents, id) == nullptr && contents.instances.size() < kMostInstances &&
         std::ranges::any_of(contents.instances,
                             [&](const Instance& instance) { return instance.id.host == id.host; });
}

bool is_shared(const DescriptorContents& contents) {
  return std::ranges::any_of(contents.instances,
                             [](const Instance& instance) { return instance.priority.shared; });
}

}  // namespace lh
