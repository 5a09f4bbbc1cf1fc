#pragma once

namespace lh {

// Some families of socket pass a network namespace by: AF_VSOCK leads to a virtual machine's host,
// and AF_BLUETOOTH to the air. This leaves the calling process, and all that it starts, only those
// that are known not to. It is for a child in an Enclosure, which it ends if it fails.
void restrict_socket_families();

}  // namespace lh
