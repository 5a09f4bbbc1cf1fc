#include "system/descriptor_passing.h"

#include <sys/socket.h>

#include <cstring>

#include "base/bytes.h"

namespace lh {
namespace {

// One byte, with room for one descriptor.
struct Parcel {
  Parcel() = default;
  Parcel(const Parcel&) = delete;
  Parcel& operator=(const Parcel&) = delete;

  std::uint8_t byte = 0;
  iovec content{&byte, 1};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &content,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace

void send_descriptor(int channel, int descriptor) {
  Parcel parcel;
  cmsghdr* header = CMSG_FIRSTHDR(&parcel.message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  if (descriptor < 0) parcel.message.msg_controllen = 0;
  sendmsg(channel, &parcel.message, MSG_NOSIGNAL);
}

bool is_descriptor_next(int channel) {
  std::uint8_t byte = 0;
  return recv(channel, &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 1 && byte == 0;
}

int receive_descriptor(int channel) {
  Parcel parcel;
  if (recvmsg(channel, &parcel.message, MSG_CMSG_CLOEXEC) != 1) return -1;
  int descriptor = -1;
  if (cmsghdr* header = CMSG_FIRSTHDR(&parcel.message)) {
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
  }
  return descriptor;
}

}  // namespace lh
