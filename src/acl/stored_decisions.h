#pragma once

#include "acl/client_record.h"

// STATE/NAME.listed and keys/NAME.hosts, as this release and earlier ones wrote them.
namespace lh {

// Nothing is known if the file is missing. Throws UsageError if it is damaged, or Error.
ClientDecisions load_decisions(const Path& file);
// What that file holds, and the way back. Nothing if it is damaged.
Bytes stored_form(const ClientDecisions& decisions);
std::optional<ClientDecisions> parse_decisions(ByteSpan stored);

StoredHosts load_hosts(const Path& file);
Bytes stored_form(const StoredHosts& hosts);

}  // namespace lh
