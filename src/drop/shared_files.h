#pragma once

#include <map>

#include "base/files.h"
#include "drop/exchange.h"
#include "drop/progress.h"
#include "drop/versions.h"

namespace lh::drop {

// The site of `share`: lists of files, and downloads. Inside a folder it leaves out names that
// begin with a dot, links, and all that is not a plain file or a folder. A download is of one
// version of a file, or fails.
class SharedFiles {
 public:
  // Throws UsageError if one cannot be read, or two have one name.
  SharedFiles(const std::vector<Path>& paths, Progress& progress);

  void operator()(Exchange& exchange);
  // Whether a visitor could open it. It must exist.
  bool shows(const Path& path) const;

 private:
  struct Opened;

  std::optional<Opened> find(const Path& asked) const;
  void send_list(Exchange& exchange, std::string_view title, const Path& folder,
                 const std::vector<std::string>& names) const;
  void send_file(Exchange& exchange, const Path& asked, const Opened& opened,
                 const std::optional<std::string>& tag);

  // By the name that the user gave, which for a link is not its target's.
  std::map<std::string, Path> roots_;
  Progress& progress_;
  Versions versions_;
};

}  // namespace lh::drop
