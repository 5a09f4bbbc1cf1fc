#include "roster/ring.h"

#include <utility>

#include "roster/digests.h"
#include "roster/roster.h"

namespace lh {
namespace {

constexpr std::uint16_t kNobody = SeatRecord::kNobody;
constexpr std::size_t kMostFormerHolders = 4;

std::uint64_t position(std::string_view label, const Digest& seed, ByteSpan key) {
  return load<std::uint64_t>(hash(label, {seed.bytes, key}).bytes);
}

}  // namespace

bool related(const Kin& a, const Kin& b) {
  return (a.subnet4 != 0 && a.subnet4 == b.subnet4) || (a.subnet6 != 0 && a.subnet6 == b.subnet6) ||
         (a.family == b.family && a.family != Family{});
}

Ring::Ring(RingRecord record, Kind kind) : record_(std::move(record)), kind_(kind) {
  std::ranges::sort(record_.members, {}, &RingMember::id);
  add_circle(seed(), record_.members);
  seats_.resize(arcs() * width(), {kNobody, false});
  for (std::size_t i = 0; i < seats_.size(); ++i) {
    seats_[i] = {successor(static_cast<Arc>(i / width())), true};
  }
  for (const TopUp& top_up : record_.top_ups) add_circle(top_up.seed, top_up.members);
  std::vector<Seat> founders = seats_;
  for (const Member member : std::exchange(record_.removed, {})) remove(member, 0);
  read_seats(std::move(founders));
  write_record();
}

void Ring::read_seats(std::vector<Seat> founders) {
  const std::vector<Seat> by_removals = std::exchange(seats_, std::move(founders));
  std::vector<bool> recorded(seats_.size());
  for (const SeatRecord& stored : record_.seats) {
    if (stored.arc >= arcs() || stored.seat >= width()) continue;
    const std::size_t i = stored.arc * width() + stored.seat;
    const Member holder = stored.holder.value_or(by_removals[i].member);
    const bool founding = seats_[i].founding && holder == seats_[i].member;
    hand_over(i, {holder < members() ? holder : kNobody, founding, stored.joined});
    recorded[i] = true;
  }
  for (std::size_t i = 0; i < seats_.size(); ++i) {
    if (!recorded[i]) seats_[i] = by_removals[i];
  }
}

Ring Ring::widest(RingRecord record, const Parameters& parameters) {
  // Only where a tenth of the members is more than k do arcs often lose k seats at once.
  const bool large = record.members.size() > std::size_t{10} * parameters.k;
  const std::size_t most = large ? parameters.most_seats() : parameters.usual_seats();
  for (record.width = static_cast<std::uint8_t>(most);; --record.width) {
    Ring ring(record);
    if (ring.full() || record.width <= parameters.fewest_seats()) return ring;
  }
}

void Ring::add_circle(const Digest& seed, std::span<const RingMember> members) {
  std::vector<std::pair<std::uint64_t, Member>> placed;
  placed.reserve(members.size());
  for (const RingMember& member : members) {
    placed.emplace_back(position("ring member", seed, member.id.bytes), removed_.size());
    removed_.push_back(false);
  }
  std::ranges::sort(placed);
  Circle& circle = circles_.emplace_back();
  for (const auto& [where, member] : placed) {
    circle.positions.push_back(where);
    circle.order.push_back(member);
  }
}

std::size_t Ring::Circle::rank_at(std::uint64_t position) const {
  const auto at = std::ranges::lower_bound(positions, position);
  return at == positions.end() ? 0 : at - positions.begin();
}

const RingMember& Ring::member_at(std::size_t index) const {
  const std::vector<RingMember>* members = &record_.members;
  for (auto top_up = record_.top_ups.begin(); index >= members->size(); ++top_up) {
    index -= members->size();
    members = &top_up->members;
  }
  return (*members)[index];
}

template <class Test>
Ring::Member Ring::first_from(Arc arc, const Test& test) const {
  for (const Circle& circle : circles_) {
    const std::size_t first = circle.rank_at(circles_.front().positions[arc]);
    for (std::size_t step = 0; step < circle.order.size(); ++step) {
      const Member member = circle.order[(first + step) % circle.order.size()];
      if (!removed_[member] && test(member)) return member;
    }
  }
  return kNobody;
}

Arc Ring::arc_of(const BlindedKey& key) const {
  return static_cast<Arc>(circles_.front().rank_at(position("ring key", seed(), key.bytes)));
}

std::vector<NodeId> Ring::seats(Arc arc) const {
  std::vector<NodeId> ids;
  for (const Seat& seat : seats_of(arc)) {
    if (seat.member != kNobody) ids.push_back(member_at(seat.member).id);
  }
  return ids;
}

std::vector<SeatState> Ring::states(Arc arc) const {
  std::vector<SeatState> states;
  states.reserve(width());
  for (const Seat& seat : seats_of(arc)) {
    if (seat.member == kNobody) continue;
    states.push_back({member_at(seat.member).id, seat.joined});
  }
  return states;
}

std::vector<SeatHistory> Ring::histories(Arc arc) const {
  std::vector<SeatHistory> histories;
  for (std::size_t i = arc * width(); const Seat& present : seats_of(arc)) {
    const auto former = former_.find(i++);
    if (present.member == kNobody) continue;
    std::vector<Seat> holders = former != former_.end() ? former->second : std::vector<Seat>();
    holders.push_back(present);
    SeatHistory& history = histories.emplace_back();
    for (auto seat = holders.rbegin(); seat != holders.rend() && seat->member != kNobody; ++seat) {
      const RingMember& member = member_at(seat->member);
      history.push_back({member.id, seat->joined, member.incarnation});
    }
  }
  return histories;
}

// On an earlier release's ring a write quorum is every seat, so no dead one could be replaced. Its
// seats make up for that by catching up only with a roster that lists their present incarnation.
std::size_t Ring::seal_quorum(std::size_t k) const {
  return record_.unanimous ? read_quorum(width(), k) : write_quorum(width(), k);
}

bool Ring::sits_on(const NodeId& id, Arc arc) const { return seat_of(id, arc) != nullptr; }

std::vector<Arc> Ring::arcs_of(const NodeId& id) const {
  std::vector<Arc> found;
  const auto member = find(id);
  for (std::size_t i = 0; member && i < seats_.size(); ++i) {
    if (seats_[i].member == *member) found.push_back(static_cast<Arc>(i / width()));
  }
  return found;
}

std::optional<Incarnation> Ring::founding_incarnation(const NodeId& id, Arc arc) const {
  const Seat* seat = seat_of(id, arc);
  if (seat == nullptr || !seat->founding || hint_only()) return std::nullopt;
  return member_at(seat->member).incarnation;
}

bool Ring::has(const NodeId& id) const {
  const auto member = find(id);
  return member && !removed_[*member];
}

std::vector<NodeId> Ring::following(Arc arc, std::size_t count, const Accept& accept) const {
  std::vector<NodeId> ids;
  if (arc >= arcs() || count == 0) return ids;
  first_from(arc, [&](Member member) {
    const NodeId& id = member_at(member).id;
    if (!sits_on(id, arc) && accept(id)) ids.push_back(id);
    return ids.size() == count;
  });
  return ids;
}

std::vector<NodeId> Ring::heirs(const NodeId& id, Arc arc, std::size_t count,
                                const Accept& accept) const {
  std::vector<NodeId> ids;
  const Seat* seat = seat_of(id, arc);
  if (seat == nullptr || count == 0) return ids;
  first_from(arc, [&](Member member) {
    const NodeId& other = member_at(member).id;
    if (could_join(member, arc, seat) && accept(other)) ids.push_back(other);
    return ids.size() == count;
  });
  return ids;
}

bool Ring::full() const {
  return !seats_.empty() && std::ranges::find(seats_, kNobody, &Seat::member) == seats_.end();
}

Ring Ring::without(std::span<const NodeId> ids, Height height) const {
  Ring smaller = *this;
  for (const NodeId& id : ids) {
    if (const auto member = find(id)) smaller.remove(*member, height);
  }
  smaller.write_record();
  return smaller;
}

Ring Ring::relieved(const NodeId& id, std::span<const Arc> arcs, Height height,
                    const Accept& accept) const {
  Ring changed = *this;
  const auto member = find(id);
  for (std::size_t i = 0; i < seats_.size(); ++i) {
    if (seats_[i].member != member || std::ranges::count(arcs, i / width()) == 0) continue;
    const Member heir =
        changed.heir(i, [&](const NodeId& other) { return other != id && accept(other); });
    if (heir != kNobody) changed.hand_over(i, {heir, false, height});
  }
  changed.write_record();
  return changed;
}

Ring Ring::topped_up(std::vector<RingMember> directories, const Digest& seed) const {
  std::erase_if(directories, [this](const RingMember& directory) { return has(directory.id); });
  if (directories.empty() || members() + directories.size() > kMostRelays) return *this;
  Ring larger = *this;
  larger.add_circle(seed, directories);
  larger.record_.top_ups.push_back({seed, std::move(directories)});
  larger.write_record();
  return larger;
}

// The founders hold its seats, so that nodes which stopped at different heights agree on those.
// Later members are spare holders, in case the founders have left.
Ring Ring::derive(Period period) const {
  Ring derived({.period = period,
                .announced = record_.announced,
                .seed = hash("derived ring", {seed().bytes, wire::encode(period)}),
                .members = record_.members,
                .width = record_.width},
               Kind::kDerived);
  for (const TopUp& top_up : record_.top_ups)
    derived = derived.topped_up(top_up.members, top_up.seed);
  return derived;
}

std::optional<Ring::Member> Ring::find(const NodeId& id) const {
  std::optional<Member> latest;
  std::size_t before = 0;
  const auto search = [&](const std::vector<RingMember>& members) {
    if (const RingMember* found = find_by_id(members, id)) {
      latest = static_cast<Member>(before + (found - members.data()));
    }
    before += members.size();
  };
  search(record_.members);
  for (const TopUp& top_up : record_.top_ups) search(top_up.members);
  return latest;
}

std::span<const Ring::Seat> Ring::seats_of(Arc arc) const {
  return arc < arcs() ? std::span(seats_).subspan(arc * width(), width()) : std::span<const Seat>();
}

const Ring::Seat* Ring::seat_of(const NodeId& id, Arc arc) const {
  for (const Seat& seat : seats_of(arc)) {
    if (seat.member != kNobody && member_at(seat.member).id == id) return &seat;
  }
  return nullptr;
}

bool Ring::could_join(Member member, Arc arc, const Seat* leaving) const {
  return std::ranges::none_of(seats_of(arc), [&](const Seat& seat) {
    return seat.member == member || (seat.member != kNobody && &seat != leaving &&
                                     related(member_at(seat.member).kin, member_at(member).kin));
  });
}

// The first member from the arc onwards that could join its present holders.
Ring::Member Ring::successor(Arc arc, const Accept& accept) const {
  return first_from(arc, [&](Member member) {
    return (!accept || accept(member_at(member).id)) && could_join(member, arc);
  });
}

Ring::Member Ring::heir(std::size_t index, const Accept& accept) {
  const Member holder = std::exchange(seats_[index].member, kNobody);
  const Member next = successor(static_cast<Arc>(index / width()), accept);
  seats_[index].member = holder;
  return next;
}

void Ring::hand_over(std::size_t index, const Seat& next) {
  const Seat last = std::exchange(seats_[index], next);
  // One that came and went within an entry never held it.
  if (last.joined == next.joined) return;
  std::vector<Seat>& former = former_[index];
  former.push_back(last);
  if (former.size() <= kMostFormerHolders) return;
  former.erase(former.begin());
  former.front() = {kNobody, false};
}

void Ring::remove(Member member, Height height) {
  if (member >= removed_.size() || removed_[member]) return;
  removed_[member] = true;
  record_.removed.push_back(member);
  for (std::size_t i = 0; i < seats_.size(); ++i) {
    if (seats_[i].member == member) hand_over(i, {heir(i), false, height});
  }
}

void Ring::write_record() {
  record_.seats.clear();
  const auto write = [this](std::size_t i, const Seat& seat) {
    if (seat.founding && seat.joined == 0) return;
    record_.seats.push_back({static_cast<Arc>(i / width()), static_cast<std::uint8_t>(i % width()),
                             seat.joined, seat.member});
  };
  auto former = former_.begin();
  for (std::size_t i = 0; i < seats_.size(); ++i) {
    if (former != former_.end() && former->first == i) {
      for (const Seat& seat : former++->second) write(i, seat);
    }
    write(i, seats_[i]);
  }
  digest_ = ring_digest(record_);
}

}  // namespace lh
