#include "unit/authority/flaws.h"

#include "wire/codec.h"

namespace lh {

using wire::AgreementMessage;

// Liars, old disks and copies count against the third that may be faulty. One empty disk comes
// on top.
std::vector<Flaw> draw_flaws(Ordeal ordeal, Planted planted, std::size_t count, Random& random) {
  const std::size_t f = faults_of(count);
  const std::size_t quorum = quorum_of(count);
  const auto some = [&](std::size_t least, std::size_t most, Flaw flaw) {
    return std::vector(least + random.below(most - least + 1), flaw);
  };
  switch (ordeal) {
    case Ordeal::kLostDisks:
      return some(f + 1, count, Flaw::kEmptyDisk);
    case Ordeal::kCopies:
      return some(f, f, Flaw::kCopied);
    case Ordeal::kTooManyCopies:
      return some(f + 1, count, Flaw::kCopied);
    case Ordeal::kWrongClocks:
      return planted == Planted::kEveryClockAhead ? some(count, count, Flaw::kWrongClock)
                                                  : some(0, quorum - 1, Flaw::kWrongClock);
    case Ordeal::kTooManyWrongClocks:
      return some(quorum, count, Flaw::kWrongClock);
    case Ordeal::kNewcomer:
      return some(f, f, Flaw::kDead);
    case Ordeal::kRashOperators:
      return {};
    case Ordeal::kLiars:
      break;
  }
  std::vector<Flaw> flaws;
  const std::array choices{Flaw::kLies, Flaw::kLies, Flaw::kLies, Flaw::kOldDisk, Flaw::kEmptyDisk};
  while (flaws.size() < f) flaws.push_back(choices[random.below(choices.size())]);
  if (planted == Planted::kTooManyLiars) flaws.assign(f + 1, Flaw::kLies);
  if (random.below(2) == 0) flaws.push_back(Flaw::kEmptyDisk);
  return flaws;
}

// Liars take no notice of what is backed, and go on proposing new values.
AgreementMessage unheeded(AgreementMessage message) {
  if (auto* status = std::get_if<wire::Status>(&message)) status->progress.backed.reset();
  if (auto* vote = std::get_if<wire::Vote>(&message)) vote->ballot.entry.reset();
  return message;
}

AgreementMessage twist(AgreementMessage message, Random& random) {
  if (auto* status = std::get_if<wire::Status>(&message)) {
    status->progress = {
        status->progress.height + 1 - random.below(3),
        random.below(2) == 0 ? UINT32_MAX : static_cast<wire::Round>(random.below(6))};
  } else if (auto* proposal = std::get_if<wire::Proposal>(&message)) {
    auto reports = wire::decode<std::vector<wire::SignedReport>>(proposal->value)
                       .value_or(std::vector<wire::SignedReport>(1));
    const auto victim = reports.begin() + random.below(reports.size());
    if (random.below(3) == 0) victim->report.clock += 24h;
    if (random.below(2) == 0) reports.erase(victim);
    proposal->value = wire::encode(reports);
    if (random.below(2) == 0) proposal->prevotes = wire::Certificate{proposal->round - 1};
  }
  return message;
}

}  // namespace lh
