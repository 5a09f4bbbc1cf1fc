#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/error.h"
#include "cli/setting.h"

namespace lh {
namespace {

std::string spelling(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* truth = node.as_boolean()) return truth->get() ? "true" : "false";
  return "(a date)";
}

// The depth is bounded, since the parser limits nesting.
// NOLINTNEXTLINE(misc-no-recursion)
void add_member(Setting& table, const Path& file, std::string_view name, const toml::node& node) {
  if (const auto* list = node.as_array()) {
    for (const toml::node& element : *list) add_member(table, file, name, element);
    return;
  }
  Setting member{.name = std::string(name),
                 .origin = fmt::format("{}:{}: {}", file.string(), node.source().begin.line, name),
                 .folder = table.folder};
  if (const auto* inner = node.as_table()) {
    for (const auto& [key, value] : *inner) add_member(member, file, key.str(), value);
  } else {
    member.value = spelling(node);
  }
  table.members.push_back(std::move(member));
}

}  // namespace

Setting read_config(const Path& file) {
  Setting root{.origin = file.string(), .folder = absolute(file).parent_path()};
  try {
    for (const auto& [key, value] : toml::parse_file(file.string())) {
      add_member(root, file, key.str(), value);
    }
  } catch (const toml::parse_error& error) {
    throw UsageError(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
  return root;
}

}  // namespace lh
