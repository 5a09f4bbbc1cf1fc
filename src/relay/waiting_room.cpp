#include "relay/waiting_room.h"

#include "relay/room_elsewhere.h"

namespace lh {
namespace {

// About 2 ms, which is what a cell on an existing circuit may have to wait for.
constexpr std::size_t kHandshakesInATurn = 16;

constexpr int kOneAlwaysIn = 8;

// A first hop leads to two more, and to about one last hop. These weights leave room for twice
// that.
enum Lane : std::uint8_t { kLastHops, kMiddleHops, kFromBusyLinks, kFirstHops, kExcess };
constexpr std::array<std::size_t, 5> kWeights{12, 16, 2, 2, 1};
// By lane. A host's stems are for visits that have come most of the way.
constexpr std::array<Duration, 4> kMostLag{Duration::max(), 800ms, 1600ms, 1600ms};
// For a middle hop, while other middles have room. It is short of the queue at which the relays
// that share this machine begin to hold their links.
constexpr Duration kMostLagAlone = 40ms;
constexpr Duration kPressureLasts = 1s;
constexpr Duration kWaitRemembered = 100ms;

Duration longest_wait(std::size_t position) {
  return WaitingRoom::kLongestWait.at(std::min(position, WaitingRoom::kLongestWait.size() - 1));
}

Lane lane_for(std::size_t position, const Channel& channel) {
  if (position > 0) return position > 2 ? kLastHops : kMiddleHops;
  return channel.company() >= WaitingRoom::kBusyLink ? kFromBusyLinks : kFirstHops;
}

}  // namespace

class WaitingRoom::Guest final : Channel::Owner {
 public:
  Guest(WaitingRoom& room, Request request, std::unique_ptr<Channel> channel)
      : room_(room),
        admit_(std::move(request.admit)),
        channel_(std::move(channel)),
        link_(channel_->link()),
        party_(room.parties_[link_]),
        came_(room.scheduler_.now()),
        ticket_(room.intake_),
        limit_(room.scheduler_) {
    channel_->set_owner(*this);
    channel_->keep(request.size);
    ++party_.guests;
    if (request.is_fork) place_ = party_.forks.insert(party_.forks.end(), this);
    const bool seated = party_.seated < kMostFromOneLink;
    if (seated) ++party_.seated;
    line_up(seated ? lane_for(request.position, *channel_) : kExcess);
    limit_.start(longest_wait(request.position), [this] { refuse(); });
  }
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;
  ~Guest() {
    if (place_) party_.forks.erase(*place_);
    if (lane_ != kExcess) --party_.seated;
    if (--party_.guests == 0) room_.parties_.erase(link_);
  }

 private:
  void line_up(Lane lane) {
    lane_ = lane;
    ticket_.enter(lane, Intake::Ticket::Place::kLast, [this] { take_turn(); });
  }
  // A fork gives its turn to an earlier one in a slower lane, and joins that lane.
  void take_turn() {
    Guest& first = place_ ? *party_.forks.front() : *this;
    if (&first != this) line_up(std::exchange(first.lane_, lane_));
    const auto gone = first.leave();
    first.channel_->keep(0);
    first.admit_(std::move(first.channel_));
  }
  void refuse() {
    room_.refuse(*channel_);
    leave();
  }
  std::unique_ptr<Guest> leave() {
    const Time now = room_.scheduler_.now();
    if (lane_ == kLastHops || lane_ == kMiddleHops) room_.note_wait(*channel_, now - came_);
    room_.waits_.at(lane_) = {now, now - came_};
    return room_.guests_.remove(*this);
  }
  void on_cell(Channel& channel, CellBody /*illegal*/) override { on_ended(channel); }
  void on_ended(Channel& /*channel*/) override { room_.guests_.remove(*this); }

  WaitingRoom& room_;
  const decltype(Request::admit) admit_;
  std::unique_ptr<Channel> channel_;
  const Link* const link_;
  Party& party_;
  // Among its party's forks.
  std::optional<std::list<Guest*>::iterator> place_;
  Lane lane_ = kExcess;
  const Time came_;
  Intake::Ticket ticket_;
  Timer limit_;
};

WaitingRoom::WaitingRoom(Scheduler& scheduler, std::function<Duration()> lag,
                         std::function<bool()> others_have_room)
    : scheduler_(scheduler),
      lag_(std::move(lag)),
      others_have_room_(std::move(others_have_room)),
      intake_(scheduler, {kWeights.begin(), kWeights.end()}, kHandshakesInATurn),
      waits_(kWeights.size()) {}

WaitingRoom::~WaitingRoom() = default;

Duration WaitingRoom::queue(std::size_t position, const Channel& channel) const {
  const auto party = parties_.find(channel.link());
  const bool excess = party != parties_.end() && party->second.seated >= kMostFromOneLink;
  const Wait& last = waits_.at(excess ? kExcess : lane_for(position, channel));
  return scheduler_.now() < last.ended + kWaitRemembered ? last.length : 0s;
}

// The share grows from a quarter of `for_all` on. A few always pass, since the queue may be of
// somebody else's making.
bool WaitingRoom::sheds(Duration queue, Duration for_all) {
  const Duration from = for_all / 4;
  return queue > from && queue > random_.between(from, for_all) && random_.below(kOneAlwaysIn) != 0;
}

// Most of a relay's packets are for circuits that other guards have let in, so it must turn away
// middle hops too. A last hop has no other relay to go to.
bool WaitingRoom::congested(std::size_t position, const Channel& channel) {
  const Lane lane = lane_for(position, channel);
  if (lane == kLastHops) return false;
  const Duration lag = lag_();
  const bool can_go_elsewhere =
      lane == kMiddleHops && lag > RoomElsewhere::kShortQueue && others_have_room_();
  return sheds(lag, can_go_elsewhere ? kMostLagAlone : kMostLag.at(lane));
}

// The reply would wait for the bandwidth limit, in a queue that nothing else bounds.
bool WaitingRoom::backed_up(std::size_t position, const Channel& channel) {
  const Duration limit =
      longest_wait(position) * (lane_for(position, channel) == kFromBusyLinks ? 2 : 1);
  return sheds(channel.link_delay(), limit);
}

// Only listed relays count, each once: anyone else could make its own link slow.
void WaitingRoom::note_wait(const Channel& channel, Duration wait) {
  auto place = std::ranges::find(neighbours_, channel.peer(), &NeighbourWait::relay);
  if (place == neighbours_.end()) {
    place = std::ranges::min_element(neighbours_, {}, &NeighbourWait::ended);
  }
  *place = {channel.peer(), scheduler_.now(), wait + channel.link_delay()};
}

Duration WaitingRoom::usual_wait() const {
  std::array<Duration, std::tuple_size_v<decltype(neighbours_)>> waits{};
  std::ranges::transform(neighbours_, waits.begin(), [this](const NeighbourWait& wait) {
    return scheduler_.now() < wait.ended + kPressureLasts ? wait.length : 0s;
  });
  std::ranges::sort(waits);
  return waits[waits.size() / 2];
}

void WaitingRoom::refuse(Channel& channel) {
  ++refused_;
  channel.append_message({});
}

void WaitingRoom::enter(Request request, std::unique_ptr<Channel> channel) {
  const bool lagging = congested(request.position, *channel);
  if (lagging || backed_up(request.position, *channel)) {
    if (request.position > 0 && !lagging) note_wait(*channel, 0s);
    return refuse(*channel);
  }
  guests_.add(std::make_unique<Guest>(*this, std::move(request), std::move(channel)));
}

}  // namespace lh
