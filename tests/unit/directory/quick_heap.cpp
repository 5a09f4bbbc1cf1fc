// The schedules spent a quarter of their time in malloc, and in the product's wiping of what it
// frees. Here each thread keeps its small blocks, in a list for each size.
#include <array>
#include <cstdlib>
#include <new>
#include <utility>

// AddressSanitizer has its own, to catch the use of freed memory.
#ifndef LH_SANITIZED

namespace {

struct Header {
  // The size of the block after it, in headers.
  std::size_t units;
  Header* next_free;
};
static_assert(sizeof(Header) == __STDCPP_DEFAULT_NEW_ALIGNMENT__);

thread_local std::array<Header*, 128> free_blocks;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size) {
  const std::size_t units = size / sizeof(Header) + 1;
  if (units < free_blocks.size() && free_blocks[units] != nullptr)
    return std::exchange(free_blocks[units], free_blocks[units]->next_free) + 1;
  auto* header = static_cast<Header*>(reallocarray(nullptr, units + 1, sizeof(Header)));
  if (header == nullptr) throw std::bad_alloc();
  header->units = units;
  return header + 1;
}

[[gnu::noinline]] void operator delete(void* block) noexcept {
  if (block == nullptr) return;
  Header* header = static_cast<Header*>(block) - 1;
  if (header->units >= free_blocks.size()) return std::free(header);
  header->next_free = std::exchange(free_blocks[header->units], header);
}

void operator delete(void* block, std::size_t /*size*/) noexcept { operator delete(block); }

#endif
