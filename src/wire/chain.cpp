#include "wire/chain.h"

namespace lh::wire {

void Header::write_to(Writer& writer) const {
  std::apply([&](const auto&... field) { (writer.put(field), ...); }, fields());
  if (version >= kFirstWithExtensions) writer.put(extensions);
}

bool Header::read_from(Reader& reader) {
  return std::apply([&](auto&... field) { return (reader.get(field) && ...); }, fields()) &&
         (version < kFirstWithExtensions || reader.get(extensions));
}

}  // namespace lh::wire
