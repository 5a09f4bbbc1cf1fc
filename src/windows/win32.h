#pragma once

#include <windows.h>

#include <memory>
#include <string>
#include <system_error>

// What every call of Win32 needs.
namespace lh {

struct HandleCloser {
  void operator()(HANDLE handle) const { CloseHandle(handle); }
};
using Handle = std::unique_ptr<void, HandleCloser>;
// Null for either of the values by which Windows reports a failure.
inline Handle owned(HANDLE made) { return Handle(made == INVALID_HANDLE_VALUE ? nullptr : made); }

// For what Windows has allocated.
struct LocalFreer {
  void operator()(void* block) const { LocalFree(block); }
};
template <class Value>
using Local = std::unique_ptr<Value, LocalFreer>;

// Between UTF-8, which all of this program's text is, and Windows' UTF-16.
std::wstring wide(std::string_view text);
std::string narrow(std::wstring_view text);

// Of Win32 or Winsock. Its message is in UTF-8, and it compares with a std::errc.
std::error_code error_of(DWORD code);
inline std::error_code last_error() { return error_of(GetLastError()); }

// Throws UsageError.
[[noreturn]] void refuse_linux_only(std::string_view what);

}  // namespace lh
