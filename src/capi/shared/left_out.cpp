// What the shared library does without. The linker finds these first, and so takes neither the
// files that they stand in for nor the libraries behind those.
#include "base/error.h"
#include "system/system_loop.h"

namespace lh {

// Only relays have a store. Its checks start a process, and take two signals.
std::unique_ptr<Store> SystemLoop::open_store(const Path& /*file*/, std::size_t /*most_bytes*/) {
  throw Error("the library has no store");
}

}  // namespace lh

// No static object is ever destroyed, since a node's threads may run on while its process exits.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the linker's name for it.
extern "C" int __wrap___cxa_atexit(void (* /*destroy*/)(void*), void* /*object*/,
                                   void* /*library*/) {
  return 0;
}
