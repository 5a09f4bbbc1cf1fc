#include "machine/machine.h"

#include "machine/costs.h"
#include "machine/fabric.h"

namespace lh::sim {
namespace {

Duration time_on_line(const Packet& packet, double mbit) {
  return mbit > 0 ? scaled(8us, static_cast<double>(packet.size()) / mbit) : 0ns;
}

}  // namespace

Machine::Machine(Fabric& fabric, std::uint32_t number, const Hardware& hardware)
    : fabric_(fabric),
      number_(number),
      hardware_(hardware),
      now_(fabric.now()),
      dice_(fabric.options().seed, ~std::uint64_t{number}),
      meter_(fabric.options().meter_from, fabric.options().meter_until),
      processor_(*this, hardware.cores, hardware.speed),
      stack_(*this) {}

WallTime Machine::wall() const { return fabric_.wall_at(now_); }

void Machine::defer(Task task) {
  deferred_.push_back(std::move(task));
  if (run_deferred_.running()) return;
  run_deferred_.start(0s, [this] {
    for (const Task& each : std::exchange(deferred_, {})) each();
  });
}

std::optional<Time> Machine::pass(Time& free_at, Time now, Duration takes) {
  if (takes == 0ns) return now;
  if (free_at - now > hardware_.longest_queue) return std::nullopt;
  usage().longest_queue = std::max(usage().longest_queue, free_at - now);
  return free_at = std::max(free_at, now) + takes;
}

void Machine::send(Packet packet) {
  processor_.interrupt(cost::kPacket);
  Arrival arrival{.order = std::uint64_t{number_} << 40 | sent_++};
  if (packet.to.machine == number_) {
    arrival.at = packet.sent_at + cost::kLoopback;
    arrival.past_line = true;
    arrival.packet = std::make_unique<Packet>(std::move(packet));
    return expect(std::move(arrival));
  }
  if (blocks_dials_ && packet.kind == Packet::Kind::kSyn) return;
  processor_.interrupt(hardware_.packet_cpu);
  Usage& used = usage();
  Usage::OfCause& cause = used[packet.segment.label];
  ++(packet.segment.size > 0 ? cause.data_packets : cause.other_packets);
  used.repeats += packet.repeat ? 1 : 0;
  used.bytes += packet.size();
  if (cuts_ > 0) return;

  const Line& line = hardware_.line;
  const Duration takes = std::max(time_on_line(packet, line.up_mbit),
                                  line.packets > 0 ? scaled(1s, 1 / line.packets) : 0ns);
  const auto left = pass(up_free_at_, packet.sent_at, takes);
  if (!left || (line.loss > 0 && dice_.share() < line.loss)) {
    ++used.dropped;
    return;
  }
  Machine& to = fabric_.machine(packet.to.machine);
  if (to.far_side_ != far_side_) return;
  arrival.at = *left + fabric_.one_way(*this, to);
  arrival.packet = std::make_unique<Packet>(std::move(packet));
  const std::lock_guard lock(to.mutex_);
  to.inbox_.push_back(std::move(arrival));
}

void Machine::expect(Arrival arrival) {
  arrivals_.push_back(std::move(arrival));
  std::push_heap(arrivals_.begin(), arrivals_.end(), std::greater());
}

void Machine::receive(Arrival arrival) {
  if (!std::exchange(arrival.past_line, true)) {
    if (cuts_ > 0) return;
    // Packets that need more than all the cores queue, as they do for a line.
    const Duration work = scaled(hardware_.packet_cpu / hardware_.cores, 1 / hardware_.speed);
    const auto through =
        pass(down_free_at_, now_,
             std::max(time_on_line(*arrival.packet, hardware_.line.down_mbit), work));
    if (!through) {
      ++usage().dropped;
      return;
    }
    processor_.interrupt(cost::kPacket + hardware_.packet_cpu);
    usage().bytes_received += arrival.packet->size();
    arrival.at = *through;
    if (arrival.at > now_) return expect(std::move(arrival));
  }
  stack_.receive(*arrival.packet);
}

void Machine::run_until(Time end) {
  std::unique_lock lock(mutex_);
  for (Arrival& arrival : inbox_) expect(std::move(arrival));
  inbox_.clear();
  lock.unlock();

  while (true) {
    const Time timer = next_deadline().value_or(Time::max());
    const Time packet = arrivals_.empty() ? Time::max() : arrivals_.front().at;
    if (std::min(timer, packet) >= end) break;
    now_ = std::max(now_, std::min(timer, packet));
    if (timer < packet) {
      fire_one(now_);
      continue;
    }
    std::pop_heap(arrivals_.begin(), arrivals_.end(), std::greater());
    Arrival arrival = std::move(arrivals_.back());
    arrivals_.pop_back();
    receive(std::move(arrival));
  }
  now_ = end;
}

}  // namespace lh::sim
