#pragma once

#include <optional>
#include <string>

// What browsers and curl write in a form, which is not HTTP's grammar: a value is quoted or bare,
// and a backslash in it is a backslash.
namespace lh::drop {

// Of a header such as `form-data; name="file"`. `name` is in lower case.
std::optional<std::string> header_parameter(std::string_view value, std::string_view name);
// Of a Content-Disposition. Empty if it names no file.
std::string file_name_in(std::string_view disposition);

}  // namespace lh::drop
