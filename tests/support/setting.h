#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace lh {

// A number from the environment, for longer runs of a random test.
inline std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets one.
  return text != nullptr ? std::stoull(text) : usual;
}

}  // namespace lh
