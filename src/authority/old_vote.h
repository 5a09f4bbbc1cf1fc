#pragma once

#include "roster/chain.h"

namespace lh {

// An upgrade from release 0.3.0 or earlier can cut a vote short, and leave authorities locked on
// its entry. If `value` is valid for the release that signed the chain's head, this is that entry's
// update, without a certificate, supposing that it changed only the time. If it changed more, the
// locks and prevotes do not match this.
std::optional<wire::Update> entry_of_old_vote(const Chain& chain, ByteSpan value);

}  // namespace lh
