#pragma once

#include "authority/authority.h"
#include "base/error.h"
#include "control/control.h"

namespace lh {

// "draft recovery" and "sign recovery".
void answer_recovery(ControlServer& control, Authority& authority,
                     const Authority::Options& options);

// A recovery entry holds a whole roster, which is too long for a request, so it goes to and from
// the daemon as this file.
Path exchange_file(const Path& state);
// Throws UsageError.
Recovery load_recovery(const Path& path);
// A signature holds even if its file cannot be written, so the answer must say that it was made.
Json signed_but_unwritten(Json answer, const Error& error);

}  // namespace lh
