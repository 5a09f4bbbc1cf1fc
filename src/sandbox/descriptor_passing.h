#pragma once

// Over a Unix socket. -1 stands for none.
namespace lh {

void send_descriptor(int channel, int descriptor);
int receive_descriptor(int channel);

}  // namespace lh
