// The promises that the world watches.
#include <fmt/core.h>

#include "wire/codec.h"
#include "world.h"

namespace lh {

void World::check(bool kept, const std::string& otherwise) {
  if (!kept && broken.empty()) broken = otherwise + circumstances();
}

Revision World::acknowledged(Period period) const {
  return acknowledged_.contains(period) ? acknowledged_.at(period).rbegin()->first : 0;
}

std::size_t World::false_seats(Time since) const {
  return std::ranges::count_if(answered_client_at_, [&](const auto& answered) {
    const auto& [relay, when] = answered;
    return when >= since && (liars.contains(relay) || copied.contains(relay));
  });
}

void World::note_acknowledgements() {
  for (Host& host : hosts_) {
    if (!host.publisher) continue;
    for (const Acknowledgement& each : host.publisher->acknowledgements()) {
      const auto [known, added] = acknowledged_[each.period].emplace(each.revision, each.digest);
      check(known->second == each.digest, "a revision was acknowledged twice");
      if (!added) continue;
      ++counts.acknowledgements;
      check(each.acknowledged_by.size() >= 2U * options.k - 1 &&
                each.acknowledged_by.size() + options.k >= roster().ring(each.period)->width(),
            "too few seats acknowledged");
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
  std::map<Node, RosterPtr> rosters;
  for (Node node = 0; node < nodes_.size(); ++node) {
    const Node relay = relay_of(node);
    if (directory(node) == nullptr || liars.contains(relay) || copied.contains(relay)) continue;
    rosters[node] = rosters_[known(node)];
    directory(node)->handle(get, [&, node](const Bytes& bytes) {
      const auto reply = wire::decode<wire::DirectoryReply>(bytes).value();
      const auto* shown = std::get_if<wire::Shown>(&reply);
      if (shown != nullptr && shown->standing.sure) answers[node] = *shown;
    });
  }
  const auto owed = acknowledged_[period];
  run(0s);

  const auto& [revision, digest] = *owed.rbegin();
  // A client may have any roster that was ever signed. Those that lack the revision must be short
  // of a quorum even if k-1 seats side with them, less any liars that its roster does not seat.
  std::map<Generation, std::size_t> lacking;
  for (const auto& [node, shown] : answers) {
    const Revision its = parse_descriptor(shown.descriptor).value_or(wire::Descriptor{}).revision;
    if (its > revision || (its == revision && descriptor_digest(shown.descriptor) == digest))
      continue;
    const Seating theirs = seating(*rosters.at(node), period);
    const auto elsewhere =
        std::ranges::count_if(liars, [&](Node liar) { return !theirs.has(id(liar)); });
    const std::size_t siding = theirs.unanimous ? 0 : options.k - 1 - elsewhere;
    check(++lacking[shown.standing.generation] + siding < theirs.quorum(),
          "too many sure seats lack what was acknowledged");
  }
}

}  // namespace lh
