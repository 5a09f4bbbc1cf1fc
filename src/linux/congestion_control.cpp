#include "linux/congestion_control.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

namespace lh {

std::string prefer_bbr(int descriptor) {
  constexpr std::string_view kBbr = "bbr";
  std::array<char, 32> present{};
  socklen_t size = present.size() - 1;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, present.data(), &size) != 0) return {};
  // A later BBR, which the operator has chosen, is left alone.
  const bool changed =
      !std::string_view(present.data()).starts_with(kBbr) &&
      setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) == 0;
  return std::string(changed ? kBbr : present.data());
}

std::string best_congestion_control() {
  const int opened = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  std::string name = prefer_bbr(opened);
  close(opened);
  return name;
}

}  // namespace lh
