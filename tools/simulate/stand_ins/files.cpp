// Stands in for base/files.cpp. Each node has a disk of its own, in memory.
#include "base/files.h"

#include "machine/costs.h"
#include "machine/machine.h"
#include "machine/node.h"

namespace lh {

std::optional<Bytes> read_file(const Path& path) {
  const sim::Node& node = sim::Acting::node();
  if (path == "/proc/sys/kernel/random/boot_id")
    return copy_of(bytes_of(std::to_string(node.number) + "-" + std::to_string(node.boots)));
  const auto& files = node.files;
  const auto found = files.find(path.string());
  return found != files.end() ? std::optional(found->second.content()) : std::nullopt;
}

void make_private_folder(const Path& /*path*/) {}

void sync_parent(const Path& /*path*/) {}

void remove_linked_draft(const Path& /*path*/) {}

void remove_file(const Path& path) {
  sim::Node& node = sim::Acting::node();
  if (node.on) node.files.erase(path.string());
}

void replace_file(const Path& path, ByteSpan content, IfUnsynced /*left*/) {
  sim::Node& node = sim::Acting::node();
  if (node.on)
    node.files.insert_or_assign(path.string(), sim::File(content, node.machine.last_large_file()));
  // The file is synced, and then its folder.
  node.machine.processor().block(2 * sim::cost::kDiskSync);
}

std::optional<std::string> read_label(const Path& path) {
  const auto content = read_file(path);
  return content ? std::optional(std::string(text_of(*content))) : std::nullopt;
}

void write_label(const Path& path, const std::string& text) { replace_file(path, bytes_of(text)); }

bool create_file(const Path& path, ByteSpan content) {
  if (sim::Acting::node().files.contains(path.string())) return false;
  replace_file(path, content);
  return true;
}

bool export_file(const Path& path, ByteSpan content) { return create_file(path, content); }

}  // namespace lh
