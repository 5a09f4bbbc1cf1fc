// Joins network namespaces, and delays every packet, on a kernel that has no netem.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <deque>
#include <thread>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "runtime/system_loop.h"

namespace lh {
namespace {

// Waking for each packet would cost more than carrying it.
constexpr Duration kTick = 1ms;
constexpr Duration kLongestQueue = 5s;
constexpr std::size_t kIpHeader = 20;

int open_port(std::size_t number) {
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "port{}", number);
  const int port = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (port < 0 || ioctl(port, TUNSETIFF, &request) != 0) {
    throw Error(fmt::format("cannot make a TUN device: {}", std::strerror(errno)));
  }
  return port;
}

class Switch {
 public:
  Switch(std::size_t ports, Duration delay, Duration cost) : delay_(delay), cost_(cost) {
    while (ports_.size() < ports) ports_.push_back(open_port(ports_.size()));
  }

  void cut_or_mend() { cut_ = !cut_; }

  // Carries what enters by port `first`, and by every `stride`th port after it.
  void carry(const std::stop_token& stop, std::size_t first, std::size_t stride) const {
    std::vector<std::deque<Packet>> queues(ports_.size());
    Bytes buffer(1 << 16);
    for (auto tick = Steady::now(); !stop.stop_requested(); tick += kTick) {
      std::this_thread::sleep_until(tick);
      for (std::size_t from = first; from < ports_.size(); from += stride) {
        take(from, buffer, queues[from]);
        deliver(queues[from]);
      }
    }
  }

 private:
  using Steady = std::chrono::steady_clock;
  struct Packet {
    Steady::time_point due;
    std::size_t to;
    Bytes bytes;
  };

  void take(std::size_t from, Bytes& buffer, std::deque<Packet>& on_the_way) const {
    // On average a packet waits half a tick to be read, and as long again to be written.
    const auto due = Steady::now() + delay_ - kTick;
    for (ssize_t size = 0; (size = read(ports_[from], buffer.data(), buffer.size())) > 0;) {
      if (std::cmp_less(size, kIpHeader) || buffer[0] >> 4 != 4) continue;
      const std::size_t to = buffer[kIpHeader - 1] - std::size_t{1};
      if (to >= ports_.size() || (cut_ && std::max(from, to) + 1 == ports_.size())) continue;
      const auto turn = on_the_way.empty() ? due : std::max(due, on_the_way.back().due + cost_);
      if (turn - due > kLongestQueue) continue;
      on_the_way.push_back({turn, to, Bytes(buffer.begin(), buffer.begin() + size)});
    }
  }

  void deliver(std::deque<Packet>& on_the_way) const {
    const auto now = Steady::now();
    for (; !on_the_way.empty() && on_the_way[0].due <= now; on_the_way.pop_front()) {
      const Packet& packet = on_the_way[0];
      std::ignore = write(ports_[packet.to], packet.bytes.data(), packet.bytes.size());
    }
  }

  const Duration delay_;
  // For which each packet holds the port that it enters by.
  const Duration cost_;
  std::vector<int> ports_;
  std::atomic<bool> cut_ = false;
};

int run(const Arguments& arguments) {
  const auto delay = std::chrono::microseconds(500 * arguments["round-trip-ms"].number(0, 10'000));
  const auto cost = Duration(1s) / arguments["packets"].number(1, 1'000'000);
  Switch fabric(arguments["ports"].number(2, 254), delay, cost);
  SystemLoop loop;
  loop.on_signal(SIGUSR1, [&] { fabric.cut_or_mend(); });
  const std::size_t count = arguments["threads"].number(1, 64);
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    threads.emplace_back([&, i](const std::stop_token& stop) { fabric.carry(stop, i, count); });
  }
  print_line("ready");
  loop.run();
  return 0;
}

Command command() {
  return {.name = "switch",
          .summary =
              "Make TUN devices port0, port1 and so on, and carry IPv4 between them. An address\n"
              "that ends in .1 is behind port0. SIGUSR1 cuts the last port off, or brings it back.",
          .example = "build/tools/switch --ports 34 --round-trip-ms 50",
          .options = {{"ports", "N", "How many devices", Option::kValue, "2"},
                      {"round-trip-ms", "N", "Between any two of them", Option::kValue, "50"},
                      {"packets", "N",
                       "The most that each may send a second; more queue, for up to 5 s",
                       Option::kValue, "1000000"},
                      {"threads", "N", "Threads that carry packets", Option::kValue, "4"}},
          .run = run};
}

}  // namespace
}  // namespace lh

int main(int argc, char** argv) { return lh::run_only_command(lh::command(), argc, argv); }
