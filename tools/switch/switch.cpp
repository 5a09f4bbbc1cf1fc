#include "switch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <utility>

#include "base/error.h"

namespace lh::fabric {
namespace {

using namespace std::chrono_literals;

// Waking for each packet would cost more than carrying it.
constexpr Clock::duration kTick = 500us;
// So that one port cannot keep a thread from its others.
constexpr int kMostReadsInATick = 512;
constexpr std::size_t kIpHeader = 20;
constexpr std::size_t kTcpHeader = 20;

int open_device(std::size_t number) {
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "port{}", number);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) != 0) {
    throw Error(fmt::format("cannot make a TUN device: {}", std::strerror(errno)));
  }
  return device;
}

bool is_heartbeat(std::span<const std::uint8_t> packet) { return packet[9] == IPPROTO_UDP; }

// From its TCP header on, or nothing.
std::span<const std::uint8_t> segment_in(std::span<const std::uint8_t> packet) {
  const std::size_t start = std::size_t{4} * (packet[0] & 15);
  if (packet[9] != IPPROTO_TCP || packet.size() < start + kTcpHeader) return {};
  return packet.subspan(start);
}

// When a packet that comes at `now` has passed the line, unless the queue is full.
std::optional<Clock::time_point> pass(const Limits& limits, Clock::time_point& free,
                                      Clock::time_point now, std::size_t size) {
  if (free - now > limits.queue) return std::nullopt;
  return free = std::max(free, now) + limits.cost(size);
}

}  // namespace

Switch::Switch(Settings settings, std::size_t threads, std::uint64_t seed)
    : ports_(settings.lines.size()), carriers_(threads) {
  change(std::move(settings));
  for (Carrier& carrier : carriers_) {
    carrier.poller = epoll_create1(EPOLL_CLOEXEC);
    carrier.random.seed(seed++);
  }
  for (std::size_t number = 0; number < ports_.size(); ++number) {
    ports_[number].device = open_device(number);
    epoll_event event{.events = EPOLLIN, .data = {.u64 = number}};
    epoll_ctl(carriers_[number % threads].poller, EPOLL_CTL_ADD, ports_[number].device, &event);
  }
  for (Carrier& carrier : carriers_) {
    threads_.emplace_back([this, &carrier](const std::stop_token& stop) { carry(stop, carrier); });
  }
}

void Switch::change(Settings settings) {
  settings_ = std::make_shared<const Settings>(std::move(settings));
}

nlohmann::json Switch::take_counts() {
  nlohmann::json counts = nlohmann::json::array();
  for (Port& port : ports_) {
    counts.push_back({{"packets", port.packets.exchange(0)},
                      {"bytes", port.bytes.exchange(0)},
                      {"data_packets", port.data_packets.exchange(0)},
                      {"connections", port.connections.exchange(0)},
                      {"dropped", port.dropped.exchange(0)},
                      {"lost", port.lost.exchange(0)},
                      {"cut", port.cut.exchange(0)},
                      {"received", port.received.exchange(0)},
                      {"late_us", port.late_us.exchange(0)}});
  }
  return counts;
}

void Switch::carry(const std::stop_token& stop, Carrier& carrier) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<epoll_event> events(ports_.size());
  std::vector<std::uint8_t> buffer(1 << 16);
  while (!stop.stop_requested()) {
    const auto tick = Clock::now();
    const auto settings = settings_.load();
    const int ready = epoll_wait(carrier.poller, events.data(), static_cast<int>(events.size()), 0);
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      const std::size_t from = event.data.u64;
      // On average a packet waits half a tick to be read, and as long again to be written.
      const auto sent = Clock::now() - kTick;
      for (int reads = 0; reads < kMostReadsInATick; ++reads) {
        const ssize_t size = read(ports_[from].device, buffer.data(), buffer.size());
        if (size < 0) break;
        if (std::cmp_less(size, kIpHeader) || buffer[0] >> 4 != 4) continue;
        const std::size_t to = (buffer[18] << 8 | buffer[19]) - std::size_t{1};
        if (to >= ports_.size()) continue;
        send(carrier, *settings, from, {sent, to, {buffer.begin(), buffer.begin() + size}});
      }
    }
    receive(carrier, *settings);
    std::this_thread::sleep_until(tick + kTick);
  }
}

void Switch::send(Carrier& carrier, const Settings& settings, std::size_t from, Packet packet) {
  const Line& line = settings.lines[from];
  Port& port = ports_[from];
  if (!is_heartbeat(packet.bytes)) {
    ++port.packets;
    port.bytes += packet.bytes.size();
    if (const auto segment = segment_in(packet.bytes); !segment.empty()) {
      if (segment.size() > std::size_t{4} * (segment[12] >> 4)) ++port.data_packets;
      if ((segment[13] & (TH_SYN | TH_ACK)) == TH_SYN) ++port.connections;
    }
    const auto passed = pass(line.up, port.up_free, packet.due, packet.bytes.size());
    if (!passed) return static_cast<void>(++port.dropped);
    packet.due = *passed;
    if (std::bernoulli_distribution(line.loss)(carrier.random)) {
      return static_cast<void>(++port.lost);
    }
  }
  if (line.unreachable[packet.to]) return static_cast<void>(++port.cut);
  packet.due += settings.delay(from, packet.to);
  Carrier& next = carriers_[packet.to % carriers_.size()];
  const std::scoped_lock lock(next.mutex);
  next.inbox.push_back(std::move(packet));
}

void Switch::receive(Carrier& carrier, const Settings& settings) {
  std::vector<Packet> fresh;
  {
    const std::scoped_lock lock(carrier.mutex);
    fresh.swap(carrier.inbox);
  }
  for (Packet& packet : fresh) carrier.travelling.emplace(packet.due, std::move(packet));

  const auto now = Clock::now();
  while (!carrier.travelling.empty() && carrier.travelling.begin()->first <= now) {
    auto entry = carrier.travelling.extract(carrier.travelling.begin());
    const Packet& packet = entry.mapped();
    Port& port = ports_[packet.to];
    const auto passed =
        is_heartbeat(packet.bytes)
            ? packet.due
            : pass(settings.lines[packet.to].down, port.down_free, packet.due, packet.bytes.size());
    if (passed) {
      entry.key() = *passed;
      carrier.queued.insert(std::move(entry));
    } else {
      ++port.dropped;
    }
  }
  while (!carrier.queued.empty() && carrier.queued.begin()->first <= now) {
    const auto entry = carrier.queued.extract(carrier.queued.begin());
    const Packet& packet = entry.mapped();
    Port& port = ports_[packet.to];
    if (!is_heartbeat(packet.bytes)) {
      ++port.received;
      port.late_us += (Clock::now() - entry.key()) / 1us;
    }
    std::ignore = write(port.device, packet.bytes.data(), packet.bytes.size());
  }
}

}  // namespace lh::fabric
