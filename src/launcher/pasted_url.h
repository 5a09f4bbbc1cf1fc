#pragma once

#include <cstdint>
#include <string>

namespace lh::launcher {

struct SiteUrl {
  // With its scheme.
  std::string text;
  // Its host, if that is a name and not an address.
  std::string name;
  std::string host;
  std::uint16_t port = 0;
};

// The URL that was meant by an address, name or URL as people paste one: wrapped over lines, quoted
// in a mail, or in brackets. Throws UsageError, so that no browser takes a mistake for a search.
SiteUrl read_pasted_url(std::string_view pasted);

}  // namespace lh::launcher
