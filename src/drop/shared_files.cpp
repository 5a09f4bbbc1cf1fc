#include "drop/shared_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "drop/download.h"
#include "drop/downloaders.h"
#include "drop/tagged_name.h"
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

// The last slash is how programs tell a folder from a file.
std::string link_to_folder(const Path& folder) {
  std::string link = "/";
  for (const Path& part : folder) link += percent_encoded(part.string()) + "/";
  return link;
}

std::string way_back(const Path& folder) {
  return fmt::format("<p><a href=\"{}\">Shared files</a></p>\n", link_to_folder(folder));
}

}  // namespace

struct SharedFiles::Opened {
  bool is_file() const { return S_ISREG(facts.st_mode); }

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
  const bool as_folder = text.ends_with('/');
  if (const auto opened = reads ? find(asked) : std::nullopt) {
    if (!opened->is_file()) {
      if (!as_folder)
        return exchange.send_head(301, 0, "Location: " + link_to_folder(asked) + "\r\n");
      return send_list(exchange, asked.filename().string(), asked, names_in(opened->file));
    }
    if (!as_folder) return send_file(exchange, asked, *opened, std::nullopt);
  } else if (const auto tagged = TaggedName::parse(asked.filename());
             tagged && reads && !as_folder) {
    const Path plain = asked.parent_path() / tagged->name;
    if (const auto file = find(plain); file && file->is_file()) {
      return send_file(exchange, plain, *file, tagged->tag);
    }
  }
  exchange.send_page(404, "There is no such file", way_back({}));
}

void SharedFiles::send_list(Exchange& exchange, std::string_view title, const Path& folder,
                            const std::vector<std::string>& names) const {
  const bool for_mirror = Downloader::of(exchange.request()).mirrors;
  const std::string base = link_to_folder(folder);
  std::string rows;
  for (const std::string& name : names) {
    const auto opened = find(folder / name);
    if (!opened) continue;
    const std::string link = base + percent_encoded(name);
    if (!opened->is_file()) {
      rows += fmt::format("<tr><td><a href=\"{}/\">{}/</a><td><td>\n", link, escaped(name));
    } else if (for_mirror) {
      // No size: lftp would take a rounded one for exact.
      rows += fmt::format("<tr><td><a href=\"{}\">{}</a><td><td>\n", link, escaped(name));
    } else {
      const std::string size = format_size(opened->facts.st_size);
      const TaggedName tagged{name, versions_.likely_tag(folder / name, opened->facts)};
      rows += fmt::format(
          "<tr><td><a href=\"{0}\" download=\"{1}\">{1}</a><td>{2}<td><a href=\"{3}\">latest</a>\n",
          base + percent_encoded(tagged.text()), escaped(name), size, link);
    }
  }
  exchange.send_page(200, title,
                     rows.empty() ? paragraph("It is empty.") : "<table>\n" + rows + "</table>\n");
}

void SharedFiles::send_file(Exchange& exchange, const Path& asked, const Opened& opened,
                            const std::optional<std::string>& tag) {
  const Version::Pace pace = [&exchange] { exchange.require_visitor(); };
  // These keep their copy while the date or checksum stands, so that must follow every change.
  const Downloader downloader = Downloader::of(exchange.request());
  const bool may_keep_copy = (downloader.needs_date || downloader.needs_checksum) && !tag &&
                             !exchange.request().header("range");
  const bool compares = may_keep_copy && !stamp_next_write(opened.file.get());
  const auto version = versions_.of(asked, opened.file.get(), opened.facts, pace,
                                    compares ? Version::Look::kNow : Version::Look::kIfStamped);
  if (tag && tag != version->tag()) {
    return exchange.send_page(410, "This file has changed", way_back(asked.parent_path()));
  }
  Download{asked.filename(), opened.file.get(), *version, tag.has_value()}.answer(exchange,
                                                                                  progress_);
}

}  // namespace lh::drop
