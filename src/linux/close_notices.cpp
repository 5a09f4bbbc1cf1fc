#include "linux/close_notices.h"

#include <netinet/in.h>
// After netinet/in.h, whose definitions they would otherwise repeat.
#include <linux/filter.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>

#include <bit>
#include <cstring>

#include "linux/raw_address.h"
#include "linux/system_socket.h"

namespace lh {
namespace {

constexpr int kRoomForNotices = 4 << 20;
constexpr std::uint32_t kMostParts = 31;
constexpr std::uint32_t kPortOffset = sizeof(nlmsghdr) + offsetof(inet_diag_msg, id.idiag_sport);

void set_filter(int netlink, std::vector<sock_filter> program) {
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  // An older filter must not stay.
  if (setsockopt(netlink, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
    set_option(netlink, SOL_SOCKET, SO_DETACH_FILTER, 0);
  }
}

std::optional<tcp_info> info_in(ByteSpan attributes) {
  for (rtattr head{}; attributes.size() >= sizeof head;) {
    std::memcpy(&head, attributes.data(), sizeof head);
    if (head.rta_len < sizeof head || head.rta_len > attributes.size()) break;
    if (head.rta_type == INET_DIAG_INFO) {
      tcp_info info{};
      std::memcpy(&info, attributes.subspan(sizeof head).data(),
                  std::min(sizeof info, head.rta_len - sizeof head));
      return info;
    }
    attributes =
        attributes.subspan(std::min<std::size_t>(RTA_ALIGN(head.rta_len), attributes.size()));
  }
  return std::nullopt;
}

// A wipe adds the widest window that the peer ever offered, and 2, to the count of unsent bytes.
// That window is no less than the last one, so this holds only if the count was 0.
bool had_sent_all(const tcp_info& wiped) {
  return wiped.tcpi_notsent_bytes == wiped.tcpi_snd_wnd + 2;
}

}  // namespace

std::unique_ptr<CloseNotices> CloseNotices::open(SystemLoop& loop, int netlink) {
  auto notices = std::make_unique<CloseNotices>();
  notices->socket_ = loop.adopt(netlink);
  set_option(netlink, SOL_SOCKET, SO_RCVBUF, kRoomForNotices);
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = (1U << (SKNLGRP_INET_TCP_DESTROY - 1U)) |
                                        (1U << (SKNLGRP_INET6_TCP_DESTROY - 1U))};
  if (bind(netlink, reinterpret_cast<const sockaddr*>(&groups), sizeof groups) != 0) return nullptr;
  notices->socket_->when_readable([self = notices.get()] { self->read(); });
  return notices;
}

void CloseNotices::narrow_to(const std::set<std::uint16_t>& ports) {
  std::vector<sock_filter> program{{BPF_LD | BPF_H | BPF_ABS, 0, 0, kPortOffset}};
  for (const std::uint16_t port : ports) {
    program.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, 1, port});
    program.push_back({BPF_RET | BPF_K, 0, 0, UINT32_MAX});
  }
  program.push_back({BPF_RET | BPF_K, 0, 0, 0});
  set_filter(descriptor_of(*socket_), std::move(program));
}

// The number is odd, since the kernel gives callers even ports.
std::uint32_t CloseNotices::parts_needed() const {
  int room = kRoomForNotices;
  socklen_t size = sizeof room;
  getsockopt(descriptor_of(*socket_), SOL_SOCKET, SO_RCVBUF, &room, &size);
  // The kernel doubles what it is asked for.
  return std::min<std::uint32_t>(2 * kRoomForNotices / room, kMostParts) | 1U;
}

void CloseNotices::narrow_to_part(std::uint32_t part, std::uint32_t parts) {
  set_filter(descriptor_of(*socket_), {{BPF_LD | BPF_H | BPF_ABS, 0, 0, kPortOffset},
                                       {BPF_ALU | BPF_MOD | BPF_K, 0, 0, parts},
                                       {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, part},
                                       {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
                                       {BPF_RET | BPF_K, 0, 0, 0}});
}

void CloseNotices::read() {
  socket_->when_readable([this] { read(); });
  struct {
    nlmsghdr header;
    inet_diag_msg socket;
  } head{};
  ByteArray<1024> notice{};
  // More are dropped, with no further error, until the queue has been emptied.
  bool missed = false;
  for (Transfer got; (got = socket_->read(notice)).status != Transfer::kWouldBlock;) {
    if (got.size <= sizeof head) {
      if (std::exchange(missed, true)) break;
      continue;
    }
    std::memcpy(&head, notice.data(), sizeof head);
    const inet_diag_sockid& id = head.socket.id;
    ClosedSocket closed{
        .cookie = std::bit_cast<std::uint64_t>(id.idiag_cookie),
        .own_port = ntohs(id.idiag_sport),
        .peer_address = ntohl(id.idiag_dst[head.socket.idiag_family == AF_INET ? 0 : 3]),
        .peer_port = ntohs(id.idiag_dport),
        .unread = head.socket.idiag_rqueue};
    if (const auto info = info_in(ByteSpan(notice).first(got.size).subspan(sizeof head))) {
      closed.written = info->tcpi_bytes_sent - info->tcpi_bytes_retrans + info->tcpi_notsent_bytes;
      closed.had_sent_all = had_sent_all(*info);
    }
    on_closed(closed);
  }
}

}  // namespace lh
