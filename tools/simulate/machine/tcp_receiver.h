#pragma once

#include "machine/fifo.h"
#include "machine/packet.h"

namespace lh::sim {

// Puts segments in order, and decides when to acknowledge them as Linux does: at once, unless the
// connection has been answering promptly, in which case the answer is given 40 ms to carry it.
class TcpReceiver {
 public:
  // Returns whether to acknowledge now. `timeout` is the connection's, for telling a pause.
  bool receive(Packet& packet, Time now, Duration timeout);
  // Puts the acknowledgement in a packet that is about to leave.
  void acknowledge_in(Packet& packet, Time now);
  // When one that was held back must go. Time::max() if there is none.
  Time deadline() const { return deadline_; }
  void expire() { interactive_ = false; }
  // As clearing TCP_QUICKACK does. It lasts until an acknowledgement has waited in vain.
  void delay_acknowledgements() { interactive_ = true; }

  std::size_t read(MutableBytes into);
  // Whether reading has made room that the sender is waiting to hear of.
  bool room_is_news() const;
  // Of the next cell that has been read.
  Label take_label();
  bool has_data() const { return !unread_.empty(); }
  // The end has come, perhaps behind data.
  bool ended() const { return ended_; }

 private:
  void accept(Segment segment);
  void hold(Segment segment);
  std::uint64_t room() const;

  Fifo<Segment> unread_;
  // Past a gap, in order.
  Fifo<Segment> held_;
  Fifo<Label> labels_;
  std::uint64_t bytes_received_ = 0;
  std::uint64_t bytes_read_ = 0;
  std::uint64_t room_told_ = 0;
  Time echo_;
  Time last_data_;
  Time deadline_ = Time::max();
  std::uint32_t expected_ = 0;
  std::uint32_t newest_held_ = 0;
  // Of the first unread segment.
  std::uint16_t offset_ = 0;
  std::uint8_t unacknowledged_ = 0;
  std::uint8_t quick_acknowledgements_ = 0;
  Label last_label_ = Label::kNone;
  bool interactive_ = false;
  bool ended_ = false;
};

}  // namespace lh::sim
