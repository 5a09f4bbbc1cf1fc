#include "sandbox/terminal_return.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <termios.h>

#include "base/error.h"
#include "sandbox/call_filter.h"
#include "sandbox/child.h"
#include "system/descriptor_passing.h"

namespace lh {
namespace {

bool names_group_zero(const seccomp_notif& request) {
  pid_t group = -1;
  const iovec here{&group, sizeof group};
  const iovec there{std::bit_cast<void*>(static_cast<std::uintptr_t>(request.data.args[2])),
                    sizeof group};
  process_vm_readv(static_cast<pid_t>(request.pid), &here, 1, &there, 1, 0);
  return group == 0;
}

// The kernel stops a background job that makes this call, until it is given the terminal.
void await_foreground() { tcdrain(open_terminal().get()); }

}  // namespace

TerminalReturn::TerminalReturn(SystemLoop& loop) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw Error("cannot start a process: " + std::generic_category().message(errno));
  }
  childs_end_ = FileDescriptor(ends[1]);
  channel_.emplace(loop, ends[0]).when(Watch::kReadable, [this, &loop, channel = ends[0]] {
    requests_.emplace(loop, receive_descriptor(channel)).when(Watch::kReadable, [this] {
      answer();
    });
  });
}

void TerminalReturn::intercept() const {
  if (getpgrp() != 0 || !open_terminal()) return;
  scmp_filter_ctx filter = new_call_filter();
  seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ALLOW);
  const scmp_arg_cmp sets_group{.arg = 1, .op = SCMP_CMP_EQ, .datum_a = TIOCSPGRP};
  seccomp_rule_add_array(filter, SCMP_ACT_NOTIFY, SCMP_SYS(ioctl), 1, &sets_group);
  // It fails where a container's manager already intercepts calls, and the program runs without.
  if (seccomp_load(filter) == 0) send_descriptor(childs_end_.get(), seccomp_notify_fd(filter));
}

void TerminalReturn::answer() {
  Watch& requests = requests_.value();
  pollfd state{.fd = requests.descriptor(), .events = POLLIN};
  poll(&state, 1, 0);
  if (state.fd < 0 || (state.revents & POLLHUP) != 0) return;
  requests.when(Watch::kReadable, [this] { answer(); });
  seccomp_notif* request = nullptr;
  seccomp_notif_resp* response = nullptr;
  // Receiving would wait if there were no request.
  if ((state.revents & POLLIN) == 0 || seccomp_notify_alloc(&request, &response) != 0) return;
  if (seccomp_notify_receive(state.fd, request) == 0) {
    if (!std::exchange(asked_before_, true)) await_foreground();
    *response = {.id = request->id};
    if (!names_group_zero(*request)) response->flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    seccomp_notify_respond(state.fd, response);
  }
  seccomp_notify_free(request, response);
}

}  // namespace lh
