#pragma once

#include <map>

#include "base/files.h"
#include "base/time.h"
#include "names/name_list.h"

namespace lh {

// Signs a list of those names, and puts it at `out`, where any user can read it. Its serial is the
// time in seconds, or else one above the last, which is noted at `note`. So neither a clock that
// goes back nor a lost note makes a list look older. Throws UsageError or Error.
NameList write_next_list(const IdentityKey& publisher,
                         const std::map<std::string, ServiceKey>& names, WallTime now,
                         const Path& note, const Path& out);

}  // namespace lh
