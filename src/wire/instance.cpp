#include "wire/instance.h"

namespace lh::wire {
namespace {

constexpr unsigned kFitnessBits = 3;
constexpr unsigned kPreferred = 4;
constexpr unsigned kShared = 8;
constexpr unsigned kExpires = 16;

std::uint8_t flags_of(const Instance& instance) {
  const Priority& priority = instance.priority;
  return static_cast<unsigned>(priority.fitness) | (priority.preferred ? kPreferred : 0) |
         (priority.shared ? kShared : 0) | (instance.expires ? kExpires : 0);
}

}  // namespace

void Instance::write_to(Writer& writer) const {
  writer.put(id);
  writer.put(version);
  writer.put(priority.rank);
  writer.put(flags_of(*this));
  if (expires) writer.put(*expires);
  writer.put(points);
  writer.put(extensions);
}

bool Instance::read_from(Reader& reader) {
  std::uint8_t flags = 0;
  if (!reader.get(id) || !reader.get(version) || !reader.get(priority.rank) || !reader.get(flags))
    return false;
  priority.fitness = static_cast<Fitness>(flags & kFitnessBits);
  priority.preferred = (flags & kPreferred) != 0;
  priority.shared = (flags & kShared) != 0;
  return ((flags & kExpires) == 0 || reader.get(expires.emplace())) && reader.get(points) &&
         reader.get(extensions) && priority.fitness <= Fitness::kMaxValue &&
         flags == flags_of(*this);
}

}  // namespace lh::wire
