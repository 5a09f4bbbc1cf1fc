#include "drop/tagged_name.h"

#include <climits>

namespace lh::drop {
namespace {

// wget cuts a name after 236 bytes, and must not lose the tag.
constexpr std::size_t kLatestPlace = 200;

}  // namespace

std::optional<TaggedName> TaggedName::parse(const std::string& text) {
  if (text.size() > NAME_MAX + 1 + kTagSize) return std::nullopt;
  for (std::size_t dot = 1; dot + kTagSize < text.size(); ++dot) {
    if (text[dot] != '.') continue;
    TaggedName found{std::string(text).erase(dot, 1 + kTagSize), text.substr(dot + 1, kTagSize)};
    const bool is_tag = found.tag.find_first_not_of("0123456789abcdef") == std::string::npos;
    if (is_tag && found.text() == text) return found;
  }
  return std::nullopt;
}

// The extension stays last, since programs go by it.
std::string TaggedName::text() const {
  std::size_t at = name.rfind('.');
  if (at == std::string::npos || at == 0) at = name.size();
  if (at < name.size() && at > 4 && name.substr(0, at).ends_with(".tar")) at -= 4;
  if (at > kLatestPlace) {
    at = kLatestPlace;
    while (at > 1 && (name[at] & 0xc0) == 0x80) --at;  // Not inside a character.
  }
  return std::string(name).insert(at, "." + tag);
}

}  // namespace lh::drop
