#pragma once

#include <optional>

#include "machine/bbr.h"
#include "machine/cubic.h"
#include "machine/fifo.h"
#include "machine/packet.h"

namespace lh::sim {

// What decides which segment leaves next, as in Linux: the two windows, selective acknowledgements,
// losses found by time (RACK), a probe of the tail, and time-outs that are undone if they were
// hasty.
class TcpSender {
 public:
  struct Sending {
    Segment segment;
    bool repeat = false;
  };

  // `label` is for bytes that are no cell.
  TcpSender(std::uint16_t segment_size, Label label)
      : segment_size_(segment_size), last_label_(label) {}

  // In place of cubic.
  void use_bbr() { bbr_ = std::make_unique<Bbr>(); }

  void write(ByteSpan bytes) { unsent_.append(bytes); }
  // For the next cell that is written.
  void add_label(Label label) { labels_.push(label); }
  void finish() { finishing_ = true; }
  std::size_t unsent() const { return unsent_.size(); }
  bool finishing() const { return finishing_; }
  // The end has been acknowledged.
  bool finished() const { return fin_sent_ && flight_.empty(); }
  bool has_unacknowledged() const { return !flight_.empty(); }

  std::optional<Sending> next(Time now);
  void acknowledged(const Packet& packet, Time now);

  // Time::max() if it waits for nothing.
  Time deadline() const { return deadline_; }
  // When pacing lets the next segment leave. Time::max() if that holds none back.
  Time paced_until() const { return paced_until_; }
  enum class Expiry : std::uint8_t { kSendNext, kProbeWindow, kGiveUp };
  Expiry expire(Time now);

  RoundTrip& round_trip() { return trip_; }
  const RoundTrip& round_trip() const { return trip_; }

 private:
  enum class State : std::uint8_t { kInFlight, kLost, kArrived };
  enum class Mode : std::uint8_t { kOpen, kRecovering, kTimedOut };
  struct Sent {
    Segment segment;
    Time at;
    State state = State::kInFlight;
    Bbr::Mark mark;
  };

  std::uint32_t window() const { return bbr_ ? bbr_->window() : cubic_.window(); }
  void stamp(Sent& sent, Time now);
  std::optional<Sending> next_new(Time now);
  Segment cut(std::size_t size);
  Sending repeat(Sent& sent, Time now);
  void set_state(Sent& sent, State state);
  Bbr::Arrivals take_arrivals(const Packet& packet);
  void find_losses(const Packet& packet);
  void arm(Time now);

  Fifo<std::uint8_t> unsent_;
  Fifo<Label> labels_;
  Fifo<Sent> flight_;
  Cubic cubic_;
  std::unique_ptr<Bbr> bbr_;
  RoundTrip trip_;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t room_ = 0;
  Time deadline_ = Time::max();
  Time paced_until_ = Time::max();
  Time last_sent_;
  Time timed_out_at_;
  std::uint32_t next_number_ = 0;
  // Recovery ends when all that was sent before it has arrived.
  std::uint32_t recovery_end_ = 0;
  std::uint32_t in_flight_ = 0;
  std::uint32_t lost_ = 0;
  // The most that has been in flight since the last pause.
  std::uint32_t peak_ = 0;
  // What is left of the cell whose label went last.
  std::int32_t labelled_bytes_ = 0;
  std::uint16_t segment_size_;
  std::uint8_t timeouts_ = 0;
  Label last_label_;
  Mode mode_ = Mode::kOpen;
  bool probed_ = false;
  // One segment may leave, whatever the window.
  bool forced_ = false;
  bool finishing_ = false;
  bool fin_sent_ = false;
};

}  // namespace lh::sim
