#pragma once

#include <map>

#include "base/callback.h"
#include "base/scheduler.h"
#include "roster/chain.h"
#include "wire/agreement.h"

namespace lh {

// What an authority has done at the last height at which it voted. Height 0 means never.
struct VoteRecord {
  struct Lock {
    wire::Round round = 0;
    Digest entry;
    LH_FIELDS(round, entry)
  };

  Height height = 0;
  wire::Round round = 0;
  // In that round, by phase.
  std::array<std::optional<wire::Vote>, 2> votes;
  std::optional<Lock> lock;
  std::optional<wire::Backed> backed;
  LH_FIELDS(height, round, votes, lock, backed)
};

// Tendermint (Buchman, Kwon and Milosevic, "The latest gossip on BFT consensus") for one height.
// With at most a third of the authorities faulty, no two entries get a certificate.
//
// The paper assumes that every message reaches everyone in the end. Here a value that is proposed
// again carries its prevotes, Progress spreads the latest such value, and the owner repeats
// `messages`. It holds votes for five rounds at most.
class Agreement {
 public:
  using Stored = std::function<void(bool)>;
  // None of these may destroy the Agreement, or call it.
  class Host {
   public:
    virtual ~Host() = default;
    virtual void broadcast(const wire::AgreementMessage& message) = 0;
    // The round has changed, so `progress` is worth sending.
    virtual void entered_round() = 0;
    // A new value, if one can be made yet.
    virtual std::optional<Bytes> make_value() = 0;
    // The digest of the entry that a valid value gives. Every honest authority gets the same.
    virtual std::optional<Digest> judge(ByteSpan value) = 0;
    // Whether this authority's own clock allows the time of a valid value's entry. One that a
    // quorum has `backed` may be old by now.
    virtual bool timely(ByteSpan value, bool backed) = 0;
    // Gives true once it is on disk. Otherwise the vote is cast against, which is always safe.
    virtual void store(const VoteRecord& record, Stored done) = 0;
    // False if no proposal can come from that authority now.
    virtual bool in_touch(std::size_t authority) = 0;
    virtual void decided(ByteSpan value, const wire::Certificate& certificate) = 0;
  };

  struct Seat {
    Digest network;
    Height height = 0;
    std::vector<AuthorityCard> authorities;
    std::size_t self = 0;
  };

  // `record` is used if it is for this height.
  Agreement(Scheduler& scheduler, Host& host, const NodeKey& key, Seat seat,
            const std::optional<VoteRecord>& record);

  // There is reason to decide this height, or a value can now be made. Until the first call, or
  // until others begin, no timer runs and nothing is sent.
  void begin();
  bool begun() const { return begun_; }

  // `from` is an index into the authorities, and the height is this one.
  void receive(std::size_t from, const wire::Proposal& proposal);
  void receive(std::size_t from, const wire::Vote& vote);
  // False if what it says is backed is not.
  bool receive(std::size_t from, const wire::Progress& progress);

  wire::Progress progress() const;
  // This authority's proposal and votes in the present round.
  std::vector<wire::AgreementMessage> messages() const;
  // For an authority that may have forgotten a lock: locks the latest value known to be backed.
  void assume_lock();

 private:
  using Round = wire::Round;
  using Phase = wire::Phase;
  struct Offer {
    Bytes value;
    // Nothing if it is invalid.
    std::optional<Digest> entry;
    std::optional<Round> backed_in;
  };
  struct Log {
    std::optional<Offer> offer;
    std::array<std::map<std::size_t, wire::Vote>, 2> votes;
  };

  Round round() const { return own_.round; }
  std::size_t proposer(Round round) const;
  bool voted(Phase phase) const { return own_.votes[static_cast<std::size_t>(phase)].has_value(); }
  Log* log_for(Round other);
  void note_round(std::size_t from, Round round);
  bool learn(const wire::Backed& backed);
  std::optional<wire::Certificate> quorum_for(Round round, Phase phase,
                                              const std::optional<Digest>& entry) const;
  bool quorum_has_voted(Phase phase) const;

  void advance();
  void gather();
  std::optional<Round> round_to_join() const;
  void enter(Round number);
  void propose();
  bool vote_if_ready();
  void cast(Phase phase, const std::optional<Digest>& entry);
  void send(const wire::Vote& vote);
  void store(const VoteRecord& record, const Stored& then);
  void start_timers();

  Host& host_;
  const NodeKey& key_;
  const Seat seat_;
  VoteRecord own_;
  // The entry of `own_.backed`.
  Digest backed_entry_;
  std::optional<wire::Proposal> proposal_;
  std::map<Round, Log> logs_;
  // The latest round in which each authority has been seen.
  std::vector<std::optional<Round>> rounds_;
  bool begun_ = false;
  bool decided_ = false;
  // Meanwhile it listens, but casts no vote and enters no round.
  bool storing_ = false;
  // At its end, this authority votes against in the phase that it is in.
  Timer vote_timer_;
  // At its end, the next round begins.
  Timer round_timer_;
  Lifetime lifetime_;
};

}  // namespace lh
