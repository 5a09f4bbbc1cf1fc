#include "link/version_watch.h"

#include "base/log.h"

namespace lh {
namespace {

// One may be a relay that was full, or that stopped just then.
constexpr unsigned kTellingHangUps = 3;
constexpr unsigned kTellingMismatches = 3;

std::string describe(std::string_view who, wire::Versions theirs) {
  return describe_mismatch(who, theirs, "this node", wire::link_versions());
}

}  // namespace

void VersionWatch::dial_failed(const NodeId& peer, const LinkHandshake& handshake, Time now) {
  // Or one relay's word would turn the next outage, days later, into advice to upgrade.
  if (witness_ == peer && !handshake.mismatch()) forget();
  if (const auto& theirs = handshake.mismatch()) {
    witness_ = peer;
    trouble_ = describe("a relay or authority", *theirs);
    newer_in_a_row_ = theirs->lowest > wire::link_versions().highest ? newer_in_a_row_ + 1 : 0;
  } else if (handshake.hung_up() && ++hang_ups_ >= kTellingHangUps) {
    trouble_ =
        "relays or authorities hang up without a word: something on the way may cut the "
        "connection, or they may be full";
  } else {
    return;
  }
  warn(*trouble_, now);
}

void VersionWatch::accept_failed(const LinkHandshake& handshake, Time now) {
  if (const auto& theirs = handshake.mismatch()) warn(describe("a caller", *theirs), now);
}

void VersionWatch::forget() {
  witness_.reset();
  trouble_.reset();
  hang_ups_ = newer_in_a_row_ = 0;
}

bool VersionWatch::outdated() const { return newer_in_a_row_ >= kTellingMismatches; }

void VersionWatch::warn(const std::string& text, Time now) {
  if (warnings_.try_spend(now)) log::warning("{}", text);
}

}  // namespace lh
