#pragma once

#include <string>
#include <string_view>
#include <utility>

// The characters that pasting can add to an address or a line, and that nobody can see there.
namespace lh {

// With its bytes. What is not UTF-8 is a letter that no table has.
std::pair<char32_t, std::string_view> first_letter(std::string_view text);

// White space of any width, and what editors and chat programs put where a long word may break, or
// around text that runs in another direction.
bool is_unseen(char32_t letter);

// As it looks: each gap is a plain space, and what takes no room is gone.
std::string with_plain_spaces(std::string_view text);

}  // namespace lh
