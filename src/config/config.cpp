#include <fmt/core.h>

#include "config/setting.h"
#include "roster/toml.h"

namespace lh {
namespace {

// The depth is bounded, since the parser limits nesting.
void fill(Setting& setting, const TomlTable& table) {
  for (const std::string& key : table.keys()) {
    const Setting blank{.name = key,
                        .origin = fmt::format("{}: {}", table.where(key), key),
                        .folder = setting.folder};
    if (!table.holds_tables(key)) {
      for (const std::string& text : table.texts(key)) setting.members.push_back(blank.part(text));
      continue;
    }
    for (const TomlTable& inner : table.tables(key)) {
      Setting& member = setting.members.emplace_back(blank);
      // The empty key is absent, which gives the line of this one table among those of its name.
      member.origin = fmt::format("{}: {}", inner.where(""), key);
      fill(member, inner);
    }
  }
}

}  // namespace

Setting read_config(const Path& file) {
  const TomlTable table = TomlTable::load(file);
  Setting root{.origin = file.string(), .folder = absolute(file).parent_path()};
  fill(root, table);
  return root;
}

}  // namespace lh
