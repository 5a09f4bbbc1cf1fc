#pragma once

#include "unit/authority/node.h"
#include "unit/authority/simulation.h"

namespace lh {

// Those of the flawed authorities, of `count` in all.
std::vector<Flaw> draw_flaws(Ordeal ordeal, Planted planted, std::size_t count, Random& random);

// What a liar makes of a message that it gets, and of one that it sends.
wire::AgreementMessage unheeded(wire::AgreementMessage message);
wire::AgreementMessage twist(wire::AgreementMessage message, Random& random);

}  // namespace lh
