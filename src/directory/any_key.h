#pragma once

#include "directory/descriptor.h"

// A service that admits any client which proves a key is a private one with a single reader, whose
// secret everybody knows. So its descriptor has no mark, and a visitor sends its own key as it does
// to any private service.
namespace lh {

inline const DhKey& universal_reader() {
  static const DhKey kReader(derive(Secret(), "universal reader", {}));
  return kReader;
}

inline Readers any_key() { return std::vector{universal_reader().public_key()}; }

inline bool admits_any_key(const Readers& readers) {
  return readers && readers->size() == 1 && readers->front() == universal_reader().public_key();
}

}  // namespace lh
