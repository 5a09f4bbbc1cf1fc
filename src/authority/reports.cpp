#include "authority/reports.h"

#include <utility>

#include "authority/decide.h"
#include "roster/format1.h"
#include "roster/format2.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Twice what the most wishes need, so that a liar cannot make an honest proposal too long to send.
constexpr std::size_t kLongestReport = 128 << 10;
constexpr std::string_view kLabel = "report 3";
// That of releases 0.1.0 and 0.2.0.
constexpr std::string_view kOldLabel = "report";

Digest signed_part(const Chain& chain, ByteSpan report) {
  return hash("authority report", {chain.head().bytes, report});
}

Digest share_for(const Chain& chain, const NodeKey& key, Height height) {
  return {derive(key.seed(), "seed share", {chain.network().bytes, wire::encode(height)}).bytes};
}

}  // namespace

wire::SignedReport write_report(const Chain& chain, const NodeKey& key, std::size_t self,
                                WallTime clock, std::vector<wire::Wish> wishes) {
  const RosterState& state = chain.roster()->state();
  const Height height = state.height + 1;
  wire::Report report{.height = height,
                      .clock = clock,
                      .commitment = commitment_to(key.public_key(), share_for(chain, key, height)),
                      .wishes = std::move(wishes)};
  if (state.draw) report.share = share_for(chain, key, state.draw->height);
  const Signature signature = key.sign(kLabel, signed_part(chain, wire::encode(report)).bytes);
  return {static_cast<std::uint8_t>(self), std::move(report), signature};
}

bool Reports::valid(const wire::SignedReport& signed_report, std::string_view label) const {
  const auto& [authority, report, signature] = signed_report;
  const Roster& roster = *chain_.roster();
  const Bytes encoded = wire::encode(report);
  const wire::SignedReport* known = from(authority);
  if (label == kLabel && known != nullptr && known->signature == signature &&
      wire::encode(known->report) == encoded) {
    return true;
  }
  return authority < roster.authorities().size() && report.height == roster.height() + 1 &&
         report.wishes.size() <= wire::kMostWishes && encoded.size() <= kLongestReport &&
         std::ranges::adjacent_find(report.wishes, std::greater_equal()) == report.wishes.end() &&
         verify(roster.authorities()[authority].id, label, signed_part(chain_, encoded).bytes,
                signature);
}

bool Reports::add(const wire::SignedReport& report) {
  const wire::SignedReport* known = from(report.authority);
  if ((known != nullptr && known->signature == report.signature) || !valid(report, kLabel))
    return false;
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
  const auto reports = wire::decode<std::vector<wire::SignedReport>>(value);
  if (!reports || reports->size() < quorum_of(authorities) ||
      std::ranges::adjacent_find(*reports, std::greater_equal(), &wire::SignedReport::authority) !=
          reports->end()) {
    return nullptr;
  }
  const auto signed_as = [&](std::string_view label) {
    return std::ranges::all_of(*reports, [&](const auto& report) { return valid(report, label); });
  };
  const bool old = chain_.signed_head().header.version != kRosterVersion && signed_as(kOldLabel);
  if (!old && !signed_as(kLabel)) return nullptr;
  const Decision decision = decide(*chain_.roster(), *reports);
  old_update_.reset();
  if (old) {
    draft_in_old_format(decision.time);
  } else {
    entry_ = chain_.draft(decision.time, decision.changes);
  }
  judged_ = copy_of(value);
  return &entry_;
}

// An upgrade has cut a vote short, and authorities may be locked on its entry. This is that entry
// if it changed only the time. If it changed more, their locks and its prevotes do not match this.
void Reports::draft_in_old_format(WallTime time) {
  old_update_ = wire::decode<wire::Update>(chain_.update_from(0)).value_or(wire::Update{});
  const std::uint8_t version = old_update_->head.header.version;
  const auto advance = version == format1::kVersion ? format1::advance : format2::advance;
  entry_ = chain_.draft(time, {});
  entry_.header.version = version;
  Bytes& snapshot = std::get<Bytes>(old_update_->body);
  std::tie(snapshot, entry_.header.result) = advance(snapshot, time);
}

Bytes Reports::seal(const wire::Certificate& certificate) const {
  if (!old_update_) return chain_.seal(entry_, certificate);
  wire::Update update = *old_update_;
  update.ancestors.push_back(std::exchange(update.head.header, entry_.header));
  update.head.certificate = certificate;
  return wire::encode(update);
}

}  // namespace lh
