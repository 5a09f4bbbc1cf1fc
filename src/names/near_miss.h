#pragma once

#include <string_view>

namespace lh {

// Whether a host that does not end in .lantern was meant to: it has half of an address or more, or
// an ending that is nearly right. Whoever typed it must not be sent to another browser, which would
// give it to DNS or a search engine. To say yes wrongly costs only some words.
bool is_near_miss(std::string_view host);

}  // namespace lh
