#pragma once

#include "base/json.h"
#include "cast.h"

namespace lh::sim {

// Of a run that has ended, as scenarios/README.md describes it.
Json report(const Cast& cast);

}  // namespace lh::sim
