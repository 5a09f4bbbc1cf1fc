#include "http/html.h"

#include <fmt/core.h>

namespace lh {
namespace {

constexpr std::string_view kStyle =
    ":root{color-scheme:light dark}"
    "body{font:1.1rem/1.5 system-ui,sans-serif;max-width:38rem;margin:8vh auto;padding:0 1.5rem}"
    "h1{font-size:1.6rem;line-height:1.25}h1,code,td{overflow-wrap:anywhere}"
    "table{width:100%;border-collapse:collapse}td{padding:.4rem 0;border-top:1px solid #8884}"
    "td+td{text-align:right;white-space:nowrap;padding-left:1rem}"
    "input,button,textarea,::file-selector-button{font:inherit;max-width:100%}"
    "button{padding:.4rem 1.4rem}label{display:block;font-weight:600}"
    "textarea,[type=text],progress,iframe{width:100%;box-sizing:border-box}"
    "textarea,[type=text]{padding:.4rem}fieldset,iframe{border:0;margin:0;padding:0;min-width:0}"
    "[tabindex='-1']{outline:0}[role=status],[role=alert]{font-weight:600}"
    "nav{margin-top:1rem}"
    "footer{margin-top:2.5rem;font-size:.9rem;opacity:.7}";

}  // namespace

std::string escaped(std::string_view text) {
  std::string html;
  for (const char letter : text) {
    const bool special = std::string_view("&<>\"'").find(letter) != std::string_view::npos;
    html += special ? fmt::format("&#{};", int{letter}) : std::string(1, letter);
  }
  return html;
}

std::string paragraph(std::string_view text) { return "<p>" + escaped(text) + "</p>\n"; }

std::string html_page(std::string_view title, std::string_view body, std::string_view head) {
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width\">\n{0}<title>{1}</title>\n"
      "<style>{2}</style>\n<h1>{1}</h1>\n{3}</html>\n",
      head, escaped(title), kStyle, body);
}

}  // namespace lh
