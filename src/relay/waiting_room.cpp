#include "relay/waiting_room.h"

#include "wire/codec.h"

namespace lh {
namespace {

// About 2 ms, which is what a cell on an existing circuit may have to wait for.
constexpr std::size_t kHandshakesInATurn = 16;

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
    const std::size_t rank = std::min<std::size_t>(create_.position, kLongestWait.size() - 1);
    ticket_.enter(kLongestWait.size() - 1 - rank, Intake::Ticket::Place::kLast,
                  [this] { admit(); });
    limit_.start(kLongestWait[rank], [this] { refuse(); });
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
  Intake::Ticket ticket_;
  Timer limit_;
};

WaitingRoom::WaitingRoom(Scheduler& scheduler, Admit admit)
    : scheduler_(scheduler),
      admit_(std::move(admit)),
      intake_(scheduler, kLongestWait.size(), kHandshakesInATurn) {}

WaitingRoom::~WaitingRoom() = default;

void WaitingRoom::enter(std::unique_ptr<Channel> channel, bool after_relay) {
  Conversation& talk =
      arriving_.add(std::make_unique<Conversation>(std::move(channel), kMostHopMessage));
  talk.on_closed = [this, &talk] { arriving_.remove(talk); };
  talk.on_message = [this, &talk, after_relay](ByteSpan message) {
    seat(message, arriving_.remove(talk)->take_channel(), after_relay);
  };
}

void WaitingRoom::seat(ByteSpan message, std::unique_ptr<Channel> channel, bool after_relay) {
  auto create = wire::decode<wire::Create>(message);
  // An origin that is no relay is next to its guard and to nobody else.
  if (!create || after_relay != (create->position > 0)) return;
  guests_.add(std::make_unique<Guest>(*this, std::move(*create), std::move(channel)));
}

}  // namespace lh
