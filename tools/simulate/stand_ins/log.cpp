// Stands in for base/log.cpp. Each line, of any level, goes to the node that wrote it.
#include "base/log.h"

#include <fmt/format.h>

#include "machine/node.h"

namespace lh::log {

void write(Level level, fmt::string_view format, fmt::format_args args) {
  const sim::Node& node = sim::Acting::node();
  if (node.on && node.on_log) node.on_log(level, fmt::vformat(format, args));
}

}  // namespace lh::log
