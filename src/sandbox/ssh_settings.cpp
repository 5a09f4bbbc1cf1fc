#include "sandbox/ssh_settings.h"

#include <glob.h>
#include <pwd.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <set>
#include <sstream>
#include <vector>

#include "crypto/text.h"

namespace lh {
namespace {

namespace fs = std::filesystem;

constexpr off_t kLongestFile = 1 << 20;

std::vector<fs::path> matches_of(const fs::path& pattern) {
  glob_t found{};
  glob(pattern.c_str(), GLOB_TILDE, nullptr, &found);
  std::vector<fs::path> paths(found.gl_pathc);
  std::copy_n(found.gl_pathv, paths.size(), paths.begin());
  globfree(&found);
  return paths;
}

void add_includes(const std::string& text, std::vector<std::string>& patterns) {
  std::istringstream file(text);
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, '=', ' ');
    std::istringstream words(line);
    std::string word;
    if (!(words >> word) || lower_case(word) != "include") continue;
    while (words >> std::quoted(word) && !word.starts_with('#')) patterns.push_back(word);
  }
}

// Relative patterns are in `folder`, whichever file has them.
void follow(const fs::path& folder, std::vector<std::string> patterns,
            const std::function<FileDescriptor(const Path&)>& open,
            std::map<Path, std::string>& files) {
  std::set<fs::path> seen;
  for (std::size_t next = 0; next < patterns.size(); ++next) {
    const fs::path pattern = patterns[next];
    for (const fs::path& match :
         matches_of(patterns[next].starts_with('~') ? pattern : folder / pattern)) {
      std::error_code error;
      const fs::path path = canonical(match, error);
      if (error || !seen.insert(path).second) continue;
      const FileDescriptor found = open(path);
      struct stat info {};
      if (fstat(found.get(), &info) != 0 || !S_ISREG(info.st_mode) || info.st_size > kLongestFile)
        continue;
      std::ifstream file("/proc/self/fd/" + std::to_string(found.get()));
      const std::string text{std::istreambuf_iterator<char>(file), {}};
      if (file && info.st_uid == 0) files[path] = text;
      add_includes(text, patterns);
    }
  }
}

}  // namespace

std::map<Path, std::string> included_ssh_settings(
    const std::function<FileDescriptor(const Path&)>& open) {
  std::map<Path, std::string> files;
  follow("/etc/ssh", {"ssh_config", "ssh_config.d/*"}, open, files);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread looks up users.
  if (const passwd* user = getpwuid(geteuid())) {
    follow("~/.ssh", {Path(user->pw_dir) / ".ssh/config"}, open, files);
  }
  return files;
}

}  // namespace lh
