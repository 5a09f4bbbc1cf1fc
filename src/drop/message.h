#pragma once

#include <optional>
#include <string>

namespace lh::drop {

inline constexpr std::size_t kLongestMessage = 1'000'000;

// A stranger's message, fit to store and to print: its lines end with a line feed, and it has no
// other control character but tabs, so it cannot drive a terminal. Nothing if it is not UTF-8.
std::optional<std::string> plain_text(std::string_view message);

}  // namespace lh::drop
