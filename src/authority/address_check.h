#pragma once

#include "authority/census.h"

namespace lh {

// Whether an authority that is to join, or to move, answers at an address of its new card.
class AddressCheck {
 public:
  AddressCheck(Scheduler& scheduler, Census::Probe probe)
      : scheduler_(scheduler), probe_(std::move(probe)) {}

  // By the last few seconds' probes. Asking starts one if it is due, so ask every second or so.
  bool answers(const AuthorityCard& card);

 private:
  struct Seen {
    Time asked = Time::min();
    Time answered = Time::min();
  };

  Scheduler& scheduler_;
  Census::Probe probe_;
  std::map<AuthorityCard, Seen> cards_;
  Lifetime lifetime_;
};

}  // namespace lh
