#pragma once

#include "keys/config.h"

namespace lh {

// The clients of a private service that were allowed by name. On disk it is a TOML file with a
// line `NAME = "PUBLIC KEY"` for each. A CHECKSUM comes first, unless a person or release 0.1.0
// wrote the file.
using GuestList = std::map<std::string, DhPublic>;

struct GuestFile {
  GuestList guests;
  // It has no checksum, so a write must not replace it unread.
  bool is_edited = false;
};

// Nothing if the file is missing. Throws UsageError if it is damaged, or Error.
std::optional<GuestFile> load_guests(const Path& file);
// What that file holds.
Bytes stored_form(const GuestList& guests);

// Throws UsageError if the `clients` setting and the guests are too many together.
void check_client_count(const std::string& service, const std::vector<DhPublic>& setting,
                        const GuestList& guests);

}  // namespace lh
