#include "authority/reports.h"

#include "authority/decide.h"
#include "authority/old_vote.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Twice what the most wishes need, so that a liar cannot make an honest proposal too long to send.
constexpr std::size_t kLongestReport = 128 << 10;
constexpr std::string_view kLabel = "report 4";

Digest signed_part(const Chain& chain, ByteSpan report) {
  return hash("authority report", {chain.head().bytes, report});
}

Digest share_for(const Chain& chain, const NodeKey& key, Height height) {
  return {derive(key.seed(), "seed share", {chain.network().bytes, wire::encode(height)}).bytes};
}

}  // namespace

wire::SignedReport write_report(const Chain& chain, const NodeKey& key, std::size_t self,
                                WallTime clock, std::vector<wire::Wish> wishes,
                                std::vector<wire::CapacityStep> capacities,
                                const wire::LateMarkChanges& marks,
                                const wire::Fixes2Report& fixes2) {
  const RosterState& state = chain.roster()->state();
  const Height height = state.height + 1;
  wire::Report report{.height = height,
                      .clock = clock,
                      .commitment = commitment_to(key.public_key(), share_for(chain, key, height)),
                      .wishes = std::move(wishes),
                      .capacities = std::move(capacities)};
  if (!marks.places.empty()) report.extensions.set(marks);
  report.extensions.set(fixes2);
  if (state.draw) report.share = share_for(chain, key, state.draw->height);
  const Signature signature = key.sign(kLabel, signed_part(chain, wire::encode(report)).bytes);
  return {static_cast<std::uint8_t>(self), std::move(report), signature};
}

bool Reports::valid(const wire::SignedReport& signed_report) const {
  const auto& [authority, report, signature] = signed_report;
  const Roster& roster = *chain_.roster();
  const Bytes encoded = wire::encode(report);
  const wire::SignedReport* known = from(authority);
  if (known != nullptr && known->signature == signature && wire::encode(known->report) == encoded) {
    return true;
  }
  return authority < roster.authorities().size() && report.height == roster.height() + 1 &&
         report.wishes.size() <= wire::kMostWishes && encoded.size() <= kLongestReport &&
         std::ranges::adjacent_find(report.wishes, std::greater_equal()) == report.wishes.end() &&
         verify(roster.authorities()[authority].id, kLabel, signed_part(chain_, encoded).bytes,
                signature);
}

bool Reports::add(const wire::SignedReport& report) {
  const wire::SignedReport* known = from(report.authority);
  if ((known != nullptr && known->signature == report.signature) || !valid(report)) return false;
  latest_[report.authority] = report;
  return true;
}

const wire::SignedReport* Reports::from(std::size_t authority) const {
  const auto found = latest_.find(authority);
  return found != latest_.end() ? &found->second : nullptr;
}

std::vector<wire::SignedReport> Reports::all() const {
  std::vector<wire::SignedReport> reports;
  reports.reserve(latest_.size());
  for (const auto& [authority, report] : latest_) reports.push_back(report);
  return reports;
}

bool Reports::have_quorum() const {
  return latest_.size() >= quorum_of(chain_.roster()->authorities().size());
}

bool Reports::call_for_change() const {
  return have_quorum() && !decide(*chain_.roster(), all()).changes.empty();
}

std::optional<Bytes> Reports::value() const {
  return have_quorum() ? std::optional(wire::encode(all())) : std::nullopt;
}

const wire::Entry* Reports::entry_of(ByteSpan value) {
  if (!judged_.empty() && std::ranges::equal(value, judged_)) return &entry_;
  const std::size_t authorities = chain_.roster()->authorities().size();
  if (value.size() > authorities * (kLongestReport + 128)) return nullptr;
  auto old = entry_of_old_vote(chain_, value);
  const auto entry = old ? wire::Entry{old->head.header} : draft(value);
  if (!entry) return nullptr;
  entry_ = *entry;
  old_update_ = std::move(old);
  judged_ = copy_of(value);
  return &entry_;
}

std::optional<wire::Entry> Reports::draft(ByteSpan value) const {
  const auto reports = wire::decode<std::vector<wire::SignedReport>>(value);
  if (!reports || reports->size() < quorum_of(chain_.roster()->authorities().size()) ||
      std::ranges::adjacent_find(*reports, std::greater_equal(), &wire::SignedReport::authority) !=
          reports->end() ||
      !std::ranges::all_of(*reports, std::bind_front(&Reports::valid, this))) {
    return std::nullopt;
  }
  const Decision decision = decide(*chain_.roster(), *reports);
  return chain_.draft(decision.time, decision.changes);
}

Bytes Reports::seal(const wire::Certificate& certificate) const {
  if (!old_update_) return chain_.seal(entry_, certificate);
  wire::Update update = *old_update_;
  update.head.certificate = certificate;
  return wire::encode(update);
}

}  // namespace lh
