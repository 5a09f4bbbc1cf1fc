#pragma once

#include "base/endpoint.h"
#include "base/files.h"
#include "base/time.h"
#include "runtime/names.h"

namespace lh {

// A value from the command line or a configuration file, or a table of them. A list is several
// members with one name. Whatever fails throws UsageError, which says where the value came from.
struct Setting {
  std::string name;
  // Nothing for a table. Numbers and booleans are held as they are spelt.
  std::optional<std::string> value;
  // "--listen", or "relay.toml:3: listen".
  std::string origin;
  // What a relative path starts from: the folder of the file that gave it.
  Path folder;
  std::vector<Setting> members;

  [[noreturn]] void fail(std::string_view why) const;
  // Throws Error, for what may only be late, as at boot. A service manager then starts it again.
  [[noreturn]] void fail_for_now(std::string_view why) const;

  // Null if it is absent. Fails if it was given more than once.
  const Setting* find(std::string_view member) const;
  // Fails if it is absent.
  const Setting& operator[](std::string_view member) const;
  std::vector<Setting> all(std::string_view member) const;
  // False if it is absent.
  bool flag(std::string_view member) const;
  // Fails unless this is a table with none but these members.
  void allow_only(const std::vector<std::string_view>& known) const;

  const std::string& text() const;
  // In lower case, without spaces around it.
  std::string word() const;
  std::uint64_t number(std::uint64_t least, std::uint64_t most) const;
  // "90s", "10m", "4h" or "7d".
  std::chrono::seconds duration() const;
  // In bytes: "4096", "10MB" or "1.5 GiB".
  std::uint64_t size() const;
  // In bytes a second: "10MB", "10MB/s" or "80Mbit".
  std::uint64_t rate() const;
  // Absolute, with a leading "~/" expanded.
  Path path() const;
  // HOST:PORT. A host name is resolved now, so this blocks. Never give it a visitor's text.
  Endpoint endpoint() const;
  // The same, unresolved. Nothing if it is an IP address.
  std::optional<HostName> host_name() const;

  // A user of this machine, by name or number.
  std::uint32_t user() const;
  // The two sides of its first '='. `form` is what the failure says to write.
  std::pair<Setting, Setting> pair(std::string_view form) const;

  // Other text that came from the same place, such as one side of "80=127.0.0.1:8080".
  Setting part(std::string_view text) const;
};

// The root table of a TOML file.
Setting read_config(const Path& file);

}  // namespace lh
