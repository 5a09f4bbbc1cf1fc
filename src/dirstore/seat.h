#pragma once

#include "dirstore/catch_up.h"

namespace lh {

// This relay's seat on one arc, which counts towards quorums once it is sure.
class ArcSeat {
 public:
  ArcSeat(const SeatContext& context, const wire::ArcName& arc)
      : context_(context), arc_(arc), since_(context.scheduler.now()) {}

  // The roster may have changed.
  void review();

  // It lacks nothing that it helped to acknowledge, nor anything acknowledged before it caught up.
  // An old disk looks like a good one, so no process is sure for what the last one knew.
  bool sure() const;
  Time since() const { return since_; }

 private:
  // What a seat is sure for. A recovery entry may leave out entries that gave the arc other seats,
  // or its period another ring.
  struct Tenure {
    Height joined = 0;
    Epoch epoch = 0;
    bool operator==(const Tenure&) const = default;
  };

  // Nothing unless it has a seat that can count.
  std::optional<Tenure> tenure(const std::optional<Seating>& seating) const;
  bool founded_ring() const;

  const SeatContext& context_;
  const wire::ArcName arc_;
  const Time since_;
  std::optional<Tenure> sure_for_;
  bool has_founders_disk_ = false;
  std::unique_ptr<CatchUp> catch_up_;
};

}  // namespace lh
