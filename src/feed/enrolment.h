#pragma once

#include "wire/feed.h"

namespace lh {

inline constexpr Duration kBeatEvery = 2s;
// A beat that is held up for longer says that its relay is late.
inline constexpr Duration kLateBeat = 100ms;
// An authority that has no news answers one beat in so many.
inline constexpr int kBeatsForVerdict = 3;
inline constexpr std::size_t kMostSureArcs = 1024;

SoftwareVersion software_version();
std::string format_version(const SoftwareVersion& version);

// The family of the relays that give this name, in any letter case. All zeros for an empty name.
Family family_named(std::string_view name);

// Sets the description's family, and signs it for one network.
wire::Enrol enrol(const NodeKey& key, const Digest& network, wire::Description description,
                  std::string_view family);
// Whether the relay signed it for this network, and knows the name of the family that it claims.
[[nodiscard]] bool verify(const wire::Enrol& enrolment, const Digest& network);
// Short, and safe to print on a terminal.
bool is_contact(std::string_view text);

}  // namespace lh
