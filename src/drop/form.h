#pragma once

#include "drop/exchange.h"

namespace lh::drop {

// Each copy of the form posts to this path with a ticket of its own after it. Its script adds a
// slash and a further one for each try, and meanwhile asks at that path how much has arrived.
inline constexpr std::string_view kTicketPath = "/.upload/";

// The first page of `receive`. It needs no script.
void send_form(Exchange& exchange, std::string_view title, std::uint64_t most_bytes);

}  // namespace lh::drop
