#pragma once

#include <map>

#include "circuit/origin.h"
#include "circuit/passenger.h"
#include "wire/key_notice.h"

namespace lh {

// Sends each request as an errand of one stem's last relay. When that stem is silent or breaks, all
// that is unanswered goes again by another.
class StemCourier final : public Courier {
 public:
  StemCourier(Origin& origin, Colour colour, Origin::StemSource stems,
              std::shared_ptr<Passenger> passenger = nullptr);

  void ask(const NodeId& directory, Bytes request, Answered done) override;
  void ask_in_reserve(const NodeId& directory, Bytes request, Answered done) override;
  std::optional<Time> set_out() const override { return set_out_; }
  void insist() override { insists_ = true; }
  void relax() override { relaxed_ = true; }

 private:
  struct Question {
    explicit Question(Scheduler& scheduler) : limit(scheduler) {}
    NodeId directory;
    Bytes request;
    Answered done;
    bool in_reserve = false;
    // From a wire::KeyNotice, in place of the roster's.
    std::optional<DhPublic> key;
    Timer limit;
  };
  struct Errand {
    std::uint64_t question;
    // Set once it has left.
    std::optional<noise::Initiator> initiator;
    std::shared_ptr<Passenger> passenger;
    // Set if it went under the roster's key, so that a notice may answer it.
    std::optional<wire::KeyNotice::Asked> asked;
  };
  struct Route {
    // Any further question could then reach that seat, bare of the last relay's layer.
    bool may_end_at_seat() const;

    std::unique_ptr<Circuit> stem;
    Time taken;
    std::map<std::uint8_t, Errand> errands;
    std::size_t tags_used = 0;
    // Errands that brought no real answer, since one last did.
    int misses = 0;
    // Reserves that leave only once this stem has brought an answer.
    std::vector<std::uint64_t> held_back;
    // The next message, which waits for the handshakes that are still being begun.
    Bytes outgoing;
    std::size_t beginning = 0;
    Lifetime lifetime;
  };
  using Routes = std::list<Route>;

  bool has_had_route_for(Duration span) const;
  void put(const NodeId& directory, Bytes request, Answered done, bool in_reserve);
  void pass_limit(std::uint64_t question);
  void add_route(bool sparing = false);
  void send_held_back();
  void await_answer(const Route& route);
  void send(Route& route, std::uint64_t question);
  void enqueue(Route& route, const wire::Extend& errand, bool in_reserve);
  static void flush(Route& route);
  void receive(Routes::iterator route, ByteSpan message);
  void take_answer(Routes::iterator route, wire::Extended answer);
  bool follow_notice(Route& route, const Errand& errand, ByteSpan reply);
  void alight(Routes::iterator route, const Errand& errand, ByteSpan reply);
  void give_up_soon(std::uint64_t question);
  void lose(Routes::iterator route);
  bool can_hedge() const;
  void hedge();
  bool suspect();
  void finish(std::uint64_t question, std::optional<Bytes> answer);

  Origin& origin_;
  const Colour colour_;
  const Origin::StemSource stems_;
  // Until it has left.
  std::shared_ptr<Passenger> passenger_;
  std::map<std::uint64_t, Question> questions_;
  std::uint64_t next_question_ = 0;
  // The front one takes new questions.
  Routes routes_;
  // Since the last answer.
  int routes_tried_ = 0;
  std::optional<Time> set_out_;
  bool insists_ = false;
  bool relaxed_ = false;
  Hedger::Step step_;
  Timer release_;
  Lifetime lifetime_;
};

}  // namespace lh
