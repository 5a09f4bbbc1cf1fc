#pragma once

#include <string>

#include "wire/extensions.h"
#include "wire/versions.h"

// A release that does not exist, for testing upgrades. See docs/protocol/changes.md.
namespace lh::next_release {

// The kind of change that ends an entry with the number of changes before it.
inline constexpr std::uint8_t kCountChange = 200;
// In a header: the shipped release could not apply this entry.
inline constexpr wire::ExtensionTag kUnreadable = wire::must_understand(1003);

// Whether the times that the authorities voted for "start.next" and "require.next" have come.
// For any thread.
bool feature_started();
bool feature_required();

// The first argument of this process, such as "relay".
const std::string& role();

// With $LH_NEXT_PROBE a node does not wait to send "false" checksums, fields that have "moved", or,
// from the start, "unreadable" headers.
bool probes_with(std::string_view what);

// The versions of the peer whose link handshake is now finishing.
void meet_peer(wire::Versions versions);

// Appends a line to the file that $LH_NEXT_RECORD names, if any.
void record(const std::string& line);

}  // namespace lh::next_release
