#include "intro/seat_points.h"

#include "directory/point_seats.h"

namespace lh {
namespace {

constexpr Duration kLongestReviewGap = 1min;
// A popular service mends its points this many times sooner.
constexpr int kHurried = 20;

}  // namespace

SeatPoints::SeatPoints(const PointContext& context, Origin& origin, const RosterRings& rings,
                       const Identity& identity, const Publisher& publisher, Time not_before)
    : context_(context),
      origin_(origin),
      rings_(rings),
      identity_(identity),
      publisher_(publisher),
      review_(context.scheduler) {
  review_.start_at(not_before, [this] { review(); });
}

// Only the clock calls this, so nobody else can choose the moment.
void SeatPoints::review() {
  const RosterView& view = rings_.view();
  const Calendar calendar = rings_.calendar();
  const Duration allowance = calendar.allowance();
  const auto draw = [&](Duration least, Duration most) {
    return std::chrono::duration_cast<Calendar::Span>(context_.random.between(least, most));
  };
  const Duration gap = std::min(kLongestReviewGap, allowance / 4);
  review_.start(draw(gap / 4, gap), [this] { review(); });

  std::erase_if(periods_, [&](const auto& held) { return !view.in_season(held.first); });
  for (const Period period : view.publishing_periods()) {
    if (periods_.contains(period) || view.now() >= calendar.end(period)) continue;
    const auto delegation = identity_.delegation(period, view->parameters().period);
    if (!delegation) continue;
    periods_.try_emplace(
        period, PeriodPoints{*delegation, calendar.start(period) - draw(2 * gap, allowance),
                             calendar.end(period) + draw(gap, allowance / 2)});
  }
  for (auto& [period, held] : periods_) seat(period, held);
}

void SeatPoints::seat(Period period, PeriodPoints& held) {
  const WallTime now = rings_.view().now();
  const BlindedKey& key = held.delegation.certificate.blinded;
  const auto seating = now >= held.opens && now < held.closes
                           ? rings_.locate(rings_.ring_for(period), key)
                           : std::nullopt;
  const auto seats =
      seating ? point_seats(*seating, key, origin_.settled()) : std::vector<NodeId>();
  std::erase_if(held.points, [&](const auto& at) {
    if (std::ranges::count(seats, at.first) > 0) return false;
    held.free_at[at.first] = context_.scheduler.now() + kHelloLife;
    return true;
  });
  std::erase_if(held.free_at,
                [&](const auto& at) { return at.second <= context_.scheduler.now(); });
  for (const NodeId& relay : seats) {
    if (held.free_at.contains(relay)) continue;
    Point& point =
        held.points
            .try_emplace(relay, context_, relay, held.delegation, publisher_.revision(period))
            .first->second;
    point.on_change = [this, &point] {
      point.give_turn(Point::Turn::kLeisurely,
                      point.ever_registered() ? context_.pace.spread() : 0s);
    };
    point.on_change();
    // Each visit that cannot ride costs the network more than the mending does.
    if (point.ever_registered() && is_popular()) point.hurry(context_.pace.spread() / kHurried);
    point.set_revision(publisher_.revision(period));
  }
}

void SeatPoints::follow_publisher() {
  for (auto& [period, held] : periods_) {
    for (auto& [relay, point] : held.points) point.set_revision(publisher_.revision(period));
  }
}

void SeatPoints::wake() {
  for (auto& [period, held] : periods_) {
    for (auto& [relay, point] : held.points) point.wake();
  }
}

void SeatPoints::offer_early_keys() {
  for (auto& [period, held] : periods_) {
    for (auto& [relay, point] : held.points) point.offer_early_key();
  }
}

std::vector<NodeId> SeatPoints::working() const {
  std::vector<NodeId> seats;
  for (const auto& [period, held] : periods_) {
    for (const auto& [relay, point] : held.points) {
      if (point.registered()) seats.push_back(relay);
    }
  }
  return seats;
}

}  // namespace lh
