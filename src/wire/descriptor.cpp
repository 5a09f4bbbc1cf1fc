#include "wire/descriptor.h"

namespace lh::wire {
namespace {

enum class Layout : std::uint8_t { kBare = 1, kExtended = 2 };

Layout layout_of(const Descriptor& descriptor) {
  return descriptor.extensions.empty() ? Layout::kBare : Layout::kExtended;
}

}  // namespace

void Descriptor::write_to(Writer& writer) const {
  writer.put(layout_of(*this));
  writer.put(certificate);
  writer.put(revision);
  if (!extensions.empty()) writer.put(extensions);
  writer.put(sealed);
  writer.put(signature);
}

bool Descriptor::read_from(Reader& reader) {
  Layout layout = Layout::kBare;
  return reader.get(layout) && reader.get(certificate) && reader.get(revision) &&
         (layout == Layout::kBare || reader.get(extensions)) && reader.get(sealed) &&
         reader.get(signature) && layout == layout_of(*this);
}

}  // namespace lh::wire
