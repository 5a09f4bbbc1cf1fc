#pragma once

#include "system/system_loop.h"

namespace lh {

// Takes the callers of a listening socket, a few in each turn of the loop.
class Acceptor {
 public:
  // A failure, such as for lack of files, leaves the socket readable, so it needs a pause.
  enum class Outcome : std::uint8_t { kGoOn, kNoneLeft, kFailed };

  // `accept_one` may destroy this.
  Acceptor(SystemLoop& loop, std::function<Outcome()> accept_one)
      : accept_one_(std::move(accept_one)), pause_(loop) {}

  // That must last until `stop`, or as long as this.
  void start(Watch& listening);
  void stop();

 private:
  void accept_some(Watch& listening);

  const std::function<Outcome()> accept_one_;
  Timer pause_;
  Lifetime started_;
};

}  // namespace lh
