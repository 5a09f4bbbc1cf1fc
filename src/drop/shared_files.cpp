#include "drop/shared_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "base/error.h"
#include "base/log.h"
#include "client/html.h"
#include "drop/incoming_file.h"

namespace lh::drop {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBlock = std::size_t{256} << 10;

bool is_shown(const Path& path) {
  std::error_code ignored;
  const fs::file_status status = symlink_status(path, ignored);
  return (is_regular_file(status) || is_directory(status)) &&
         !path.filename().string().starts_with('.');
}

void send_list(Exchange& exchange, std::string_view title, const std::string& base,
               const std::map<std::string, Path>& entries) {
  std::string rows;
  for (const auto& [name, path] : entries) {
    std::error_code error;
    const std::uint64_t size = file_size(path, error);
    const std::string_view slash = error ? "/" : "";
    rows += fmt::format("<tr><td><a href=\"{}/{}\">{}{}</a><td>{}\n", base, percent_encoded(name),
                        escaped(name), slash, error ? "" : format_size(size));
  }
  exchange.send_page(200, title,
                     rows.empty() ? paragraph("It is empty.") : "<table>\n" + rows + "</table>\n");
}

// Where a download that was cut goes on. Any other range gets the whole file, as HTTP allows.
std::uint64_t resume_at(const HttpMessage& request) {
  constexpr std::string_view kUnit = "bytes=";
  const std::string range = request.header("range").value_or("");
  if (!range.starts_with(kUnit) || !range.ends_with('-')) return 0;
  std::uint64_t first = 0;
  const char* const end = &range.back();
  return std::from_chars(&range[kUnit.size()], end, first).ptr == end ? first : 0;
}

}  // namespace

SharedFiles::SharedFiles(const std::vector<Path>& paths, Progress& progress) : progress_(progress) {
  for (const Path& given : paths) {
    if (access(given.c_str(), R_OK) != 0) {
      throw UsageError(fmt::format("cannot read {}: {}", given.string(),
                                   std::generic_category().message(errno)));
    }
    const Path path = canonical(given);
    if (!(is_regular_file(path) || is_directory(path)) || !path.has_filename()) {
      throw UsageError(given.string() + " is not a file or a folder that can be shared");
    }
    if (!roots_.emplace(path.filename(), path).second) {
      throw UsageError("two of those are named " + path.filename().string());
    }
  }
}

std::optional<Path> SharedFiles::find(const Path& asked) const {
  std::optional<Path> found;
  for (const Path& part : asked.relative_path()) {
    if (part.empty()) continue;
    if (found) {
      if (!is_shown(*found /= part)) return std::nullopt;
    } else if (const auto root = roots_.find(part); root != roots_.end()) {
      found = root->second;
    } else {
      return std::nullopt;
    }
  }
  return found;
}

bool SharedFiles::shows(const Path& path) const {
  return std::ranges::any_of(roots_, [this, real = canonical(path)](const auto& root) {
    return find(real.lexically_relative(root.second.parent_path())) == real;
  });
}

void SharedFiles::operator()(Exchange& exchange) const {
  const std::string_view method = exchange.request().method();
  const std::string asked = exchange.path();
  const bool reads = (method == "GET" || method == "HEAD") && asked.find('\0') == std::string::npos;
  if (reads && asked == "/") return send_list(exchange, "Shared files", "", roots_);
  const auto found = reads ? find(asked) : std::nullopt;
  if (!found || access(found->c_str(), R_OK) != 0) {
    return exchange.send_page(404, "There is no such file",
                              "<p><a href=\"/\">Shared files</a></p>\n");
  }
  if (!is_directory(*found)) return send_file(exchange, *found);
  Entries entries;
  for (const Path& path : fs::directory_iterator(*found)) {
    if (is_shown(path)) entries.emplace(path.filename(), path);
  }
  std::string base;
  for (const Path& part : Path(asked).relative_path()) {
    if (!part.empty()) base += "/" + percent_encoded(part.string());
  }
  send_list(exchange, found->filename().string(), base, entries);
}

// Always as a download, so that no shared page runs under this address.
void SharedFiles::send_file(Exchange& exchange, const Path& path) const {
  std::ifstream file(path, std::ios::binary);
  const std::uint64_t size = file_size(path);
  const std::uint64_t first = resume_at(exchange.request());
  if (first > 0 && first >= size) {
    return exchange.send_head(416, 0, fmt::format("Content-Range: bytes */{}\r\n", size));
  }
  const std::string name = path.filename();
  std::string headers = fmt::format(
      "Content-Type: application/octet-stream\r\nAccept-Ranges: bytes\r\n"
      "Content-Disposition: attachment; filename*=UTF-8''{}\r\n",
      percent_encoded(name));
  if (first > 0) headers += fmt::format("Content-Range: bytes {}-{}/{}\r\n", first, size - 1, size);
  exchange.send_head(first > 0 ? 206 : 200, size - first, headers);
  if (exchange.request().method() == "HEAD") return;

  Progress::Transfer transfer(progress_, size - first);
  file.seekg(static_cast<std::streamoff>(first));
  std::string block;
  for (std::uint64_t left = size - first; left > 0; left -= block.size()) {
    block.resize(std::min<std::uint64_t>(left, kBlock));
    // The response then falls short of its length, so it does not look whole.
    if (!file.read(block.data(), std::ssize(block))) throw Error("cannot read " + safe_name(name));
    exchange.send(bytes_of(block));
    transfer.advance(block.size());
  }
  log::info("sent {} ({})", safe_name(name), format_size(size - first));
}

}  // namespace lh::drop
