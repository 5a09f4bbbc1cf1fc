#pragma once

#include <atomic>
#include <functional>

#include "http/http_message.h"
#include "session/pipe.h"
#include "system/system_loop.h"

namespace lh::drop {

// What the socket between a visitor's stream and its thread cannot carry: whether an end was clean.
// Both hold it.
struct Ending {
  Ending() = default;
  Ending(const Ending&) = delete;
  Ending& operator=(const Ending&) = delete;
  ~Ending() {
    if (on_over) on_over(arrived);
  }

  // The thread has read a request's head.
  std::atomic<bool> asked = false;
  // How many bytes it has read and not refused. What it is still judging is not among them.
  std::atomic<std::uint64_t> accepted = 0;
  // The whole request is among them.
  std::atomic<bool> accepted_request = false;
  // The thread has written the whole response.
  std::atomic<bool> answered = false;
  // And the visitor has it.
  std::atomic<bool> arrived = false;
  // On either thread.
  std::function<void(bool arrived)> on_over;
};

// Whether it is whole, and brings nothing that a refusal would lose.
bool only_asks(const HttpMessage& request);

// The stream's end of that socket. It resets the stream if the thread leaves before it has
// answered.
std::unique_ptr<Pipe> pipe_to_site(std::unique_ptr<Socket> socket, std::shared_ptr<Ending> ending);

}  // namespace lh::drop
