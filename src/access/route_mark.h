#pragma once

#include "access/access_settings.h"
#include "base/files.h"

// A state folder's note of which kinds of setting its node dials by. These throw Error.
namespace lh {

// Throws UsageError if one that was noted is missing.
void require_route(const Path& state, const AccessSettings& access);
void note_route(const Path& state, const AccessSettings& access);

// Whether the last daemon in that folder had any such setting. One that is started for the user
// has none, and must not take its place.
bool was_indirect(const Path& state);

}  // namespace lh
