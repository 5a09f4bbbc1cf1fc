#include "drop/shared_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/log.h"
#include "drop/incoming_file.h"
#include "http/html.h"

namespace lh::drop {
namespace {

// Without its first slash, and with no empty part.
Path tidied(const Path& asked) {
  Path path;
  for (const Path& part : asked.relative_path()) {
    if (!part.empty()) path /= part;
  }
  return path;
}

// It follows no link, wherever in the path, and does not wait for a pipe's writer.
FileDescriptor open_plainly(const Path& path) {
  const open_how how{.flags = O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC,
                     .resolve = RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
}

std::vector<std::string> names_in(const FileDescriptor& folder) {
  std::vector<std::string> names;
  const Path opened = fmt::format("/proc/self/fd/{}", folder.get());
  for (const Path& path : std::filesystem::directory_iterator(opened)) {
    names.push_back(path.filename());
  }
  std::ranges::sort(names);
  return names;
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

struct SharedFiles::Opened {
  FileDescriptor file;
  struct stat facts;
};

SharedFiles::SharedFiles(const std::vector<Path>& paths, Progress& progress) : progress_(progress) {
  for (const Path& given : paths) {
    if (access(given.c_str(), R_OK) != 0) {
      throw UsageError(fmt::format("cannot read {}: {}", given.string(),
                                   std::generic_category().message(errno)));
    }
    const Path path = canonical(given);
    Path name = tidied(given).filename();
    if (name == "." || name == "..") name = path.filename();
    if (!roots_.emplace(name, path).second) {
      throw UsageError("two of those are named " + name.string());
    }
    if (!path.has_filename() || !find(name)) {
      throw UsageError(given.string() + " is not a file or a folder that can be shared");
    }
  }
}

// Only what was opened is judged, since a path can lead elsewhere a moment later.
std::optional<SharedFiles::Opened> SharedFiles::find(const Path& asked) const {
  const auto root = asked.empty() ? roots_.end() : roots_.find(*asked.begin());
  if (root == roots_.end()) return std::nullopt;
  Path path = root->second;
  for (auto part = std::next(asked.begin()); part != asked.end(); ++part) {
    if (part->string().starts_with('.')) return std::nullopt;
    path /= *part;
  }
  Opened opened{open_plainly(path), {}};
  if (!opened.file && (errno == EMFILE || errno == ENFILE || errno == ENOSYS)) {
    throw Error("cannot open a shared file: " + std::generic_category().message(errno));
  }
  if (!opened.file || fstat(opened.file.get(), &opened.facts) != 0) return std::nullopt;
  if (!S_ISREG(opened.facts.st_mode) && !S_ISDIR(opened.facts.st_mode)) return std::nullopt;
  return opened;
}

bool SharedFiles::shows(const Path& path) const {
  return std::ranges::any_of(roots_, [this, real = canonical(path)](const auto& root) {
    return real == root.second || find(root.first / real.lexically_relative(root.second));
  });
}

void SharedFiles::operator()(Exchange& exchange) {
  const std::string_view method = exchange.request().method();
  const std::string text = exchange.path();
  const Path asked = tidied(text);
  const bool reads = (method == "GET" || method == "HEAD") && text.find('\0') == std::string::npos;
  if (reads && asked.empty()) {
    std::vector<std::string> names;
    names.reserve(roots_.size());
    for (const auto& [name, path] : roots_) names.push_back(name);
    return send_list(exchange, "Shared files", asked, names);
  }
  const auto opened = reads ? find(asked) : std::nullopt;
  if (!opened) {
    return exchange.send_page(404, "There is no such file",
                              "<p><a href=\"/\">Shared files</a></p>\n");
  }
  if (!S_ISDIR(opened->facts.st_mode)) return send_file(exchange, asked, *opened);
  send_list(exchange, asked.filename().string(), asked, names_in(opened->file));
}

void SharedFiles::send_list(Exchange& exchange, std::string_view title, const Path& folder,
                            const std::vector<std::string>& names) const {
  std::string base;
  for (const Path& part : folder) base += "/" + percent_encoded(part.string());
  std::string rows;
  for (const std::string& name : names) {
    const auto opened = find(folder / name);
    if (!opened) continue;
    const bool plain = S_ISREG(opened->facts.st_mode);
    rows += fmt::format("<tr><td><a href=\"{}/{}\">{}{}</a><td>{}\n", base, percent_encoded(name),
                        escaped(name), plain ? "" : "/",
                        plain ? format_size(opened->facts.st_size) : "");
  }
  exchange.send_page(200, title,
                     rows.empty() ? paragraph("It is empty.") : "<table>\n" + rows + "</table>\n");
}

// Always as a download, so that no shared page runs under this address.
void SharedFiles::send_file(Exchange& exchange, const Path& asked, const Opened& opened) {
  const Version::Pace pace = [&exchange] { exchange.require_visitor(); };
  const auto version = versions_.of(asked, opened.file.get(), opened.facts, pace);
  const std::uint64_t size = version->size();
  const std::string& tag = version->tag();
  const auto held = exchange.request().header("if-range");
  const std::uint64_t first = held && held != tag ? 0 : resume_at(exchange.request());
  // Firefox names its version in If-Match.
  const std::string wanted = exchange.request().header("if-match").value_or("*");
  const bool named = wanted.find(tag) != std::string::npos;
  const bool fits = first == 0 || held || named ||
                    (first < size && downloads_.explains(exchange.session(), asked, tag, first));
  // Not the whole file instead: wget would join that to its part.
  if (!fits || (!named && wanted != "*")) {
    return exchange.send_page(412, "This download cannot be resumed",
                              paragraph("Your part may be of another version. Start again."));
  }
  if (first > 0 && first >= size) {
    return exchange.send_head(416, 0, fmt::format("Content-Range: bytes */{}\r\n", size));
  }
  std::string headers = fmt::format(
      "Content-Type: application/octet-stream\r\nAccept-Ranges: bytes\r\nETag: {}\r\n"
      "Content-Disposition: attachment; filename*=UTF-8''{}\r\n",
      tag, percent_encoded(asked.filename().string()));
  if (first > 0) headers += fmt::format("Content-Range: bytes {}-{}/{}\r\n", first, size - 1, size);
  exchange.send_head(first > 0 ? 206 : 200, size - first, headers);
  if (exchange.request().method() == "HEAD") return;

  const auto reach = downloads_.begin(exchange.session(), asked, tag);
  *reach = first;
  const std::string name = safe_name(asked.filename().string());
  const auto transfer = std::make_shared<Progress::Transfer>(progress_, size - first);
  exchange.when_over([transfer, reach, name, sent = format_size(size - first)](bool arrived) {
    if (arrived) *reach = 0;
    if (arrived) return log::info("sent {} ({})", name, sent);
    log::warning("a download of {} was cut before the visitor was known to have it all", name);
  });
  Bytes buffer;
  for (std::uint64_t at = first; at < size;) {
    const auto block = version->read(opened.file.get(), at, buffer, pace);
    if (!block) throw Error(name + " changed while it was being sent");
    if (block->empty()) throw Error("cannot read " + name);
    at += block->size();
    *reach = at;
    exchange.send(*block);
    transfer->advance(block->size());
  }
}

}  // namespace lh::drop
