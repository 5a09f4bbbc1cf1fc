#pragma once

#include <mutex>

#include "machine/dice.h"
#include "machine/file.h"
#include "machine/meter.h"
#include "machine/processor.h"
#include "machine/stack.h"

namespace lh::sim {

class Fabric;

// Zero is no limit.
struct Line {
  double packets = 0;
  double up_mbit = 0;
  double down_mbit = 0;
  double loss = 0;
};

struct Hardware {
  std::size_t site = 0;
  std::size_t cores = 4;
  double speed = 1;
  Duration packet_cpu{};
  Line line;
  Duration longest_queue = 5s;
  // Added to a round trip.
  Duration delay{};
};

// A computer and its line. It shares nothing with the others but the packets between them, so each
// may run on any real thread. As a Scheduler it is the kernel, whose tasks take no time.
class Machine final : public Scheduler {
 public:
  Machine(Fabric& fabric, std::uint32_t number, const Hardware& hardware);

  // While a thread runs this is that thread's time, which is a little ahead.
  Time now() const override { return now_; }
  WallTime wall() const override;
  void defer(Task task) override;

  std::uint32_t number() const { return number_; }
  const Hardware& hardware() const { return hardware_; }
  Fabric& fabric() const { return fabric_; }
  Processor& processor() { return processor_; }
  Stack& stack() { return stack_; }
  File::Shared& last_large_file() { return last_large_file_; }
  Usage& usage() { return meter_.at(now_); }
  const Meter& meter() const { return meter_; }

  void set_line(const Line& line) { hardware_.line = line; }
  // Only longer than it began, since machines run that far apart.
  void set_delay(Duration delay) { hardware_.delay = delay; }
  // Faults may overlap, so each cut needs its own mending.
  void cut() { ++cuts_; }
  void mend() { --cuts_; }
  // Packets pass only between machines on the same side.
  void set_far_side(bool far) { far_side_ = far; }
  // Like a firewall that lets only the connections which it already has go on.
  void block_dials() { blocks_dials_ = true; }

  void send(Packet packet);
  // Does all that is due before `end`.
  void run_until(Time end);

 private:
  friend class Processor;
  struct Arrival {
    Time at;
    // The sender's number and count, so that the order does not depend on real threads.
    std::uint64_t order = 0;
    bool past_line = false;
    std::unique_ptr<Packet> packet;
    bool operator>(const Arrival& other) const {
      return std::pair(at, order) > std::pair(other.at, other.order);
    }
  };

  // When a packet gets through a stage that is `free_at`, or nothing if its queue is full.
  std::optional<Time> pass(Time& free_at, Time now, Duration takes);
  void expect(Arrival arrival);
  void receive(Arrival arrival);

  Fabric& fabric_;
  const std::uint32_t number_;
  Hardware hardware_;
  Time now_;
  Dice dice_;
  Meter meter_;
  Processor processor_;
  Stack stack_;
  File::Shared last_large_file_;
  int cuts_ = 0;
  bool far_side_ = false;
  bool blocks_dials_ = false;
  std::uint64_t sent_ = 0;
  Time up_free_at_;
  Time down_free_at_;
  // A heap.
  std::vector<Arrival> arrivals_;
  std::vector<Task> deferred_;
  Timer run_deferred_{*this};

  // From other machines, on their threads.
  std::mutex mutex_;
  std::vector<Arrival> inbox_;
};

}  // namespace lh::sim
