#pragma once

#include "base/time.h"

// What work takes on a core of speed 1. Time must be charged and not measured, or a seed would not
// repeat. tools/simulate/README.md says where these come from.
namespace lh::sim::cost {

// A thread that slept comes back to cold caches.
inline constexpr Duration kWake = 12us;
inline constexpr Duration kTurn = 1us;
// A timer, a deferred task, or a socket's callback.
inline constexpr Duration kTask = 1us;
inline constexpr Duration kRead = 5us;
inline constexpr Duration kWrite = 5us;
// For each kilobyte read or written: copying it, its ciphers, and handling its cell.
inline constexpr Duration kKilobyte = 1us;
// The kernel's, for each packet sent or received.
inline constexpr Duration kPacket = 3us;
inline constexpr Duration kOpenSocket = 20us;

inline constexpr Duration kKeyPair = 35us;
inline constexpr Duration kAgreement = 45us;
inline constexpr Duration kSigning = 24us;
inline constexpr Duration kVerifying = 59us;
inline constexpr Duration kPointCheck = 35us;
inline constexpr Duration kBlinding = 75us;
// Making a pair, encapsulating or decapsulating.
inline constexpr Duration kKem = 68us;
inline constexpr Duration kArgon2 = 100us;

// Waiting, not work.
inline constexpr Duration kDiskSync = 2ms;
inline constexpr Duration kLoopback = 5us;

}  // namespace lh::sim::cost
