#include "roster/ballots.h"

#include "roster/digests.h"
#include "roster/format1.h"
#include "roster/network_file.h"
#include "wire/codec.h"

namespace lh {
namespace {

Bytes signed_part(const Digest& network, const wire::Ballot& ballot) {
  Bytes bytes = copy_of(network.bytes);
  append(bytes, wire::encode(ballot));
  return bytes;
}

}  // namespace

Digest digest_of(const wire::Header& header) {
  return hash("roster header", {wire::encode(header)});
}

Signature sign_ballot(const NodeKey& key, const Digest& network, const wire::Ballot& ballot) {
  return key.sign("roster ballot", signed_part(network, ballot));
}

bool verify_ballot(const NodeId& id, const Digest& network, const wire::Ballot& ballot,
                   const Signature& signature) {
  return verify(id, "roster ballot", signed_part(network, ballot), signature);
}

bool verify_votes(const std::vector<AuthorityCard>& authorities, const Digest& network,
                  const wire::Ballot& ballot, const std::vector<wire::Endorsement>& votes) {
  if (votes.size() != quorum_of(authorities.size())) return false;
  std::size_t least = 0;
  for (const auto& [authority, signature] : votes) {
    if (authority < least || authority >= authorities.size()) return false;
    if (!verify_ballot(authorities[authority].id, network, ballot, signature)) return false;
    least = authority + 1U;
  }
  return true;
}

bool certified(const std::vector<AuthorityCard>& authorities, const Digest& network,
               const wire::Header& header, const wire::Certificate& certificate) {
  const wire::Ballot ballot{header.height, certificate.round, wire::Phase::kPrecommit,
                            digest_of(header)};
  return header.version >= format1::kVersion &&
         verify_votes(authorities, network, ballot, certificate.votes);
}

}  // namespace lh
