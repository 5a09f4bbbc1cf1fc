#include "relay/waiting_room.h"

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
// When others are full too, queues must stay well short of what makes origins hedge and retry. And
// the few that pass must be so few that asking again and again does not get everyone in.
constexpr Duration kMostLagInFullNetwork = 80ms;
constexpr int kOneInFullNetworkIn = 32;
// The network is full for a while after this share of about so many answers were refusals.
constexpr double kFullShare = 0.06;
constexpr double kAnswersRemembered = 32;
constexpr Duration kFullFor = 15s;
constexpr Duration kPressureLasts = 500ms;
constexpr Duration kWaitRemembered = 100ms;
// An origin's own link is one of many on its paths, and seldom shows that they are congested. So a
// relay that has refused for its lag tells its users of a queue, and they stop hedging.
constexpr Duration kQueueOfCongestion = 150ms;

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
    room_.waits_.at(lane_) = {now, now - came_};
    if (lane_ != kExcess) room_.note_wait(now - came_);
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

WaitingRoom::WaitingRoom(Scheduler& scheduler, std::function<Duration()> lag)
    : scheduler_(scheduler),
      lag_(std::move(lag)),
      intake_(scheduler, {kWeights.begin(), kWeights.end()}, kHandshakesInATurn),
      waits_(kWeights.size()) {}

WaitingRoom::~WaitingRoom() = default;

Duration WaitingRoom::queue(std::size_t position, const Channel& channel) const {
  const auto party = parties_.find(channel.link());
  const bool excess = party != parties_.end() && party->second.seated >= kMostFromOneLink;
  const Wait& last = waits_.at(excess ? kExcess : lane_for(position, channel));
  const Time now = scheduler_.now();
  return std::max<Duration>(now < last.ended + kWaitRemembered ? last.length : 0s,
                            position == 0 && now < congested_until_ ? kQueueOfCongestion : 0s);
}

void WaitingRoom::note_neighbour(bool refused) {
  neighbours_refusing_ += ((refused ? 1 : 0) - neighbours_refusing_) / kAnswersRemembered;
  if (neighbours_refusing_ > kFullShare) network_full_until_ = scheduler_.now() + kFullFor;
}

// The share grows from a quarter of `for_all` on. A few always pass, since the queue may be of
// somebody else's making.
bool WaitingRoom::sheds(Duration queue, Duration for_all, int one_passes_in) {
  const Duration from = for_all / 4;
  return queue > from && queue > random_.between(from, for_all) &&
         random_.below(one_passes_in) != 0;
}

// Most of a relay's packets are for circuits that other guards have let in, so it must turn away
// middle hops too. A last hop has no other relay to go to.
bool WaitingRoom::congested(std::size_t position, const Channel& channel) {
  const Lane lane = lane_for(position, channel);
  // A guard's users cannot go round it, and its lag alone may be another program's upload.
  // A host that has just come here has few channels, and is offline until it gets more.
  if (lane == kFirstHops && !channel.peer_is_host() && scheduler_.now() < network_full_until_) {
    return sheds(lag_(), kMostLagInFullNetwork, kOneInFullNetworkIn);
  }
  return lane != kLastHops && sheds(lag_(), kMostLag.at(lane), kOneAlwaysIn);
}

// The reply would wait for the bandwidth limit, in a queue that nothing else bounds.
bool WaitingRoom::backed_up(std::size_t position, const Channel& channel) {
  const Duration limit =
      longest_wait(position) * (lane_for(position, channel) == kFromBusyLinks ? 2 : 1);
  return sheds(channel.link_delay(), limit, kOneAlwaysIn);
}

void WaitingRoom::note_wait(Duration wait) {
  const Time now = scheduler_.now();
  const bool recent = now < usual_.ended + kPressureLasts;
  usual_ = {now, recent ? usual_.length + (wait - usual_.length) / 4 : wait};
}

Duration WaitingRoom::pressure() const {
  return std::max(scheduler_.now() < usual_.ended + kPressureLasts ? usual_.length : 0s, lag_());
}

void WaitingRoom::refuse(Channel& channel) {
  ++refused_;
  channel.append_message({});
}

void WaitingRoom::enter(Request request, std::unique_ptr<Channel> channel) {
  const bool lagging = congested(request.position, *channel);
  if (lagging) congested_until_ = scheduler_.now() + kFullFor;
  if (const Duration wait = channel->link_delay(); wait > 0s) note_wait(wait);
  if (lagging || backed_up(request.position, *channel)) return refuse(*channel);
  guests_.add(std::make_unique<Guest>(*this, std::move(request), std::move(channel)));
}

}  // namespace lh
