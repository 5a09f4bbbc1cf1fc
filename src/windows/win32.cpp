#include "windows/win32.h"

#include <fmt/core.h>
#include <winsock2.h>

#include <array>
#include <locale>

#include "base/error.h"
#include "crypto/text.h"

namespace lh {
namespace {

class Category final : public std::error_category {
 public:
  const char* name() const noexcept override { return "windows"; }

  std::string message(int code) const override {
    std::array<wchar_t, 512> text{};
    FormatMessageW(
        FORMAT_MESSAGE_FROM_SYSTEM | FORMAT_MESSAGE_IGNORE_INSERTS | FORMAT_MESSAGE_MAX_WIDTH_MASK,
        nullptr, code, 0, text.data(), text.size(), nullptr);
    return std::string(trimmed(fmt::format("{}(error {})", narrow(text.data()), code)));
  }

  std::error_condition default_error_condition(int code) const noexcept override {
    if (code == WSAECONNREFUSED) return std::errc::connection_refused;
    if (code == ERROR_FILE_NOT_FOUND || code == ERROR_PATH_NOT_FOUND)
      return std::errc::no_such_file_or_directory;
    return {code, *this};
  }
};

}  // namespace

std::wstring wide(std::string_view text) {
  std::wstring made(text.size(), 0);
  made.resize(MultiByteToWideChar(CP_UTF8, 0, text.data(), static_cast<int>(text.size()),
                                  made.data(), static_cast<int>(made.size())));
  return made;
}

std::string narrow(std::wstring_view text) {
  std::string made(3 * text.size(), 0);
  made.resize(WideCharToMultiByte(CP_UTF8, 0, text.data(), static_cast<int>(text.size()),
                                  made.data(), static_cast<int>(made.size()), nullptr, nullptr));
  return made;
}

std::error_code error_of(DWORD code) {
  static const Category kCategory;
  return {static_cast<int>(code), kCategory};
}

void refuse_linux_only(std::string_view what) {
  throw UsageError(
      fmt::format("{} works only on Linux; on Windows, Lanternhouse only visits", what));
}

// A std::filesystem::path of GCC 12 gives UTF-8, but takes Latin-1 (its bug 95048). It converts
// through codecvt<wchar_t, char>::do_in, and the linker puts this in that function's place.
std::codecvt_base::result decode_path(const void* facet, std::mbstate_t& state, const char* from,
                                      const char* from_end, const char*& from_next, wchar_t* to,
                                      wchar_t* to_end, wchar_t*& to_next) asm("__wrap_" LH_DECODE);

std::codecvt_base::result decode_path(const void* /*facet*/, std::mbstate_t& /*state*/,
                                      const char* from, const char* from_end,
                                      const char*& from_next, wchar_t* to, wchar_t* to_end,
                                      wchar_t*& to_next) {
  const std::wstring text = wide({from, from_end});
  const bool fits = std::ssize(text) <= to_end - to;
  from_next = fits ? from_end : from;
  to_next = fits ? std::ranges::copy(text, to).out : to;
  return fits ? std::codecvt_base::ok : std::codecvt_base::partial;
}

}  // namespace lh
