#pragma once

#include "base/json.h"
#include "crypto/address.h"
#include "directory/publisher.h"
#include "service/identity.h"
#include "service/origin_network.h"
#include "service/origin_rivals.h"
#include "service/point_set.h"
#include "service/reception.h"
#include "service/seat_points.h"
#include "service/succession.h"

namespace lh {

// Paces the joins and upkeep of a host's services of one colour, by what that colour's guard alone
// shows.
struct Upkeep {
  Upkeep(Origin& origin, RosterRings& rings, Colour colour)
      : publishers(origin.loop(), origin.random(), rings),
        pace(origin.loop()),
        admission(origin.loop()),
        standby_lookups(origin.loop(), {64, 256}, [this] { return publishers.is_calm(); }) {
    pace.is_calm = publishers.is_calm = [&origin, colour] { return !origin.strained(colour); };
    pace.spread = [&origin] { return idle_spread(origin.settled()) * 5 / 2; };
  }
  PublisherPool publishers;
  DialPace pace;
  Admission admission;
  Turnstile standby_lookups;
  // Services that may check for a rival as soon as they are back from an absence.
  Allowance<> prompt_returns{10s, 20};
};

// All that a host's services share. Beyond guards and unused stems, it only divides up the machine.
struct HostCommons {
  Origin& origin;
  // By colour.
  std::array<Upkeep, 2>& upkeep;
  SessionCommons sessions;
  // See Host::Options.
  bool points_at_seats = false;
};

// One address: its points, descriptor and sessions. Destroying it resets its streams.
class Service {
 public:
  Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config);

  const ServiceKey& key() const { return identity_.key(); }
  const Identity& identity() const { return identity_; }
  // For the same key. Only the streams of clients that are no longer allowed are touched.
  void configure(const Identity& identity, const ServiceConfig& config);
  void renew_points() {
    if (points_) points_->renew();
  }
  // Tells its points that it is ending.
  void withdraw() {
    if (points_) points_->withdraw();
  }
  void roster_changed() {
    if (points_) points_->review_soon();
  }
  bool serving() const { return succession_.role() == Succession::Role::kServing; }
  // It leaves the address to another host with the same key.
  bool standing_by() const {
    return !serving() && succession_.role() != Succession::Role::kLooking;
  }
  // The host's network is back.
  void wake();
  // The host has been frozen or cut off, so another may have taken over.
  void was_absent();
  // `done` gets nothing if the new revision is not acknowledged in time.
  void publish(std::function<void(std::optional<Acknowledgement>)> done);
  // Why it has no descriptor to publish, if it has none.
  std::optional<std::string> why_not_publishing() const;
  // Winds down for good, as it does for as long as it stands by: it publishes no more and takes no
  // new streams, and keeps its points so that those it has can resume.
  void drain();
  void abort() { sessions_.abort(); }
  std::size_t sessions() const { return sessions_.size(); }
  bool has_visitors() const { return sessions() > 0 || reception_.joining(); }
  // The machine's, until the network has confirmed its own.
  WallTime network_time() const;

  // Why a visit would not reach it now. Nothing if one would.
  std::optional<std::string> trouble() const;
  // Whether its signing keys are running out.
  std::optional<std::string> warning() const;
  // The part of `status` that says whether it is well. Neither is const: they look at the backends.
  Json health();
  Json status();

  // Once, when a visit would first work.
  Callback<> on_reachable;

 private:
  void log_role(Succession::Role before) const;
  bool looking() const { return succession_.role() == Succession::Role::kLooking; }
  bool winding_down() const { return stopping_ || standing_by(); }
  bool has_descriptor() const { return serving() && !stopping_ && !points_->listed().empty(); }
  void follow_role();
  void follow_points();
  void show_way_back();
  void release_points();
  PointContext point_context();
  void keep_seat_points();
  void close_seat_points();
  void check_for_rival(Duration absence);
  Time audit_in_turn();
  void audit_soon();
  void audit_after_quiet(Duration gap);
  void update_descriptor();
  void check_reachable();

  HostCommons& commons_;
  Origin& origin_;
  Identity identity_;
  const std::string address_ = format_address(key());
  Upkeep& upkeep_ = commons_.upkeep.at(static_cast<std::size_t>(colour_of(key())));
  Readers readers_;
  OriginRivals rivals_;
  Succession succession_;
  Sessions sessions_;
  Reception reception_;
  OriginNetwork network_;
  // Nothing once it stands by and has no visitor left.
  std::optional<PointSet> points_;
  Publisher publisher_;
  // Only while it serves, is public, and has published.
  std::optional<SeatPoints> seat_points_;
  // Until then a hello may be about that earlier points, here or at another host, have accepted.
  Time seats_free_at_{};
  // The points of the last descriptor that visitors could find.
  std::vector<ListedPoint> found_;
  bool announced_ = false;
  bool stopping_ = false;
  // Since when none of its points has worked.
  std::optional<Time> cut_off_;
  Timer release_{origin_.loop()};
  Timer look_;
  Timer audit_;
  Timer audit_turn_;
  Timer late_audit_{origin_.loop()};
  Timer quiet_{origin_.loop()};
};

}  // namespace lh
