#pragma once

#include "cast.h"

// Each runs in the first turn of the member's process.
namespace lh::sim {

std::unique_ptr<Program> start_authority(const Cast& cast, Member& member);
std::unique_ptr<Program> start_relay(const Cast& cast, Member& member);
std::unique_ptr<Program> start_host(const Cast& cast, Member& member);
std::unique_ptr<Program> start_clients(const Cast& cast, Member& member);
std::unique_ptr<Program> start_flood(const Cast& cast, Member& member);

}  // namespace lh::sim
