#include "link/version_watch.h"

#include "base/log.h"
#include "link/link_handshake.h"
#include "wire/link.h"

namespace lh {
namespace {

// One may be a relay that was full, or that stopped just then.
constexpr unsigned kTellingHangUps = 3;

std::string describe(std::string_view who, std::uint8_t version) {
  return fmt::format("{} speaks version {} of the protocol and this node speaks {}: upgrade {}",
                     who, version, wire::kLinkVersion,
                     version < wire::kLinkVersion ? "it" : "this node");
}

}  // namespace

void VersionWatch::dial_failed(std::optional<std::uint8_t> version, Time now) {
  if (!version || version == wire::kLinkVersion) return;
  if (version != LinkHandshake::kHungUp) {
    trouble_ = describe("a relay or authority", *version);
  } else if (++hang_ups_ >= kTellingHangUps) {
    trouble_ =
        "relays or authorities hang up without a word: something on the way may cut the "
        "connection, or they may be full, or still run release 0.1.0";
  }
  if (trouble_) warn(*trouble_, now);
}

void VersionWatch::accept_failed(std::optional<std::uint8_t> version, Time now) {
  if (version && version != wire::kLinkVersion) warn(describe("a caller", *version), now);
}

void VersionWatch::dial_worked() {
  trouble_.reset();
  hang_ups_ = 0;
}

void VersionWatch::warn(const std::string& text, Time now) {
  if (warnings_.try_spend(now)) log::warning("{}", text);
}

}  // namespace lh
