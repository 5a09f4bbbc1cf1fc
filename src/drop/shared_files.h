#pragma once

#include <map>

#include "base/files.h"
#include "drop/exchange.h"
#include "drop/progress.h"

namespace lh::drop {

// The site of `share`: lists of files, and downloads. Inside a folder it leaves out names that
// begin with a dot, links, and all that is not a plain file or a folder.
class SharedFiles {
 public:
  // Throws UsageError if one cannot be read, or two have one name.
  SharedFiles(const std::vector<Path>& paths, Progress& progress);

  void operator()(Exchange& exchange) const;
  // Whether a visitor could open it. It must exist.
  bool shows(const Path& path) const;

 private:
  using Entries = std::map<std::string, Path>;

  std::optional<Path> find(const Path& asked) const;
  void send_file(Exchange& exchange, const Path& path) const;

  Entries roots_;
  Progress& progress_;
};

}  // namespace lh::drop
