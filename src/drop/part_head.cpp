#include "drop/part_head.h"

#include "crypto/text.h"
#include "drop/exchange.h"

namespace lh::drop {
namespace {

// Takes one value off the front of `rest`. Some senders write a quote as \" and others end a name
// with a backslash, so a quote closes the value only where the parameter can end.
std::string take_value(std::string_view& rest) {
  if (!rest.starts_with('"')) {
    const std::string_view bare = rest.substr(0, rest.find(';'));
    rest.remove_prefix(bare.size());
    return std::string(trimmed(bare));
  }
  std::string value;
  for (rest.remove_prefix(1); !rest.empty();) {
    const char letter = rest.front();
    rest.remove_prefix(1);
    if (letter == '"') {
      const std::size_t next = rest.find_first_not_of(kWhiteSpace);
      if (next == std::string_view::npos || rest[next] == ';') break;
      if (value.ends_with('\\')) value.pop_back();
    }
    value += letter;
  }
  return value;
}

}  // namespace

std::optional<std::string> header_parameter(std::string_view value, std::string_view name) {
  for (std::size_t at = 0; (at = value.find(';')) != std::string_view::npos;) {
    value.remove_prefix(at + 1);
    const std::string_view key = value.substr(0, value.find_first_of("=;"));
    value.remove_prefix(key.size());
    if (!value.starts_with('=')) continue;
    value = trimmed(value.substr(1));
    std::string text = take_value(value);
    if (lower_case(trimmed(key)) == name) return text;
  }
  return std::nullopt;
}

std::string file_name_in(std::string_view disposition) {
  // RFC 8187: a character set, a language and the name, with apostrophes between.
  const auto coded = header_parameter(disposition, "filename*");
  if (coded) return percent_decoded(coded->substr(coded->find('\'', coded->find('\'') + 1) + 1));
  return header_parameter(disposition, "filename").value_or("");
}

}  // namespace lh::drop
