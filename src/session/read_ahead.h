#pragma once

#include <list>

#include "session/budget.h"
#include "session/pipe.h"

// A first flight, or a line that has slowed, can leave minutes of data in flight. A server that was
// not read until all that had arrived would give its visitor up. So while records arrive, each
// stream that waits for the path reads slightly less than its part of them into a buffer. The
// wire sees nothing of that. See journal/steady-progress.md.
namespace lh::session {

// Decides how much, for one session.
class ReadAheadPace {
 public:
  // How many records arrived in the round that this ends, or 0 if that goes on. `arrived` counts
  // all of the session's, modulo 2^32.
  std::size_t end_round(Time now, std::uint32_t arrived);
  // The bytes to read for them: less than has left, so that the buffers empty again. Some of what
  // two circuits carry is repeats, which leave no buffer.
  static std::size_t bytes_for(std::size_t records, bool by_two_circuits);
  // The part of those that each of the streams which wait is to read.
  static std::size_t share(std::size_t bytes, std::size_t waiting);

 private:
  Time round_began_;
  std::uint32_t arrived_ = 0;
};

// What has been read from one pipe and not yet sent, and then how that reading ended.
class ReadAhead {
 public:
  // If the budget drops its bytes, the next read fails.
  explicit ReadAhead(SessionBudget& budget);

  std::size_t size() const { return share_.held(); }
  void fill(Pipe& pipe, std::size_t most);
  // Gives what the pipe would have, had it not been read.
  Transfer read(Pipe& pipe, MutableBytes into);

 private:
  std::size_t take_from(Pipe& pipe, MutableBytes into);

  std::list<Bytes> chunks_;
  // Of the front chunk.
  std::size_t taken_ = 0;
  // A pipe may report a reset only once.
  std::optional<Transfer::Status> ending_;
  SessionBudget::Share share_;
};

}  // namespace lh::session
