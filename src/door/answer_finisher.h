#pragma once

#include <list>

#include "base/file_descriptor.h"
#include "control/control.h"
#include "door/pump.h"

namespace lh {

// A visitor who reads slowly looks like one who has stopped. `run` must not reset the first, nor
// let the second keep its server from being started again. So it leaves the rest of their answers
// to the client, which outlives it. No timer ends one there: only a lack of memory does, and those
// who have stopped go before any who is seen to read. Half of the open files bound their number.
class AnswerFinisher {
 public:
  static constexpr std::size_t kMostBytes = std::size_t{256} << 20;

  AnswerFinisher(SystemLoop& loop, ControlServer& control);
  ~AnswerFinisher();

 private:
  struct Answer;
  using Place = std::list<Answer>::iterator;
  void expect(bool is_whole, const Reply& reply);
  void receive(Place answer);
  void make_room();
  void send(Place answer);
  void close_once_delivered(Place answer);

  SystemLoop& loop_;
  std::list<Answer> answers_;
};

// Has the client in `state` write `rest` to `socket`, and then end or reset it. False if it will
// not.
bool leave_to_client(const Path& state, int socket, const Pump::Rest& rest);

}  // namespace lh
