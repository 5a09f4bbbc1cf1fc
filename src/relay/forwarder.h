#pragma once

#include <map>

#include "link/conversation.h"
#include "link/links.h"
#include "relay/bridge.h"
#include "relay/last_hop.h"
#include "wire/hop.h"

namespace lh {

// What the roster says of a relay. Where it may be dialled is known from nothing else.
struct Listing {
  Peer peer;
  // It may be someone's pin, so it must not learn what a circuit is for.
  bool pinnable = false;
  // Though pinnable, it is a directory until a ring from before the classes expires.
  bool in_old_ring = false;
  // It is nobody's pin, so no circuit enters the network there.
  bool visible = false;
};
using AddressBook = std::function<std::optional<Listing>(const NodeId&)>;

// A hop that waits to be told where its circuit goes next, and meanwhile runs errands.
class Forwarder {
 public:
  // `hop` has its keys.
  Forwarder(Loop& loop, Links& links, LateLinks& late, const AddressBook& addresses,
            std::unique_ptr<LastHop> hop);

  // What a fork carried, or a message from the origin. It may end in `on_closed` at once.
  void extend(const wire::Extend& request);

  // After either, the owner must destroy this.
  Callback<std::unique_ptr<Bridge>> on_extended;
  Callback<> on_closed;

 private:
  struct Attempt {
    Attempt(Loop& loop, std::unique_ptr<Channel> channel)
        : next(std::move(channel), kMostHopMessage - 16), limit(loop) {}
    Conversation next;
    // When its reply is overdue.
    Time due;
    bool stays = false;
    Timer limit;
  };

  void hear(ByteSpan message);
  [[nodiscard]] bool admit(const wire::Extend& request);
  void begin(const wire::Extend& request);
  void begin_next_reserve();
  void begin_reserves();
  void finish(std::uint8_t tag, std::optional<Bytes> reply);
  void answer(const wire::Extended& answer);
  void send_answers();

  Loop& loop_;
  Links& links_;
  LateLinks& late_;
  const AddressBook& addresses_;
  std::unique_ptr<LastHop> hop_;
  std::map<std::uint8_t, Attempt> attempts_;
  std::size_t asked_ = 0;
  // The one attempt under way is to become part of the circuit.
  bool for_good_ = false;
  // Of that attempt, if the origin has asked for the late signal.
  std::unique_ptr<LateLinks::Watch> watch_;
  // Errands that came in one message with `leaders_`, and wait to see what those bring.
  std::vector<wire::Extend> reserves_;
  std::vector<std::uint8_t> leaders_;
  Timer reserve_{loop_};
  // Answers that wait to share a cell.
  Bytes answers_;
  Timer hold_{loop_};
};

}  // namespace lh
