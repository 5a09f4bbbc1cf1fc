#pragma once

#include <map>

#include "dirstore/seat.h"

namespace lh {

// One relay's part in the directory, with no sockets, disk or clock of its own. It stores and
// serves descriptors for its arcs, and says with each answer whether it is sure of that arc.
class Directory {
 public:
  struct Options {
    NodeId id;
    Incarnation incarnation;
    std::uint64_t storage_limit = 0;
    SealLabel::Medium label;
    // Which of its seats it takes up. A simulation saves most of its time by keeping to one arc.
    std::function<bool(const wire::ArcName&)> sits_on = [](const auto&) { return true; };
  };

  // `peers` carries CatchUpRequests straight to other seats.
  Directory(Scheduler& scheduler, Random& random, RosterRings& rings, Store& store, Courier& peers,
            const Options& options);

  // From a service or a client. `reply` runs once, unless this is destroyed first.
  void handle(ByteSpan request, std::function<void(Bytes)> reply);
  // From a relay that has proved who it is. `reply` gets nothing if there is no answer to give.
  void handle_peer(const NodeId& peer, ByteSpan request, Courier::Answered reply);

  std::vector<wire::ArcName> sure_arcs() const;
  // The authorities replace it if this lasts.
  std::optional<std::string> why_it_cannot_store() const;
  SeatHealth health() const;
  // Whether it can seal a generation though it cannot store.
  bool seals_by_label() const { return label_.works(); }
  // Its own, or the last that its disk has while that refuses the new one. A disk that lacks the
  // one which a ring names looks as if it had been emptied. Nothing for a moment after a restart.
  std::optional<Incarnation> incarnation_to_list() const;
  std::size_t arc_count() const;
  // Whether it is still catching up after its start, or has long been unsure of a new seat.
  bool lagging() const;
  // Whether it has reached its storage limit.
  bool full() const;

  const DescriptorStore& descriptors() const { return descriptors_; }

 private:
  using Reply = std::function<void(const wire::DirectoryReply&)>;

  void review();
  void review_label();
  void raise_label(const Seating& seating);

  wire::SeatStanding standing(const Seating& seating) const;
  // Nothing unless this relay is a seat or a spare holder for that key.
  std::optional<Seating> place(const wire::RingName& ring, const BlindedKey& key) const;

  wire::DirectoryReply show(const wire::RingName& ring, const BlindedKey& key);
  wire::DirectoryReply holding(const wire::RingName& ring, const BlindedKey& key);
  // Shows the key's notice, if that is above both what it holds and what was offered.
  std::optional<wire::DirectoryReply> notice(const wire::RingName& ring, const BlindedKey& key,
                                             const std::optional<wire::Precedence>& offered = {});
  wire::DirectoryReply audit(const wire::AuditDescriptor& asked);
  wire::DirectoryReply note(const Bytes& bytes);
  // Nothing if the offer may have the space that it needs.
  std::optional<wire::DirectoryReply> refuse_space(const wire::PutDescriptor& offer,
                                                   std::size_t held, const Digest& challenge) const;
  void put(const wire::PutDescriptor& offer, const Reply& reply);
  std::optional<Bytes> page(const NodeId& peer, const wire::CatchUpRequest& request);

  const std::function<bool(const wire::ArcName&)> sits_on_;
  DescriptorStore descriptors_;
  SealLabel label_;
  // When a newcomer first asked at each generation that the store has failed to take.
  std::map<Generation, Time> asked_to_seal_;
  const SeatContext context_;
  std::map<wire::ArcName, ArcSeat> seats_;
  // Keys whose stored descriptor it knows to be superseded, and has not managed to replace.
  std::map<std::pair<wire::RingName, BlindedKey>, BlindedGeneration> unstored_;
  // The bytes that Puts will add once they are on the disk.
  std::uint64_t growing_ = 0;
  RosterView::Subscription subscription_;
  Timer review_;
  Lifetime lifetime_;
};

}  // namespace lh
