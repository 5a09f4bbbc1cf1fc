#pragma once

#include <optional>
#include <string>

namespace lh::drop {

// A file's name with its version's tag in it, such as "report.3fa9c2d1e07b.pdf". A part that is
// saved under that name can be of no other version.
struct TaggedName {
  // In lower-case hexadecimal.
  static constexpr std::size_t kTagSize = 12;

  static std::optional<TaggedName> parse(const std::string& text);
  std::string text() const;

  std::string name;
  std::string tag;
};

}  // namespace lh::drop
