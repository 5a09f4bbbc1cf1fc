#include "authority/old_vote.h"

#include "authority/decide.h"
#include "roster/format1.h"
#include "roster/format2.h"
#include "roster/format3.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Frozen: these are the layouts of release 0.3.0. Wishes are only stepped over.

struct Description {
  NodeId id;
  std::vector<Endpoint> addresses;
  ByteArray<59> fixed{};
  std::optional<format3::Incarnation> predecessor;
  LH_FIELDS(id, addresses, fixed, predecessor)
};

struct Report {
  Height height = 0;
  WallTime clock{};
  Digest commitment;
  std::optional<Digest> share;
  std::vector<std::variant<wire::Motion, Description, NodeId, ByteArray<40>, Period, ByteArray<12>>>
      wishes;
  LH_FIELDS(height, clock, commitment, share, wishes)
};

struct SignedReport {
  std::uint8_t authority = 0;
  Report report;
  Signature signature;
  LH_FIELDS(authority, report, signature)
};

// Of the reports in `value`, up to the first that is out of order or invalid.
std::vector<WallTime> clocks_in(const Chain& chain, ByteSpan value) {
  const Roster& roster = *chain.roster();
  const std::string_view label =
      chain.signed_head().header.version == format3::kVersion ? "report 3" : "report";
  std::vector<WallTime> clocks;
  std::size_t least = 0;
  for (const auto& [authority, report, signature] :
       wire::decode<std::vector<SignedReport>>(value).value_or(std::vector<SignedReport>())) {
    const Digest digest = hash("authority report", {chain.head().bytes, wire::encode(report)});
    if (authority < least || authority >= roster.authorities().size() ||
        !verify(roster.authorities()[authority].id, label, digest.bytes, signature)) {
      break;
    }
    least = authority + 1U;
    clocks.push_back(report.clock);
  }
  return clocks;
}

}  // namespace

std::optional<wire::Update> entry_of_old_vote(const Chain& chain, ByteSpan value) {
  const wire::Header& parent = chain.signed_head().header;
  if (parent.version > format3::kVersion) return std::nullopt;
  const std::vector<WallTime> clocks = clocks_in(chain, value);
  if (clocks.size() < quorum_of(chain.roster()->authorities().size())) return std::nullopt;

  // An entry in an earlier format travels only as a snapshot.
  auto update = wire::decode<wire::Update>(chain.update_from(0)).value_or(wire::Update{});
  update.ancestors.push_back(parent);
  wire::Header& header = update.head.header;
  header = chain.draft(time_of_entry(*chain.roster(), clocks), {}).header;
  header.version = parent.version;
  header.changes = hash("roster changes", {wire::encode(std::vector<wire::Change>())});
  constexpr std::array kAdvance{format1::advance, format2::advance, format3::advance};
  Bytes& snapshot = std::get<Bytes>(update.body);
  std::tie(snapshot, header.result) = kAdvance.at(parent.version - 1)(snapshot, header.time);
  return update;
}

}  // namespace lh
