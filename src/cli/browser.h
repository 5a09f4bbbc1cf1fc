#pragma once

#include "cli/child.h"
#include "cli/setting.h"

namespace lh {

// The Chromium or Firefox that `chosen` names, or else the first in $PATH. Throws UsageError.
Path find_browser(const Setting* chosen);

// A browser's home folder, in memory, which is removed with this object.
class Profile {
 public:
  // Throws Error.
  Profile();
  Profile(const Profile&) = delete;
  Profile& operator=(const Profile&) = delete;
  ~Profile();

  // Writes the settings, and says how to run the browser so that all it sends goes to `proxy`.
  Child::Options launch(const Path& browser, const Endpoint& proxy, const std::string& url) const;

 private:
  Path folder_;
};

}  // namespace lh
