// The promises that the world watches.
#include <fmt/core.h>

#include <set>

#include "wire/codec.h"
#include "world.h"

namespace lh {
namespace {

wire::Precedence precedence_of(const wire::Shown& shown) {
  return {parse_descriptor(shown.descriptor).value_or(wire::Descriptor{}).revision, shown.term};
}

}  // namespace

void World::check(bool kept, const std::string& otherwise) {
  if (!kept && broken.empty()) broken = otherwise;
}

Revision World::acknowledged(Period period) const {
  return acknowledged_.contains(period) ? acknowledged_.at(period).rbegin()->first : 0;
}

void World::note_acknowledgements() {
  for (Host& host : hosts_) {
    if (!host.publisher) continue;
    for (const Acknowledgement& each : host.publisher->acknowledgements()) {
      const auto [known, added] = acknowledged_[each.period].emplace(each.revision, each.digest);
      check(known->second == each.digest, "a revision was acknowledged twice");
      if (!added) continue;
      ++counts.acknowledgements;
      check(each.acknowledged_by.size() >= options.k, "fewer than k seats acknowledged");
      check(each.revision > host.to_exceed[each.period], "an old revision was acknowledged");
    }
  }
}

void World::check_result(const LookupResult& result, Period asked, Acknowledged owed) {
  using Outcome = LookupResult::Outcome;
  check(result.outcome != Outcome::kBadDescriptor || tamper, "a fetch found only bad descriptors");
  if (result.outcome != Outcome::kFound && result.outcome != Outcome::kNotFound) return;
  ++counts.fetches;
  const Fetched& found = result.found;
  const bool current = result.outcome == Outcome::kFound && found.period >= asked;
  // Whether the flag has a cause is for `Schedule::demand_fetch`, which knows what is owed.
  check(current || result.later_unknown || !owed.contains(asked),
        "a fetch missed an acknowledged descriptor");
  const bool last_in_force = calendar().expiry(previous(asked)) > scheduler.wall();
  check(result.outcome == Outcome::kFound || !last_in_force || !owed.contains(previous(asked)),
        "a fetch missed the last period's descriptor");
  if (result.outcome != Outcome::kFound || !owed.contains(found.period)) return;
  const auto& [revision, digest] = *owed[found.period].rbegin();
  check(
      found.revision >= revision,
      fmt::format("a fetch gave revision {} after {} was acknowledged", found.revision, revision));
  check(found.revision != revision || found.digest == digest, "a fetch gave other bytes");
}

void World::check_every_quorum(Period period) {
  note_acknowledgements();
  if (acknowledged(period) == 0) return;
  const Bytes get =
      wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{{period}, blinded(period)});
  std::map<Node, wire::Shown> answers;
  for (Node node = 0; node < nodes_.size(); ++node) {
    if (directory(node) == nullptr) continue;
    directory(node)->handle(get, [&, node](const Bytes& bytes) {
      const auto reply = wire::decode<wire::DirectoryReply>(bytes).value();
      const auto* shown = std::get_if<wire::Shown>(&reply);
      if (shown != nullptr && shown->standing.sure) answers[node] = *shown;
    });
  }
  const auto owed = acknowledged_[period];
  std::set<Node> relied_on;
  for (const Node relay : seats(period, SeatMark::kComplete)) {
    if (sure(holder(relay), period)) relied_on.insert(holder(relay));
  }
  run(0s);

  const auto& [revision, digest] = *owed.rbegin();
  for (const auto& [node, worst] : answers) {
    if (precedence_of(worst).revision > revision || descriptor_digest(worst.descriptor) == digest) {
      continue;
    }
    // k-1 emptied seats could copy it, and make a quorum with it.
    check(!relied_on.contains(node), "a sure and complete seat lacks what was acknowledged");
    // A client may have any roster that was ever signed.
    std::set<Node> quorum;
    for (const auto& [other, shown] : answers) {
      const Generation generation = shown.standing.generation;
      if (generation != worst.standing.generation || precedence_of(shown) > precedence_of(worst)) {
        continue;
      }
      quorum.insert(relay_of(other));
    }
    check(quorum.size() < options.k, "k sure seats lack what was acknowledged");
  }
}

}  // namespace lh
