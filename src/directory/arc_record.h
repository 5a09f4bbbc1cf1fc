#pragma once

#include "directory/seat_context.h"

// What a directory's disk remembers of an arc, and what it may therefore say to a seat that copies.
namespace lh {

// Stores that generation, if it is a later one, and its members.
void note_generation(const SeatContext& context, const Seating& seating);
// The seat is sure at that generation.
void note_sure(const SeatContext& context, const Seating& seating);

// The last generation at which a seat was sure with this disk. That tells it from an emptied one.
std::optional<Generation> sure_at(const SeatContext& context, const Seating& seating);

// Nothing while the disk may not count towards anyone's catching up at that generation: just after
// the start, until the generation is stored, and once a later one has been. So when a newcomer has
// copied a quorum, no quorum is left for those who still have the roster from before it.
std::optional<wire::DiskState> disk_state(const SeatContext& context, const Seating& seating);

}  // namespace lh
