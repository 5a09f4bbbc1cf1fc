// Erases all memory that `delete` frees. Keys erase themselves, but their copies in messages, in
// buffers that have grown and in closures do not, and nor does what a stream carried.

#include <malloc.h>

#include <cstdlib>
#include <cstring>
#include <new>

// AddressSanitizer has its own, to catch the use of freed memory.
#ifndef LH_SANITIZED

// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp): the standard `new` calls malloc.
[[gnu::noinline]] void operator delete(void* block) noexcept {
  if (block == nullptr) return;
  explicit_bzero(block, malloc_usable_size(block));
  std::free(block);
}

void operator delete(void* block, std::size_t /*size*/) noexcept { operator delete(block); }
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp)

#endif
