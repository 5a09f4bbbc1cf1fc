#pragma once

#include "dirstore/seat_context.h"

// What a directory's disk remembers of an arc, and what it may therefore say to a seat that copies.
namespace lh {

// The seating must be by the present roster, and of an announced ring.
const Ring& ring_of(const SeatContext& context, const Seating& seating);

// Stores that generation, if it is a later one, and its members.
void note_generation(const SeatContext& context, const Seating& seating);
// The seat is sure at that generation.
void note_sure(const SeatContext& context, const Seating& seating);

// The last generation at which a seat was sure with this disk.
std::optional<Generation> sure_at(const SeatContext& context, const Seating& seating);

// Nothing while the disk may not count towards anyone's catching up at that generation: just after
// the start, and once it has heard of a later one.
std::optional<wire::DiskState> disk_state(const SeatContext& context, const Seating& seating);

}  // namespace lh
