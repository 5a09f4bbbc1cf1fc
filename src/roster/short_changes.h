#pragma once

#include "roster/edit.h"

// Every client downloads every change, so one that is about a listed relay names it by its place in
// the roster, and repeats nothing that the roster has.
namespace lh {

// Adds to an entry what has the effect of `change` on `roster`, in the fewest bytes.
void append_shortened(std::vector<wire::Change>& entry, const RosterEdit& roster,
                      const wire::Change& change);
// What a short change stands for. Nothing for any other, or for one that does not fit the roster.
std::vector<wire::Change> lengthened(const RosterEdit& roster, const wire::Change& change);

}  // namespace lh
