#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "linux/system_socket.h"

namespace lh {
namespace {

FileDescriptor tcp_socket() { return FileDescriptor(socket(AF_INET, SOCK_STREAM, 0)); }

Endpoint endpoint_of(const FileDescriptor& bound) {
  sockaddr_in raw{};
  socklen_t size = sizeof raw;
  getsockname(bound.get(), reinterpret_cast<sockaddr*>(&raw), &size);
  return {Endpoint::parse("127.0.0.1:0")->ip, ntohs(raw.sin_port)};
}

TEST(Backlog, IsSeenToBeFullForACallerWhoseLastConnectionLingers) {
  sockaddr_in raw{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* const address = reinterpret_cast<sockaddr*>(&raw);
  const FileDescriptor listener = tcp_socket();
  ASSERT_EQ(bind(listener.get(), address, sizeof raw), 0);
  ASSERT_EQ(listen(listener.get(), 0), 0);
  const Endpoint server = endpoint_of(listener);
  raw.sin_port = htons(server.port);

  FileDescriptor first = tcp_socket();
  ASSERT_EQ(connect(first.get(), address, sizeof raw), 0);
  const Endpoint caller = endpoint_of(first);
  close(accept(listener.get(), nullptr, nullptr));
  first = FileDescriptor();
  const FileDescriptor diagnostics(open_diagnostics());
  EXPECT_FALSE(is_backlog_full(diagnostics.get(), server, caller));

  const FileDescriptor second = tcp_socket();
  ASSERT_EQ(connect(second.get(), address, sizeof raw), 0);
  pollfd waiting{listener.get(), POLLIN};
  ASSERT_EQ(poll(&waiting, 1, -1), 1);
  EXPECT_TRUE(is_backlog_full(diagnostics.get(), server, caller));
}

}  // namespace
}  // namespace lh
