#pragma once

#include "roster/roster.h"
#include "wire/chain.h"

namespace lh {

Digest digest_of(const wire::Header& header);
Signature sign_ballot(const NodeKey& key, const Digest& network, const wire::Ballot& ballot);
[[nodiscard]] bool verify_ballot(const NodeId& id, const Digest& network,
                                 const wire::Ballot& ballot, const Signature& signature);
// Whether a quorum of `authorities` signed `ballot`.
[[nodiscard]] bool verify_votes(const std::vector<AuthorityCard>& authorities,
                                const Digest& network, const wire::Ballot& ballot,
                                const std::vector<wire::Endorsement>& votes);
// Whether a quorum of them decided on `header`.
[[nodiscard]] bool certified(const std::vector<AuthorityCard>& authorities, const Digest& network,
                             const wire::Header& header, const wire::Certificate& certificate);

}  // namespace lh
