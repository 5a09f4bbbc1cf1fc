// One more version of links and of doors. With $LH_NEXT_ONLY set, it speaks no other.
#include <cstdlib>

#include "link/frame_stream.h"
#include "next.h"

namespace lh::next_release {
namespace {

wire::Versions peer_versions;

wire::Versions with_one_more(wire::Versions shipped) {
  const auto added = static_cast<wire::Version>(shipped.highest + 1);
  return {secure_getenv("LH_NEXT_ONLY") != nullptr ? added : shipped.lowest, added};
}

}  // namespace

wire::Versions shipped_link_versions() asm("__real_" LH_LINK_VERSIONS);
wire::Versions link_versions() asm("__wrap_" LH_LINK_VERSIONS);
wire::Versions link_versions() { return with_one_more(shipped_link_versions()); }

wire::Versions shipped_door_versions() asm("__real_" LH_DOOR_VERSIONS);
wire::Versions door_versions() asm("__wrap_" LH_DOOR_VERSIONS);
wire::Versions door_versions() { return with_one_more(shipped_door_versions()); }

void meet_peer(wire::Versions versions) { peer_versions = versions; }

void real_start(FrameStream*, std::unique_ptr<Socket>, CipherPair,
                bool) asm("__real_" LH_FRAME_STREAM);
void start(FrameStream* self, std::unique_ptr<Socket> socket, CipherPair ciphers,
           bool short_frames) asm("__wrap_" LH_FRAME_STREAM);

// The new version counts its frames from 1. So ends that disagree on it can exchange none.
void start(FrameStream* self, std::unique_ptr<Socket> socket, CipherPair ciphers,
           bool short_frames) {
  const bool is_new = common_version(peer_versions, link_versions()) == link_versions().highest;
  if (is_new) {
    ByteArray<kTagSize> unused{};
    ciphers.send.seal({}, unused);
    ciphers.receive.seal({}, unused);
  }
  record(is_new ? "link new" : "link old");
  real_start(self, std::move(socket), std::move(ciphers), short_frames);
}

}  // namespace lh::next_release
