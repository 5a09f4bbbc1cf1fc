#pragma once

#include "drop/exchange.h"

namespace lh::drop {

// The form's script makes up a ticket, posts to this path with the ticket after it, and meanwhile
// gets the same path to learn how much has arrived.
inline constexpr std::string_view kTicketPath = "/.upload/";

// The first page of `receive`. It needs no script.
void send_form(Exchange& exchange, std::string_view title, std::uint64_t most_bytes);

}  // namespace lh::drop
