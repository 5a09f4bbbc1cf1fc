#pragma once

#include <array>
#include <memory>
#include <variant>

#include "crypto/cipher.h"
#include "session/carrier.h"
#include "session/legacy_window.h"
#include "session/send_window.h"
#include "session/striping.h"

namespace lh::session {

// One circuit of a line, with its keys.
struct Leg {
  std::unique_ptr<Carrier> carrier;
  CipherPair ciphers;
  SendWindow window;
  // Counts of the records that have gone each way on it, and of those not yet acknowledged.
  std::uint32_t sent = 0;
  std::uint32_t received = 0;
  std::uint32_t unanswered = 0;
  // When the first of those came, and when it last sent an acknowledgement by itself.
  Time unanswered_since;
  Time answered_at;
  // No record has been sent since its last bare acknowledgement.
  bool ends_in_ack = false;
  // This node's line has lately been full.
  Time sparing_until;
  // Both ways, since there have been two.
  std::uint64_t carried = 0;
  // It has been one of two. The far side may never hear that the other has closed, and would then
  // wait for stripe acknowledgements, so they go on.
  bool was_paired = false;
};

// The circuits that a line is using: none, one, or two with a stripe each. No call can leave half
// a pair, in whatever order the far side's circuits come and go.
class Legs {
 public:
  struct Striped {
    std::unique_ptr<Leg> leg;
    Stripe stripe;
    std::optional<LegacyWindow> legacy;

    // Under its window.
    std::size_t room() const {
      const std::size_t size = legacy ? legacy->size() : leg->window.size();
      return size - std::min(size, stripe.in_flight());
    }
  };
  // The older comes first.
  using Pair = std::array<Striped, 2>;

  // The only one, or the older of two. Null if there is none.
  Leg* first() const;
  // Null unless there are two.
  Pair* pair() const;
  bool contains(const Leg& leg) const;
  // Null unless that is one of two.
  Stripe* stripe_of(const Leg& leg) const;
  template <class Use>
  void for_each(Use use) const {
    if (Leg* leg = first()) use(*leg);
    if (Pair* both = pair()) use(*both->back().leg);
  }

  // Closes all others.
  void use_only(std::unique_ptr<Leg> leg) { held_ = std::move(leg); }
  // Only while there is exactly one.
  void use_too(Stripe of_first, Striped second);
  // Closes it, if it is one of these.
  void remove(const Leg& leg);
  void clear() { use_only(nullptr); }

 private:
  std::variant<std::unique_ptr<Leg>, std::unique_ptr<Pair>> held_;
};

}  // namespace lh::session
