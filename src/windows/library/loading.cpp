// How the DLL and its threads begin and end.
#include <cxxabi.h>

#include "windows/win32.h"

// No static object is ever destroyed, since a node's threads may have been ended with a lock held.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the linker's name for it.
extern "C" int __wrap_atexit(void (* /*destroy*/)()) { return 0; }

// As a thread ends, mingw destroys its thread_local objects and frees their memory, in the order in
// which the process first had a need for each. This puts destroying first.
[[gnu::constructor(101)]] static void order_thread_ends() {
  abi::__cxa_thread_atexit([](void* /*object*/) {}, nullptr, nullptr);
}

// It stays loaded, since threads that have used it run some of its code as they end.
extern "C" BOOL WINAPI DllMain(HINSTANCE library, DWORD reason, void* /*reserved*/) {
  HMODULE pinned = nullptr;
  return reason != DLL_PROCESS_ATTACH ||
         GetModuleHandleExW(GET_MODULE_HANDLE_EX_FLAG_PIN | GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS,
                            reinterpret_cast<LPCWSTR>(library), &pinned);
}
