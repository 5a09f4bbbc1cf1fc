#include "client/visits.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "circuit/admission.h"
#include "circuit/stem_courier.h"
#include "client/introducer.h"
#include "crypto/address.h"
#include "directory/instances.h"
#include "directory/point_seats.h"
#include "roster/late_marks.h"
#include "roster/view.h"
#include "session/key_proof.h"
#include "wire/codec.h"

namespace lh {
namespace {

// In link round trips.
constexpr double kToDirectory = 4;
constexpr double kToService = 7;

// A visit's choice of seats must not show when an entry came. A fetch needs the newest.
RosterRings rings_behind(Origin& origin, Colour colour, Lookup::Purpose purpose) {
  RosterRings rings([&origin, colour]() -> RosterView& { return origin.lookup_roster(colour); },
                    [&origin, colour] { origin.refresh_roster(colour); });
  if (purpose != Lookup::Purpose::kFetch)
    rings.settle([&origin]() -> const Roster& { return origin.settled(); });
  return rings;
}

LinePace pace_behind(Origin& origin, Colour colour) {
  return {origin.loop(),
          [&origin, colour](std::function<void(Duration)> then) {
            const auto trunk = origin.guard_trunk(colour);
            return trunk && trunk->time_queue(std::move(then));
          },
          [&origin, colour] { return origin.has_backlog(colour); }};
}

}  // namespace

class Visits::Port final : public VisitPort {
 public:
  Port(Visits& visits, const Destination& destination, const std::optional<wire::Ticket>& resume,
       std::shared_ptr<EarlyData> early, std::optional<Fetched> home, bool moved,
       const std::optional<DhKey>& key)
      : visits_(visits),
        visitor_(destination.visitor),
        home_(std::move(home)),
        request_{.service = visitor_.service,
                 .port = destination.port,
                 .resume = resume,
                 .client_key = key ? key : key_at_hand(),
                 .early = std::move(early),
                 .circuits = std::make_shared<VisitCircuits>(
                     visits.origin_, colour(), visits.offered_to(visitor_, resume || moved))},
        turn_(visits.paces_.at(static_cast<std::size_t>(colour()))),
        ticket_(visits.origin_.loop().intake()),
        admission_(visits.origin_, colour()) {
    if (resume) request_.circuits->set_rank(Rank::kResume);
    admission_.on_revoked = [this] {
      lookup_.reset();
      request_.circuits->drop();
      on_turned_back();
    };
  }

  void use_for_lookups(std::optional<Period> period) {
    for_lookups_ = true;
    request_.circuits->set_rank(Rank::kFetch);
    period_ = period;
  }

  void leave_joins_to(std::weak_ptr<LateJoins> joins) { request_.late_joins = std::move(joins); }

  bool ready() override { return visits_.get_ready(visitor_.service); }
  std::string trouble() override { return visits_.trouble(); }
  bool too_old() override { return visits_.origin().too_old().has_value(); }
  bool has_sent_request() override { return request_.early && !request_.early->sent().empty(); }
  Duration patience(double round_trips) override {
    return visits_.origin_.patience(colour(), round_trips);
  }
  Duration measured_patience(double round_trips) override {
    return visits_.origin_.measured_patience(colour(), round_trips);
  }
  Hedger& hedger() override { return visits_.origin_.hedger(colour()); }
  bool strained() override { return visits_.origin_.strained(colour()); }
  bool overloaded() override { return visits_.origin_.overloaded(colour()); }
  OwnPath own_path() override { return visits_.origin_.own_path(colour()); }
  bool has_left(const NodeId& relay) override {
    const RelayInfo* listed = visits_.origin_.settled().find(relay);
    const WallTime long_ago = visits_.origin_.roster().now() -
                              std::chrono::ceil<std::chrono::seconds>(wire::kLongestLease);
    return listed == nullptr || (listed->down_since && *listed->down_since < long_ago);
  }
  bool is_late(const NodeId& relay) override {
    return lh::is_late(visits_.origin_.settled(), relay);
  }

  void await_turn(Task begin) override {
    if (visits_.keys_ != nullptr && !visitor_.keyless && !request_.client_key &&
        !std::exchange(asked_for_key_, true)) {
      const auto found = [this, begin = std::move(begin)](const std::optional<DhKey>& key) {
        request_.client_key = key;
        await_turn(begin);
      };
      return visits_.keys_->find(visitor_.service, lifetime_.guard(found));
    }
    // Newer visits must not bury work that is under way. Among themselves the newest goes first, so
    // that in an overload those that are served have not waited.
    if (request_.resume || for_lookups_) {
      const auto work = request_.resume ? LinePace::Work::kResume : LinePace::Work::kLookup;
      return ticket_.enter(Loop::kResumes, Intake::Ticket::Place::kLast,
                           [this, work, begin = std::move(begin)] { turn_.await(work, begin); });
    }
    const Task admit = [this, begin = std::move(begin)] { admission_.await(begin); };
    ticket_.enter(Loop::kVisits, Intake::Ticket::Place::kFirst,
                  [this, admit] { turn_.await(LinePace::Work::kVisit, admit); });
  }

  std::optional<Fetched> cached() override { return home_ ? home_ : remembered(); }

  // A client with a key for the service takes it to be private, and shows a seat nothing.
  std::unique_ptr<Attempt> ride() override {
    if (!visits_.hello_in_lookup_ || request_.resume || request_.client_key) return nullptr;
    first_ = visits_.seat_for_ride(visitor_.service);
    if (!first_) return nullptr;
    ++visits_.rides_;
    passenger_ = std::make_shared<Passenger>(
        Passenger{first_->seat, wire::encode<wire::DirectoryRequest>(first_->get)});
    request_.circuits->prepare_ride(first_->seat);
    Introducer::Request request = request_;
    request.point = {first_->seat, wire::seat_token(first_->seat, first_->get.key)};
    request.period = first_->get.ring.period;
    request.passenger = passenger_;
    return std::make_unique<Introducer>(visits_.origin_, visits_.puzzles_, std::move(request));
  }

  void look_up(bool quorum, std::function<void(const Fetched&)> on_hint,
               std::function<void(LookupResult::Outcome)> on_done) override {
    // A ride's stem can go to only one seat. What a poll finds seldom has other keys.
    const bool one_seat = !for_lookups_ && (first_ || cached());
    const auto purpose = quorum     ? Lookup::Purpose::kVisit
                         : one_seat ? Lookup::Purpose::kPoll
                                    : Lookup::Purpose::kHint;
    lookup_ = visits_.look_up({.service = visitor_.service,
                               .purpose = purpose,
                               .client_key = request_.client_key,
                               .first = std::exchange(first_, std::nullopt),
                               .period = period_},
                              std::bind_front(&VisitCircuits::lookup_stem, request_.circuits),
                              std::move(passenger_));
    listen(std::move(on_hint), std::move(on_done));
  }

  // Its middle sees how long a lookup lasts.
  bool hand_over(std::function<void(const Fetched&)> on_hint,
                 std::function<void(LookupResult::Outcome)> on_done) override {
    if (!lookup_ || !has_fixes2()) return false;
    on_turned_back = nullptr;
    listen(std::move(on_hint), std::move(on_done));
    return true;
  }

  std::unique_ptr<Attempt> introduce(const ListedPoint& point, const Fetched& listed_in) override {
    return start_attempt(point, listed_in, nullptr);
  }

  // The host sees that two hellos name one rendezvous.
  std::unique_ptr<Attempt> introduce_beside(const Attempt& held_up, const ListedPoint& point,
                                            const Fetched& listed_in) override {
    if (!has_fixes2()) return introduce(point, listed_in);
    return start_attempt(point, listed_in, dynamic_cast<const Introducer&>(held_up).share());
  }

 private:
  Colour colour() const { return other(colour_of(visitor_.service)); }

  bool has_fixes2() const { return visits_.origin_.roster().has_started(Capability::kFixes2); }

  std::unique_ptr<Attempt> start_attempt(const ListedPoint& point, const Fetched& listed_in,
                                         std::shared_ptr<Introducer::Shared> beside) {
    ++visits_.attempts_;
    Introducer::Request request = request_;
    request.point = point;
    request.period = listed_in.period;
    request.beside = std::move(beside);
    // A host takes no hello that names a period which is over.
    if (home_ && !visits_.unexpired(&listed_in)) {
      const RosterView& view = visits_.origin_.roster();
      request.period = view->calendar().period_at(view.now());
    }
    // The service may have been opened to all since the key was made.
    if (!listed_in.is_private) request.client_key.reset();
    return std::make_unique<Introducer>(visits_.origin_, visits_.puzzles_, std::move(request));
  }

  void listen(std::function<void(const Fetched&)> on_hint,
              std::function<void(LookupResult::Outcome)> on_done) {
    const auto take = [this, on_hint = std::move(on_hint)](const Fetched& found) {
      const Fetched hint = unless_superseded(found);
      remember(hint);
      on_hint(hint);
    };
    lookup_->on_hint = take;
    lookup_->on_seconded = take;
    lookup_->on_done = [this, on_done = std::move(on_done)](const LookupResult& result) {
      // What was cached may never have been acknowledged, or be of a period that has not begun.
      if (result.outcome == LookupResult::Outcome::kFound && !result.later_unknown) {
        visits_.descriptors_.put(visitor_, unless_superseded(result.found));
      }
      on_done(result.later_unknown ? LookupResult::Outcome::kNoQuorum : result.outcome);
    };
  }

  std::optional<DhKey> key_at_hand() const {
    Secret own;
    own.bytes = visitor_.own_key;
    if (own != Secret()) return DhKey(own);
    if (visitor_.keyless || visits_.keys_ != nullptr) return std::nullopt;
    return load_client_key(visits_.state_, visitor_.service).key;
  }

  std::optional<Fetched> remembered() {
    return visits_.unexpired(visits_.descriptors_.find(visitor_));
  }

  // Nothing leads back to signing keys that are known to be superseded, not even a quorum.
  Fetched unless_superseded(Fetched found) {
    auto known = remembered();
    if (known && known->supersedes(found)) {
      known->seconded = found.seconded;
      return *known;
    }
    if (!found.proven_generation) return found;
    const std::uint32_t* latest = visits_.key_generations_.find(visitor_);
    if (latest != nullptr && found.proven_generation < *latest) {
      // A retirement needs no proof, since the identity key has signed it.
      if (found.contents() == nullptr || !found.contents()->retirement)
        found.reading = Unreadable::kBadDescriptor;
    } else if (found.proven_generation > 0) {
      visits_.key_generations_.put(visitor_, *found.proven_generation);
    }
    return found;
  }

  // The same revision replaces itself, since a key that reads it may have been added.
  void remember(const Fetched& hint) {
    const auto known = remembered();
    if (!known || !known->newer_than(hint)) visits_.descriptors_.put(visitor_, hint);
  }

  Visits& visits_;
  Visitor visitor_;
  std::optional<Fetched> home_;
  Introducer::Request request_;
  bool for_lookups_ = false;
  std::optional<Period> period_;
  LinePace::Turn turn_;
  Intake::Ticket ticket_;
  VisitAdmission admission_;
  // From `ride` to the lookup that follows.
  std::optional<Lookup::Request::First> first_;
  std::shared_ptr<Passenger> passenger_;
  std::unique_ptr<Lookup> lookup_;
  bool asked_for_key_ = false;
  Lifetime lifetime_;
};

Visits::Visits(Origin& origin, Workers& solvers, SessionBudget& budget, Path state)
    : origin_(origin),
      puzzles_(solvers),
      budget_(budget),
      state_(std::move(state)),
      paces_{pace_behind(origin, Colour::kAmber), pace_behind(origin, Colour::kBlue)} {}

std::unique_ptr<Visit> Visits::start(const Destination& destination,
                                     const std::optional<wire::Ticket>& resume,
                                     std::shared_ptr<EarlyData> early, std::optional<Fetched> home,
                                     Visit::Aim aim, const std::optional<DhKey>& key,
                                     std::weak_ptr<LateJoins> late_joins) {
  ++visits_;
  auto port = std::make_unique<Port>(*this, destination, resume, std::move(early), std::move(home),
                                     aim.last.has_value(), key);
  port->leave_joins_to(std::move(late_joins));
  return std::make_unique<Visit>(origin_.loop(), origin_.random(), std::move(port), aim);
}

std::unique_ptr<VisitPort> Visits::port_for_lookups(const Visitor& visitor,
                                                    std::optional<Period> period,
                                                    const std::optional<DhKey>& key) {
  auto port = std::make_unique<Port>(*this, Destination{visitor}, std::nullopt, nullptr,
                                     std::nullopt, true, key);
  port->use_for_lookups(period);
  return port;
}

// A service that breaks its session again and again, or sends a call from one instance to the next,
// is offered no more than one that refuses.
std::shared_ptr<Offered> Visits::offered_to(const Visitor& visitor, bool resuming) {
  const auto* known = resuming ? offered_.find(visitor) : nullptr;
  return known != nullptr ? *known : offered_.put(visitor, std::make_shared<Offered>());
}

std::unique_ptr<ClientTunnel> Visits::open_session(const ServiceKey& service, Meeting& meeting) {
  // A session doubles its guess before it resumes, which is allowance enough for a crowd's queues.
  const Colour colour = other(colour_of(service));
  const bool is_steady = origin_.roster().has_started(Capability::kSteady);
  const Duration guess = is_steady ? origin_.measured_patience(colour, kToService)
                                   : origin_.patience(colour, kToService);
  auto tunnel = std::make_unique<ClientTunnel>(origin_.loop(), budget_, std::move(meeting.circuit),
                                               std::move(meeting.established), guess);
  if (!is_steady) tunnel->act_as_legacy();
  return tunnel;
}

std::optional<HostKey> Visits::proven_key(const Visitor& visitor, const wire::KeyProof& proof,
                                          const Digest& handshake) {
  const std::uint32_t generation = proof.generation ? proof.generation->number : 0;
  const std::uint32_t* latest = key_generations_.find(visitor);
  if ((latest != nullptr && generation < *latest) ||
      !verify(proof, visitor.service, origin_.roster()->parameters().period, handshake)) {
    return std::nullopt;
  }
  return HostKey{proof.certificate.period, proof.certificate.signer, generation};
}

std::optional<Lookup::Request::First> Visits::seat_for_ride(const ServiceKey& service) {
  const RosterRings rings =
      rings_behind(origin_, other(colour_of(service)), Lookup::Purpose::kHint);
  const RosterView& view = rings.view();
  const auto periods = view.periods();
  if (periods.empty()) return std::nullopt;
  const wire::RingName ring = rings.ring_for(periods.front());
  const auto key = blind(service, ring.period, view->parameters().period);
  const auto seating = key ? rings.locate(ring, *key) : std::nullopt;
  if (!seating) return std::nullopt;
  auto seats = point_seats(*seating, *key, origin_.settled());
  std::erase_if(seats,
                [&](const NodeId& seat) { return rings.is_down(seat) || rings.is_late(seat); });
  if (seats.empty()) return std::nullopt;
  return Lookup::Request::First{{ring, *key}, seats[origin_.random().below(seats.size())]};
}

std::unique_ptr<Lookup> Visits::look_up(Lookup::Request request, Origin::StemSource stems,
                                        std::shared_ptr<Passenger> passenger) {
  ++lookups_;
  const Colour colour = other(colour_of(request.service));
  const bool reserves = !request.needs_quorum();
  request.patience = origin_.patience(colour, kToDirectory + (reserves ? 1 : 0));
  request.in_crowd = origin_.in_crowd();
  request.may_hedge = [this, colour] { return origin_.hedger(colour).allow(); };
  auto courier = passenger ? std::make_unique<StemCourier>(origin_, colour, std::move(stems),
                                                           std::move(passenger))
                           : origin_.courier(colour, std::move(stems));
  if (request.purpose == Lookup::Purpose::kFetch) courier->insist();
  RosterRings rings = rings_behind(origin_, colour, request.purpose);
  return std::make_unique<Lookup>(origin_.loop(), origin_.random(), std::move(rings),
                                  std::move(courier), std::move(request));
}

bool Visits::ready(const ServiceKey& service) const {
  return ready_.at(static_cast<std::size_t>(other(colour_of(service))));
}

bool Visits::get_ready(const ServiceKey& service) {
  if (!ready(service)) origin_.hurry(other(colour_of(service)));
  return ready(service);
}

std::string Visits::trouble() {
  std::string text;
  if (const auto why = origin_.trouble()) text = fmt::format("This client is unwell: {}.", *why);
  if (const auto clock = origin_.roster().clock_complaint()) {
    text += (text.empty() ? "" : " ") + *clock;
  }
  return text;
}

std::optional<Fetched> Visits::unexpired(const Fetched* descriptor) {
  if (descriptor == nullptr || descriptor->expires <= origin_.roster().now()) return std::nullopt;
  return *descriptor;
}

Json Visits::status() const {
  return {{"cached_descriptors", descriptors_.size()},
          {"since_start",
           {{"visits", visits_},
            {"lookups", lookups_},
            {"rides", rides_},
            {"attempts", attempts_},
            {"early_requests", early_requests_}}}};
}

}  // namespace lh
