#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <thread>

#include "settings.h"

namespace lh::fabric {

// Carries IPv4 between TUN devices. A packet waits its turn on its sender's line, may be lost,
// travels for the delay, and waits again on its receiver's line. Both queues drop at the tail.
//
// UDP is the rig's own heartbeat: it is delayed and cut off, but neither limited nor counted.
class Switch {
 public:
  // Makes devices port0, port1 and so on. The low 16 bits of an address, less one, name its port.
  Switch(Settings settings, std::size_t threads, std::uint64_t seed);

  void change(Settings settings);
  // For each port since the last call, and how late this process was with its packets.
  nlohmann::json take_counts();

 private:
  struct Packet {
    Clock::time_point due;
    std::size_t to;
    std::vector<std::uint8_t> bytes;
  };
  using Count = std::atomic<std::uint64_t>;
  struct Port {
    int device = -1;
    Clock::time_point up_free;
    Clock::time_point down_free;
    Count packets, bytes, data_packets, connections, dropped, lost, cut, received, late_us;
  };
  // One thread, which alone reads and writes its ports.
  struct Carrier {
    int poller = -1;
    std::mt19937_64 random;
    std::mutex mutex;
    std::vector<Packet> inbox;
    // Equal times keep their order, and so does each pair's traffic.
    std::multimap<Clock::time_point, Packet> travelling;
    std::multimap<Clock::time_point, Packet> queued;
  };

  void carry(const std::stop_token& stop, Carrier& carrier);
  void send(Carrier& carrier, const Settings& settings, std::size_t from, Packet packet);
  void receive(Carrier& carrier, const Settings& settings);

  std::atomic<std::shared_ptr<const Settings>> settings_;
  std::deque<Port> ports_;
  std::deque<Carrier> carriers_;
  std::vector<std::jthread> threads_;
};

}  // namespace lh::fabric
