#pragma once

#include <string>

namespace lh {

// Gives a TCP socket BBR, if the kernel has it and the socket's route does not lock another. Cubic,
// the usual default, takes every lost packet for congestion, and a path has seven links that can
// lose one. Returns the name of what the socket then has, or nothing if it is not TCP.
std::string prefer_bbr(int descriptor);

// What `prefer_bbr` would return where no route has a say.
std::string best_congestion_control();

}  // namespace lh
