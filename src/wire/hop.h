#pragma once

#include "crypto/noise.h"
#include "wire/late.h"
#include "wire/one_of.h"

// What an origin and a relay say to each other.
namespace lh::wire {

inline constexpr std::string_view kHopPrologue = "lanternhouse hop 2";

// A guard that recorded a vanguard's handshake must never be able to open it. The guard's own is
// inside a hybrid link, and later ones are inside the vanguard's layer.
inline const noise::Suite& hop_suite(std::size_t position) {
  return position == 1 ? noise::kHybrid : noise::kClassical;
}

// Starts a hop with a handshake of its own. The first message back is the handshake's reply, or is
// empty if the relay has no time for it. The hop before passes it on, so it has no extensions.
struct Create {
  // The front of the handshake key in use, since a relay has two while it replaces one.
  std::uint32_t key_hint = 0;
  Bytes handshake;
  // As in the HopRequest, so that the relay can tell what is urgent before it spends anything.
  std::uint8_t position = 0;
  LH_FIELDS(key_hint, handshake, position)
};

inline std::uint32_t key_hint(const DhPublic& key) { return load<std::uint32_t>(key.bytes); }

using Cookie = Tagged<struct CookieRole, 20>;

// The roles that a hop can be asked to play.
struct Forward {};
struct Await {
  Cookie cookie;
  LH_FIELDS(cookie)
};
struct Join {
  Cookie cookie;
  // Passed to the waiting client as its next message.
  Bytes greeting;
  LH_FIELDS(cookie, greeting)
};
struct ToDirectory {
  Bytes request;
  LH_FIELDS(request)
};
struct ToIntroPoint {
  Bytes request;
  LH_FIELDS(request)
};
// A pinned hop: see fork.h.
struct KeepTrunk {};
// In a client's request for a trunk at its guard, which may then send it an empty message when it
// holds a lottery that no echo has told of.
struct WarnOfLottery {
  static constexpr ExtensionTag kTag = may_ignore(2);
};
using HopRole = OneOf<Kind<0, Forward>, Kind<1, Await>, Kind<2, Join>, Kind<3, ToDirectory>,
                      Kind<4, ToIntroPoint>, Kind<5, KeepTrunk>>;

// The payload of a hop's handshake.
struct HopRequest {
  std::uint8_t position = 0;
  HopRole role;
  Extensions<TellIfLate, WarnOfLottery> extensions =
      greased<Extensions<TellIfLate, WarnOfLottery>>();
  LH_FIELDS(position, role, extensions)
};
LH_MESSAGE(HopRequest);

// The handshake's reply to Await and Join.
struct RendezvousReply {
  bool accepted = false;
  Extensions<> extensions;
  LH_FIELDS(accepted, extensions)
};
LH_MESSAGE(RendezvousReply);

// On an errand that follows others in a message: it is no reserve, and so nor are they.
struct Leads {
  static constexpr ExtensionTag kTag = may_ignore(1);
};

// To a forwarding hop that is still the end of its circuit. An `errand` lasts for one handshake,
// and several may be under way; otherwise the new hop becomes part of the circuit.
struct Extend {
  bool errand = false;
  std::uint8_t tag = 0;
  NodeId relay;
  Create create;
  // For an errand: if its reply is long, the others end unanswered and its hop stays in the
  // circuit.
  bool stays = false;
  Extensions<Leads> extensions;
  LH_FIELDS(errand, tag, relay, create, stays, extensions)
};
LH_MESSAGE(Extend);

// The one answer to an Extend. The handshake's reply is missing if the relay was not reached, and
// empty if it had no time.
struct Extended {
  std::uint8_t tag = 0;
  std::optional<Bytes> reply;
  Extensions<> extensions;
  LH_FIELDS(tag, reply, extensions)
};
LH_MESSAGE(Extended);

// Any reply that holds a descriptor is longer.
inline constexpr std::size_t kShortReply = 314;
inline constexpr std::size_t kMostErrands = 64;
inline constexpr std::size_t kLongestGreeting = 1536;

}  // namespace lh::wire
