#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "next.h"

namespace lh::next_release {

const std::string& role() {
  static const std::string command = [] {
    std::ifstream words("/proc/self/cmdline");
    std::string word;
    std::getline(std::getline(words, word, '\0'), word, '\0');
    return word;
  }();
  return command;
}

bool probes_with(std::string_view what) {
  const char* given = secure_getenv("LH_NEXT_PROBE");
  return given != nullptr && given == what;
}

void record(const std::string& line) {
  const char* path = secure_getenv("LH_NEXT_RECORD");
  if (path == nullptr) return;
  static const int file = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  // One write, so that the lines of different processes do not mix.
  const std::string whole = line + "\n";
  if (write(file, whole.data(), whole.size()) < 0) std::abort();
}

}  // namespace lh::next_release
