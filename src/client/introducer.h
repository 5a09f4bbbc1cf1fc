#pragma once

#include "circuit/passenger.h"
#include "circuit/visit_circuits.h"
#include "client/attempt.h"
#include "client/late_joins.h"
#include "client/puzzle_queue.h"
#include "directory/descriptor.h"
#include "session/early.h"

namespace lh {

// An Attempt on real circuits. It starts at once, and has no time limit of its own.
class Introducer final : public Attempt {
 public:
  // A rendezvous, and the attempts that wait at it.
  struct Shared {
    MeetingPlace place;
    std::list<Introducer*> attempts;
  };

  struct Request {
    ServiceKey service;
    ListedPoint point;
    // That of the descriptor which lists the point.
    std::optional<Period> period;
    std::uint16_t port = 0;
    std::optional<wire::Ticket> resume;
    // For a private service.
    std::optional<DhKey> client_key;
    // One for all the attempts of a visit, or null.
    std::shared_ptr<EarlyData> early;
    // One for all the attempts of a visit, and its lookups. If null, this has its own.
    std::shared_ptr<VisitCircuits> circuits;
    // Slower, but the service then never finds the rendezvous still under construction.
    bool rendezvous_first = false;
    // If set, the hello is blind and is left here for the lookup to carry. The point has no key.
    std::shared_ptr<Passenger> passenger;
    // Takes the rendezvous if this ends while the host may yet join it.
    std::weak_ptr<LateJoins> late_joins;
    // From another attempt's `share`, at the same instance. If null, this has its own rendezvous.
    std::shared_ptr<Shared> beside;
  };

  Introducer(Origin& origin, PuzzleQueue& puzzles, Request request);
  ~Introducer() override { close(); }

  bool board(const Fetched& descriptor) override;
  void retry(const wire::IntroBusy& busy) override;
  Duration handicap() const override;
  void suspect() override;

  // Null unless its rendezvous has answered, and another hello may name it.
  std::shared_ptr<Shared> share() const;
  // Whether its newest hello has left for the point, whatever has become of it since.
  bool has_left() const {
    return left_ || (to_point_ && (to_point_->built() || to_point_->awaits_last_reply()));
  }

 private:
  // The only replies that are legal in each stage are those that `hear` lets through.
  enum class Stage : std::uint8_t { kSent, kWaiting, kAccepted, kQuiet };

  void watch_rendezvous();
  void lose_rendezvous();
  void leave_rendezvous();
  void ride();
  bool seal();
  void send(const std::optional<wire::Work>& work);
  void listen(std::unique_ptr<Circuit> to_point);
  void hear(ByteSpan message);
  void send_early(const wire::EarlyKey& key);
  void hear_busy(const wire::IntroBusy& busy);
  void hear_refusal(ByteSpan sealed);
  void miss_host(Setback setback);
  void hear_notice(ByteSpan message);
  void lose_point();
  void lose_circuit();
  bool fits_early_data(const wire::Greeting& greeting) const;
  void meet(ByteSpan greeting);
  void close();
  void fail(Setback setback);

  Origin& origin_;
  PuzzleQueue& puzzles_;
  Request request_;
  Colour colour_;
  const std::shared_ptr<VisitCircuits> circuits_;
  const std::shared_ptr<Shared> shared_;
  VisitCircuits::Rendezvous& rendezvous_ = shared_->place.rendezvous;
  MeetingPlace::Hello& hello_ = shared_->place.hellos.emplace_back();
  std::unique_ptr<Circuit> to_point_;
  Stage stage_ = Stage::kQuiet;
  bool left_ = false;
  bool crowded_ = false;
  bool lapsed_ = false;
  // A seat's offer waits here until a descriptor says whose signature it needs.
  std::optional<wire::EarlyKey> early_key_;
  // Of the key under which this hello has sent early data.
  std::optional<wire::KeeperId> keeper_;
  std::optional<PuzzleQueue::Puzzle> puzzle_;
  Timer pause_;
  Timer rendezvous_due_{origin_.loop()};
  Lifetime lifetime_;
};

}  // namespace lh
