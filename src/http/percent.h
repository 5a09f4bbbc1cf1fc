#pragma once

#include <string>

namespace lh {

// For one part of a link's path.
std::string percent_encoded(std::string_view text);
std::string percent_decoded(std::string_view text);

}  // namespace lh
