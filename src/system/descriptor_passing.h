#pragma once

// Over a Unix socket. -1 stands for none.
namespace lh {

void send_descriptor(int channel, int descriptor);
int receive_descriptor(int channel);
// Whether one comes next, on a channel that otherwise carries text. It does not wait.
bool is_descriptor_next(int channel);

}  // namespace lh
