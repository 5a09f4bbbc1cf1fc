#pragma once

#include <string>
#include <string_view>

// The few pages that Lanternhouse itself shows. None needs a script.
namespace lh {

// For an element's content or a quoted attribute.
std::string escaped(std::string_view text);
std::string paragraph(std::string_view text);
// `title` is text, and the rest is HTML.
std::string html_page(std::string_view title, std::string_view body, std::string_view head = {});

}  // namespace lh
