#pragma once

#include <memory>

#include "base/files.h"
#include "base/time.h"

namespace lh {

// "90s", "10m", "4h" or "7d", in either case. A bare number is seconds.
std::optional<std::chrono::seconds> parse_duration(std::string_view text);
// In the largest unit that divides it.
std::string format_duration(std::chrono::seconds span);

// A table in a TOML file. Every failure is a UsageError that names the file, the line and the key.
// A getter returns nothing for a missing key, and throws for a value of the wrong type.
class TomlTable {
 public:
  static TomlTable load(const Path& path) { return parse(read(path), path.string()); }
  // The file's text, unparsed.
  static std::string read(const Path& path);
  // `name` stands for the file in errors.
  static TomlTable parse(std::string_view text, const std::string& name);

  // Refuses any other key, and lists these.
  void allow(const std::vector<std::string_view>& known) const;
  std::vector<std::string> keys() const;

  // Without the spaces around it.
  std::optional<std::string> text(std::string_view key) const;
  std::optional<std::int64_t> integer(std::string_view key, std::int64_t least,
                                      std::int64_t most) const;
  std::optional<bool> flag(std::string_view key) const;
  std::optional<std::chrono::seconds> duration(std::string_view key) const;
  // A string, number or boolean, or an array of them, each as it would be typed in a flag.
  std::vector<std::string> texts(std::string_view key) const;
  // Whether it is a table, or an array of them.
  bool holds_tables(std::string_view key) const;
  // Each [[key]], or a lone [key].
  std::vector<TomlTable> tables(std::string_view key) const;

  // "FILE:LINE". A missing key gets the table's line.
  std::string where(std::string_view key) const;
  // Throws "FILE:LINE: 'KEY' WHY".
  [[noreturn]] void fail(std::string_view key, std::string_view why) const;

 private:
  struct Node;
  explicit TomlTable(std::shared_ptr<const Node> node) : node_(std::move(node)) {}
  std::shared_ptr<const Node> node_;
};

}  // namespace lh
