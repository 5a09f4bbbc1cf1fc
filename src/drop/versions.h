#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>
#include <string>

#include "crypto/secret.h"

namespace lh::drop {

// Whether an open file still holds what it held at `before`.
bool is_unchanged(int file, const struct stat& before);
// Waits until any further write would give the file another time of change.
void await_next_tick(const struct stat& file);

// Which versions of each shared file visitors have been sent. Any thread may use it.
class Versions {
 public:
  // An ETag. It is keyed, since a file's dates are no visitor's business.
  std::string tag_of(const struct stat& file) const;
  void note_sent(const std::string& path, const std::string& tag);
  // Whether any part of that file that a visitor has from here is of this version.
  bool only_sent(const std::string& path, const std::string& tag) const;

 private:
  const Secret key_ = Secret::generate();
  mutable std::mutex mutex_;
  // Empty once there have been two.
  std::map<std::string, std::string> sent_;
};

}  // namespace lh::drop
