#include "sandbox/redirection.h"

#include <netinet/in.h>
// After netinet/in.h, whose definitions they would otherwise repeat.
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <linux/netlink.h>

#include <bit>
#include <cstring>

#include "linux/system_socket.h"

namespace lh {
namespace {

constexpr std::uint16_t kQuestion = (NFNL_SUBSYS_CTNETLINK << 8U) | IPCTNL_MSG_CT_GET;

struct Head {
  nlmsghdr message;
  nfgenmsg family;
};

// Each part's size is a multiple of four, but for the last.
Bytes attribute(std::uint16_t type, std::initializer_list<ByteSpan> parts) {
  Bytes all(sizeof(nlattr));
  for (const ByteSpan part : parts) append(all, part);
  const nlattr head{static_cast<std::uint16_t>(all.size()), type};
  std::memcpy(all.data(), &head, sizeof head);
  all.resize(NLA_ALIGN(all.size()));
  return all;
}

// Empty if there is none.
ByteSpan value_in(ByteSpan attributes, std::uint16_t type) {
  for (nlattr head{}; attributes.size() >= sizeof head;) {
    std::memcpy(&head, attributes.data(), sizeof head);
    if (head.nla_len < sizeof head || head.nla_len > attributes.size()) break;
    if ((head.nla_type & NLA_TYPE_MASK) == type) {
      return attributes.first(head.nla_len).subspan(sizeof head);
    }
    attributes =
        attributes.subspan(std::min<std::size_t>(NLA_ALIGN(head.nla_len), attributes.size()));
  }
  return {};
}

// Asks for the connection whose replies go that way.
Bytes question(const Endpoint& from, const Endpoint& to) {
  const auto port = [](const Endpoint& end) {
    return std::bit_cast<ByteArray<2>>(htons(end.port));
  };
  const Bytes addresses =
      attribute(NLA_F_NESTED | CTA_TUPLE_IP, {attribute(CTA_IP_V4_SRC, {ByteSpan(from.ip).last(4)}),
                                              attribute(CTA_IP_V4_DST, {ByteSpan(to.ip).last(4)})});
  const Bytes ports = attribute(
      NLA_F_NESTED | CTA_TUPLE_PROTO,
      {attribute(CTA_PROTO_NUM, {ByteArray<1>{IPPROTO_TCP}}),
       attribute(CTA_PROTO_SRC_PORT, {port(from)}), attribute(CTA_PROTO_DST_PORT, {port(to)})});
  const Bytes tuple = attribute(NLA_F_NESTED | CTA_TUPLE_REPLY, {addresses, ports});
  const Head head{{.nlmsg_len = static_cast<std::uint32_t>(sizeof(Head) + tuple.size()),
                   .nlmsg_type = kQuestion,
                   .nlmsg_flags = NLM_F_REQUEST},
                  {.nfgen_family = AF_INET}};
  Bytes all = copy_of(std::bit_cast<ByteArray<sizeof head>>(head));
  append(all, tuple);
  return all;
}

}  // namespace

Endpoint original_caller(int tracker, const Socket& redirected) {
  Endpoint caller = caller_of(redirected);
  const Bytes asked = question(own_end_of(redirected), caller);
  if (send(tracker, asked.data(), asked.size(), 0) < 0) return caller;
  ByteArray<1024> answer{};
  const ssize_t size = recv(tracker, answer.data(), answer.size(), MSG_DONTWAIT);
  Head head{};
  std::memcpy(&head, answer.data(), sizeof head);
  if (std::cmp_less(size, sizeof head) || head.message.nlmsg_type == NLMSG_ERROR) return caller;
  const ByteSpan tuple =
      value_in(ByteSpan(answer).first(size).subspan(sizeof head), CTA_TUPLE_ORIG);
  const ByteSpan port = value_in(value_in(tuple, CTA_TUPLE_PROTO), CTA_PROTO_SRC_PORT);
  if (port.size() == sizeof caller.port) caller.port = load<std::uint16_t>(port);
  return caller;
}

}  // namespace lh
