#pragma once

#include "roster/chain.h"
#include "roster/parameters.h"

namespace lh {

inline Endpoint loopback(std::uint16_t port) {
  return {Endpoint::parse("127.0.0.1:1").value_or(Endpoint()).ip, port};
}

inline NodeKey draw_key(Random& random) {
  Secret seed;
  random.fill(seed.bytes);
  return NodeKey(seed);
}

// An up relay with every role, and no family.
inline RelayInfo draw_relay(Random& random) {
  return {.id = random.draw<NodeId>(),
          .addresses = {loopback(9)},
          .incarnation = random.draw<Incarnation>(),
          .colour = static_cast<Colour>(random.below(2)),
          .meeting_point = true,
          .guard = true,
          .directory = true};
}

// Authorities whose keys a test holds, so that it can sign whatever entries it likes.
struct TestNetwork {
  TestNetwork(Random& random, std::size_t authorities, const Parameters& parameters)
      : keys(draw_keys(random, authorities)), file{cards_of(keys), parameters}, chain(file) {}

  // In order of id.
  static std::vector<NodeKey> draw_keys(Random& random, std::size_t count) {
    std::vector<NodeKey> drawn;
    while (drawn.size() < count) drawn.push_back(draw_key(random));
    std::ranges::sort(drawn, {}, &NodeKey::public_key);
    return drawn;
  }
  static std::vector<AuthorityCard> cards_of(const std::vector<NodeKey>& keys) {
    std::vector<AuthorityCard> cards;
    cards.reserve(keys.size());
    for (const NodeKey& key : keys)
      cards.push_back({key.public_key(), {loopback(1 + cards.size())}});
    return cards;
  }

  wire::Certificate certify(const wire::Header& header) const {
    const wire::Ballot ballot{header.height, 0, wire::Phase::kPrecommit, digest_of(header)};
    wire::Certificate certificate;
    for (std::size_t i = 0; i < quorum_of(keys.size()); ++i) {
      certificate.votes.push_back(
          {static_cast<std::uint8_t>(i), sign_ballot(keys[i], chain.network(), ballot)});
    }
    return certificate;
  }
  // Adds an entry to `chain`, and returns it as an update.
  Bytes extend(WallTime time, const std::vector<wire::Change>& changes = {}) {
    const wire::Entry entry = chain.draft(time, changes);
    Bytes update = chain.seal(entry, certify(entry.header));
    chain.adopt(update);
    return update;
  }
  // A first entry on which origins need not wait.
  Bytes found(WallTime time, std::vector<wire::Change> changes) {
    changes.emplace_back(wire::SetParameter{kStartOfFixes, kAtFounding});
    return extend(time, changes);
  }
  // The same for a recovery entry.
  Bytes recover(Epoch epoch, WallTime time) {
    const wire::Header header = chain.draft_recovery(epoch, time);
    Bytes update = chain.seal_recovery(header, certify(header));
    chain.adopt(update);
    return update;
  }

  std::vector<NodeKey> keys;
  NetworkFile file;
  Chain chain;
};

}  // namespace lh
