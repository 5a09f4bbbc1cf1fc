#include "sandbox/ssh_settings.h"

#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <sstream>
#include <vector>

#include "crypto/text.h"

namespace lh {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> matches_of(const fs::path& pattern) {
  glob_t found{};
  glob(pattern.c_str(), 0, nullptr, &found);
  std::vector<fs::path> paths(found.gl_pathc);
  std::copy_n(found.gl_pathv, paths.size(), paths.begin());
  globfree(&found);
  return paths;
}

// Or a program could leave a link there, and be shown the machine's /proc at its next start.
bool is_roots_alone(const fs::path& path) {
  fs::path at;
  return std::ranges::all_of(path, [&](const fs::path& part) {
    struct stat info {};
    at /= part;
    return stat(at.c_str(), &info) == 0 && info.st_uid == 0 &&
           (info.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  });
}

void add_includes(const fs::path& path, std::vector<std::string>& patterns) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, '=', ' ');
    std::istringstream words(line);
    std::string word;
    if (!(words >> word) || lower_case(word) != "include") continue;
    while (words >> std::quoted(word) && !word.starts_with('#')) patterns.push_back(word);
  }
}

}  // namespace

std::map<fs::path, std::string> included_ssh_settings() {
  const fs::path folder = "/etc/ssh";
  std::vector<std::string> patterns{"ssh_config.d/*"};
  add_includes(folder / "ssh_config", patterns);
  std::map<fs::path, std::string> files;
  for (std::size_t next = 0; next < patterns.size(); ++next) {
    for (const fs::path& match : matches_of(folder / patterns[next])) {
      std::error_code error;
      if (!is_roots_alone(match) || !is_regular_file(match, error)) continue;
      const fs::path path = canonical(match.parent_path(), error) / match.filename();
      std::ifstream file(match);
      if (error || !file || files.contains(path)) continue;
      files[path].assign(std::istreambuf_iterator(file), {});
      add_includes(path, patterns);
    }
  }
  return files;
}

}  // namespace lh
