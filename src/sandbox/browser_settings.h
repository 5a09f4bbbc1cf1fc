#pragma once

#include "base/endpoint.h"
#include "base/files.h"

namespace lh {

enum class BrowserKind : std::uint8_t { kFirefox, kChromium };
// By the program's name. Nothing for a browser that cannot be set up safely.
std::optional<BrowserKind> kind_of_browser(const Path& program);

struct BrowserSetup {
  Path program;
  // A folder that does not exist yet, as we reach it and as the browser does.
  Path profile;
  Path profile_inside;
  Endpoint proxy;
  // The site that it trusts as it would HTTPS.
  std::string url;
  // A whole page to show in its place, if any.
  std::string notice;
  // If not, the settings also keep it from asking the system or other programs to send for it.
  bool is_confined = false;
  // This system's own flags for that kind of browser.
  std::vector<std::string> flags;
};

// Writes the settings by which all that the browser sends goes to the proxy, and gives its command.
std::vector<std::string> prepare_browser(const BrowserSetup& setup);

}  // namespace lh
