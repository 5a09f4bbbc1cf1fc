#include "control/answer.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "config/arguments.h"

namespace lh {
namespace {

std::string printable(std::string text) {
  std::replace_if(
      text.begin(), text.end(), [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return text;
}

std::string scalar(const Json& value) {
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.empty()) return "none";
  return value.is_string() ? printable(value.get<std::string>()) : json_line(value);
}

// NOLINTNEXTLINE(misc-no-recursion): answers are a few levels deep.
void describe(const Json& value, std::string first_indent, std::string& out) {
  if (!value.is_structured() || value.empty()) {
    out += first_indent + scalar(value) + "\n";
    return;
  }
  const std::string indent(first_indent.size(), ' ');
  for (const auto& item : value.items()) {
    const Json& inner = item.value();
    if (inner.is_string() && inner.get_ref<const std::string&>().empty()) continue;
    std::string name = printable(item.key());
    std::replace(name.begin(), name.end(), '_', ' ');
    if (value.is_array()) {
      describe(inner, first_indent + "- ", out);
    } else if (inner.is_structured() && !inner.empty()) {
      out += first_indent + name + ":\n";
      describe(inner, indent + "  ", out);
    } else {
      out += first_indent + name + ": " + scalar(inner) + "\n";
    }
    first_indent = indent;
  }
}

}  // namespace

Json failure(std::string_view error, std::string_view message) {
  return {{"error", error}, {"message", message}};
}

std::string json_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string readable(const Json& value) {
  std::string out;
  describe(value, "", out);
  if (!out.empty()) out.pop_back();
  return out;
}

void report_failure(const Json& failure, bool json) {
  // The exit status tells of the failure even if neither line can be written.
  if (json) static_cast<void>(std::fputs((json_line(failure) + "\n").c_str(), stdout));
  const std::string line =
      fmt::format("lanternhouse: {}\n", printable(failure.value("message", "")));
  static_cast<void>(std::fputs(line.c_str(), stderr));
}

}  // namespace lh
