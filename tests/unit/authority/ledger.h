#pragma once

#include <fmt/core.h>

#include <map>
#include <set>

#include "roster/chain.h"
#include "wire/codec.h"

namespace lh {

// All that was signed and adopted in a simulation, held against the roster's promises.
class Ledger {
 public:
  struct Excuses {
    bool forks = false;
    bool future_times = false;
  };

  explicit Ledger(const NetworkFile& network)
      : authorities_(network.authorities.size()), newest_(network) {}

  // A fork is two entries that the liars could each get certified, whether or not they ever do.
  void precommitted(std::size_t authority, const wire::Ballot& ballot, std::size_t liars) {
    auto& voters = precommits_[wire::encode(ballot)];
    voters.insert(authority);
    if (voters.size() + liars < quorum_of(authorities_)) return;
    if (certifiable_.try_emplace(ballot.height, *ballot.entry).first->second == *ballot.entry)
      return;
    split = true;
    if (!excuses.forks)
      fail(fmt::format("two entries can be certified at height {}", ballot.height));
  }

  void prevoted(std::size_t authority, const wire::Ballot& ballot) {
    auto& voters = prevotes_[wire::encode(ballot)];
    voters.insert(authority);
    if (voters.size() < quorum_of(authorities_)) return;
    const auto backed = backed_.try_emplace({ballot.height, ballot.round}, *ballot.entry).first;
    split = split || backed->second != *ballot.entry;
  }

  // `before` is the head that the same process had until now.
  void adopted(const Chain& chain, const Digest& before, WallTime true_time) {
    const wire::Header& header = chain.signed_head().header;
    if (header.height == 0) return;
    headers_[chain.head()] = header;
    if (heads_.try_emplace(header.height, chain.head()).first->second != chain.head()) {
      forked = true;
      if (!excuses.forks) fail(fmt::format("two entries were adopted at height {}", header.height));
    }
    if (header.time > true_time + 60s && !excuses.future_times) {
      fail(fmt::format("entry {} has a time in the future", header.height));
    }
    if (left_branch(before, chain.head())) {
      fail(fmt::format("an authority changed branch unawares at height {}", header.height));
    }
    if (chain.forked() && !forked && !excuses.forks) fail("a fork was proved, and there is none");
    if (header.height > newest_.roster()->height()) newest_.adopt(chain.update_from(0));
  }

  void fail(std::string why) {
    if (failure.empty()) failure = std::move(why);
  }
  std::size_t heights() const { return heads_.size(); }
  Height highest() const { return heads_.empty() ? 0 : heads_.rbegin()->first; }
  // What relays would bring to the authorities.
  Bytes newest() const { return newest_.update_from(0); }

  Excuses excuses;
  std::string failure;
  bool forked = false;
  // Quorums have precommitted two entries at one height, or prevoted two in one round.
  bool split = false;

 private:
  // Within one epoch, and as far as the entries between were seen.
  bool left_branch(const Digest& before, Digest head) const {
    const auto from = headers_.find(before);
    if (from == headers_.end()) return false;
    const Height height = from->second.height;
    for (auto at = headers_.find(head); at != headers_.end(); at = headers_.find(head)) {
      if (epoch_of(at->second.height) != epoch_of(height)) return false;
      if (at->second.height <= height) return head != before;
      head = at->second.parent;
    }
    return false;
  }

  std::size_t authorities_;
  Chain newest_;
  std::map<Bytes, std::set<std::size_t>> precommits_;
  std::map<Bytes, std::set<std::size_t>> prevotes_;
  std::map<std::pair<Height, wire::Round>, Digest> backed_;
  std::map<Height, Digest> certifiable_;
  std::map<Height, Digest> heads_;
  std::map<Digest, wire::Header> headers_;
};

}  // namespace lh
