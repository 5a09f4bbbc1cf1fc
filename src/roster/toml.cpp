#include "roster/toml.h"

// toml++ asserts on some bad input, such as "[=]", just before it would report it.
#define TOML_ASSERT(condition) static_cast<void>(0)

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "crypto/text.h"

namespace lh {
namespace {

constexpr std::array<std::pair<std::string_view, std::uint32_t>, 5> kUnits{
    {{"d", 86400}, {"h", 3600}, {"m", 60}, {"s", 1}, {"", 1}}};
constexpr std::size_t kLongestFile = std::size_t{64} << 20;
constexpr std::size_t kMostDots = 1000;

// toml++ limits nested values but not dotted keys, each part of which takes a stack frame.
void limit_dots(std::string_view text, const std::string& name) {
  std::size_t line = 1;
  std::size_t dots = 0;
  for (const char next : text) {
    if (next == '\n') {
      ++line;
      dots = 0;
    } else if (next == '.' && ++dots > kMostDots) {
      throw UsageError(fmt::format("{}:{}: a line may hold {} dots", name, line, kMostDots));
    }
  }
}

std::optional<std::string> spelling(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* truth = node.as_boolean()) return truth->get() ? "true" : "false";
  return std::nullopt;
}

// The elements of an array, or the node alone.
std::vector<const toml::node*> elements(const toml::node* node) {
  if (node == nullptr) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> all;
  for (const toml::node& element : *node->as_array()) all.push_back(&element);
  return all;
}

}  // namespace

std::optional<std::chrono::seconds> parse_duration(std::string_view text) {
  text = trimmed(text);
  std::uint32_t count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  const std::string unit = lower_case(trimmed({rest, text.end()}));
  for (const auto& [name, seconds] : kUnits) {
    if (error == std::errc() && unit == name) return std::chrono::seconds(count) * seconds;
  }
  return std::nullopt;
}

std::string format_duration(std::chrono::seconds span) {
  const auto divides = [&](const auto& unit) { return span.count() % unit.second == 0; };
  const auto& [name, seconds] = *std::ranges::find_if(kUnits, divides);
  return fmt::format("{}{}", span.count() / seconds, name);
}

struct TomlTable::Node {
  std::shared_ptr<const toml::table> root;
  const toml::table* table;
  std::string file;
};

TomlTable TomlTable::load(const Path& path) {
  std::error_code ignored;
  if (is_regular_file(path, ignored) && file_size(path, ignored) > kLongestFile) {
    throw UsageError(fmt::format("{} is over 64 MiB, too large for a TOML file", path.string()));
  }
  std::optional<Bytes> content;
  try {
    content = read_file(path);
  } catch (const Error& error) {
    throw UsageError(error.what());
  }
  if (!content) throw UsageError(fmt::format("{} does not exist", path.string()));
  return parse(text_of(*content), path.string());
}

TomlTable TomlTable::parse(std::string_view text, const std::string& name) {
  limit_dots(text, name);
  try {
    const auto root = std::make_shared<const toml::table>(toml::parse(text));
    return TomlTable(std::make_shared<Node>(Node{root, root.get(), name}));
  } catch (const toml::parse_error& error) {
    throw UsageError(
        fmt::format("{}:{}: {}", name, error.source().begin.line, error.description()));
  }
}

void TomlTable::allow(const std::vector<std::string_view>& known) const {
  for (const std::string& key : keys()) {
    if (std::ranges::find(known, key) != known.end()) continue;
    fail(key, fmt::format("is not a key here; the keys are {}", fmt::join(known, ", ")));
  }
}

std::vector<std::string> TomlTable::keys() const {
  std::vector<std::string> all;
  for (const auto& [key, value] : *node_->table) all.emplace_back(key.str());
  return all;
}

std::optional<std::string> TomlTable::text(std::string_view key) const {
  const toml::node* node = node_->table->get(key);
  if (node == nullptr) return std::nullopt;
  const auto spelt = spelling(*node);
  if (!spelt) fail(key, "must be one value");
  return std::string(trimmed(*spelt));
}

std::optional<std::int64_t> TomlTable::integer(std::string_view key, std::int64_t least,
                                               std::int64_t most) const {
  const toml::node* node = node_->table->get(key);
  if (node == nullptr) return std::nullopt;
  const auto number = node->value_exact<std::int64_t>();
  if (!number || *number < least || *number > most) {
    fail(key, fmt::format("must be a whole number from {} to {}", least, most));
  }
  return number;
}

std::optional<bool> TomlTable::flag(std::string_view key) const {
  const toml::node* node = node_->table->get(key);
  if (node != nullptr && !node->is_boolean()) fail(key, "must be true or false");
  return node != nullptr ? node->value_exact<bool>() : std::nullopt;
}

std::optional<std::chrono::seconds> TomlTable::duration(std::string_view key) const {
  const auto spelt = text(key);
  const auto span = spelt ? parse_duration(*spelt) : std::nullopt;
  if (spelt && !span) fail(key, R"(must be a length of time, such as "90s", "10m" or "4h")");
  return span;
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  std::vector<std::string> all;
  for (const toml::node* element : elements(node_->table->get(key))) {
    const auto spelt = spelling(*element);
    if (!spelt) fail(key, "must be a value or a list of values");
    all.push_back(*spelt);
  }
  return all;
}

bool TomlTable::holds_tables(std::string_view key) const {
  const toml::node* node = node_->table->get(key);
  return node != nullptr && (node->is_table() || node->is_array_of_tables());
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  std::vector<TomlTable> all;
  for (const toml::node* element : elements(node_->table->get(key))) {
    if (!element->is_table()) fail(key, "must be a table");
    all.push_back(
        TomlTable(std::make_shared<Node>(Node{node_->root, element->as_table(), node_->file})));
  }
  return all;
}

std::string TomlTable::where(std::string_view key) const {
  const toml::node* node = node_->table->get(key);
  const toml::node& nearest = node != nullptr ? *node : *node_->table;
  return fmt::format("{}:{}", node_->file, nearest.source().begin.line);
}

void TomlTable::fail(std::string_view key, std::string_view why) const {
  throw UsageError(fmt::format("{}: '{}' {}", where(key), key, why));
}

}  // namespace lh
