#pragma once

#include <fmt/core.h>

#include <functional>
#include <string_view>

// Lines on standard error. None may hold a key, a path through the network, a service's address,
// or the network address of anything but a relay or an authority.
namespace lh::log {

enum class Level { kDebug, kInfo, kWarning, kError };

void set_level(Level level);
// Gives each whole line to `output`, from whichever thread wrote it. Null restores standard error.
void divert(std::function<void(std::string_view)> output);
void write(Level level, fmt::string_view format, fmt::format_args args);

template <class... Args>
void debug(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::kDebug, format, fmt::make_format_args(args...));
}
template <class... Args>
void info(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::kInfo, format, fmt::make_format_args(args...));
}
template <class... Args>
void warning(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::kWarning, format, fmt::make_format_args(args...));
}
template <class... Args>
void error(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::kError, format, fmt::make_format_args(args...));
}

}  // namespace lh::log
