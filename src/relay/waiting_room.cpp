#include "relay/waiting_room.h"

#include "wire/codec.h"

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
constexpr Duration kMostLagInFullNetwork = 160ms;
constexpr int kOneInFullNetworkIn = 32;
// The network is full for a while after this share of about so many answers were refusals.
constexpr double kFullShare = 0.06;
constexpr double kAnswersRemembered = 32;
constexpr Duration kFullFor = 15s;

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
  Guest(WaitingRoom& room, wire::Create create, std::unique_ptr<Channel> channel)
      : room_(room),
        create_(std::move(create)),
        channel_(std::move(channel)),
        ticket_(room.intake_),
        limit_(room.scheduler_) {
    channel_->set_owner(*this);
    channel_->keep(create_.handshake.size());
    std::size_t& seated = room.seated_[channel_->link()];
    if (seated < kMostFromOneLink) {
      ++seated;
      link_ = channel_->link();
    }
    ticket_.enter(link_ != nullptr ? lane_for(create_.position, *channel_) : kExcess,
                  Intake::Ticket::Place::kLast, [this] { admit(); });
    limit_.start(longest_wait(create_.position), [this] { refuse(); });
  }
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;
  ~Guest() {
    if (link_ != nullptr && --room_.seated_[link_] == 0) room_.seated_.erase(link_);
  }

 private:
  void admit() {
    const auto self = room_.guests_.remove(*this);
    channel_->keep(0);
    room_.admit_(create_, std::move(channel_));
  }
  void refuse() {
    ++room_.refused_;
    channel_->append_message({});
    room_.guests_.remove(*this);
  }
  void on_cell(Channel& channel, CellBody /*illegal*/) override { on_ended(channel); }
  void on_ended(Channel& /*channel*/) override { room_.guests_.remove(*this); }

  WaitingRoom& room_;
  const wire::Create create_;
  std::unique_ptr<Channel> channel_;
  // Null if it does not count against its link.
  const Link* link_ = nullptr;
  Intake::Ticket ticket_;
  Timer limit_;
};

WaitingRoom::WaitingRoom(Scheduler& scheduler, Admit admit, std::function<Duration()> lag)
    : scheduler_(scheduler),
      admit_(std::move(admit)),
      lag_(std::move(lag)),
      intake_(scheduler, {kWeights.begin(), kWeights.end()}, kHandshakesInATurn) {}

WaitingRoom::~WaitingRoom() = default;

void WaitingRoom::enter(std::unique_ptr<Channel> channel, bool after_relay) {
  Conversation& talk =
      arriving_.add(std::make_unique<Conversation>(std::move(channel), kMostHopMessage));
  talk.on_closed = [this, &talk] { arriving_.remove(talk); };
  talk.on_message = [this, &talk, after_relay](ByteSpan message) {
    seat(message, arriving_.remove(talk)->take_channel(), after_relay);
  };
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
  if (lane == kFirstHops && scheduler_.now() < network_full_until_) {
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

void WaitingRoom::seat(ByteSpan message, std::unique_ptr<Channel> channel, bool after_relay) {
  auto create = wire::decode<wire::Create>(message);
  // An origin that is no relay is next to its guard and to nobody else.
  if (!create || after_relay != (create->position > 0)) return;
  if (congested(create->position, *channel) || backed_up(create->position, *channel)) {
    ++refused_;
    return channel->append_message({});
  }
  guests_.add(std::make_unique<Guest>(*this, std::move(*create), std::move(channel)));
}

}  // namespace lh
