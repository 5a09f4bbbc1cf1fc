#pragma once

#include <list>

#include "base/expiring.h"
#include "base/owned.h"
#include "base/rate.h"
#include "circuit/dial.h"
#include "intro/desk.h"
#include "service/sessions.h"

namespace lh {

// Takes one service's introductions from their turn to their session: it reads the hello, answers
// the point, and joins the rendezvous, or else sends a sealed refusal. Key agreements run on the
// origin's workers. Each distinct rendezvous is joined once, however many hellos name it.
class Reception final : public Receiver {
 public:
  Reception(Origin& origin, const ServiceKey& service, Sessions& sessions)
      : origin_(origin),
        service_(service),
        colour_(colour_of(service)),
        sessions_(sessions),
        claims_(origin.loop()),
        held_limit_(origin.loop()),
        joined_(origin.loop(), SIZE_MAX) {}

  void receive(Introduction introduction) override;
  void read_ahead(const Introduction& introduction,
                  const std::function<void(Introduction::Preview)>& done) override;
  bool may_resume() const override { return sessions_.has_streams(); }
  bool expects_resumes() const override;
  bool is_capped() const override { return sessions_.is_capped(); }
  std::optional<wire::EarlyStamp> early_stamp() const override;
  // True if that is a change, of which the points must be told.
  bool set_early_data(bool wanted) {
    ever_early_ = ever_early_ || wanted;
    return std::exchange(early_data_, wanted) != wanted;
  }

  // What to do with a hello for a new session. One that is held is asked about again at each
  // `review_held`, and refused after a few seconds.
  enum class Duty : std::uint8_t { kServe, kHold, kStandBy };
  std::function<Duty()> duty = [] { return Duty::kServe; };
  void review_held();
  // From now on it answers gone to every hello but one that resumes a session.
  void stop();
  // For whatever is not a hello. Gives the answer if it is another instance's knock.
  std::function<std::optional<Bytes>(PointKey&, ByteSpan)> answer_knock = [](auto&, auto) {
    return std::nullopt;
  };

  // Whether a greeting may be on its way for a session that has not begun.
  bool joining() const { return !joining_.empty(); }

  struct Counts {
    std::uint64_t joined = 0;
    // Of those joined.
    std::uint64_t resumed = 0;
    std::uint64_t refused = 0;
    std::uint64_t busy = 0;
  };
  const Counts& counts() const { return counts_; }
  void note_busy(std::size_t visitors, bool lately) override;
  bool overloaded() const;

 private:
  struct Place {
    NodeId relay;
    wire::Cookie cookie;
    bool operator==(const Place&) const = default;
  };
  struct Visit {
    Introduction introduction;
    std::shared_ptr<const HostHandshake> handshake;
    std::optional<Established> established;
    std::unique_ptr<Dial> dial;
    // For a resume, whose dial goes on after its refusal is due.
    std::unique_ptr<Timer> overdue;
    bool takes_early = false;
    bool refused = false;

    Place place() const { return {handshake->hello().rendezvous, handshake->hello().cookie}; }
  };

  // `done` gets null if it is no hello.
  void read(const Introduction& introduction,
            std::function<void(std::shared_ptr<const HostHandshake>)> done);
  // The session whose streams wait for that hello, if it has a head start left.
  HostTunnel* hurried_by(const HostHandshake& handshake);
  void consider(Visit& visit);
  void consider_knock(Visit& visit);
  void hold(Visit& visit);
  void refuse_held(Time held_before);
  void admit(Visit& visit);
  wire::Verdict judge(const Visit& visit, bool& repeated);
  bool may_be_early(const wire::Hello& hello) const;
  std::optional<wire::Refusal::Reason> objection(const HostHandshake& handshake);
  std::optional<wire::Greeting> promise(Visit& visit);
  void join(Visit& visit, HostHandshake::Accepted accepted);
  void pass_deadline(Visit& visit);
  void arrive(Visit& visit, std::unique_ptr<Circuit> circuit, ByteSpan reply);
  wire::Refusal::Reason why_unjoined(const Visit& visit) const;
  void refuse(Visit& visit, wire::Refusal::Reason reason);
  void send_refusal(Visit& visit, wire::Refusal::Reason reason);
  bool is_taken(const Place& place) const;

  Origin& origin_;
  ServiceKey service_;
  Colour colour_;
  Sessions& sessions_;
  Claims claims_;
  bool early_data_ = false;
  // A key that was offered may be in use for a while after it is taken back.
  bool ever_early_ = false;
  bool stopping_ = false;
  Owned<Visit> visits_;
  // Each with when it reached its point.
  std::list<std::pair<Time, Visit*>> held_;
  Timer held_limit_;
  HashSet<Place> joining_;
  Expiring<Place, std::monostate> joined_;
  Counts counts_;
  Rate busy_rate_{10s};
  Time last_busy_ = Time::min();
  // When one that may go first last had to wait.
  Time last_resume_ = Time::min();
  Lifetime lifetime_;
};

}  // namespace lh
