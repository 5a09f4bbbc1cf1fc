#pragma once

#include <deque>
#include <map>
#include <set>

#include "linux/close_notices.h"
#include "sandbox/enclosure.h"
#include "session/pipe.h"

namespace lh {

// How long a connection that moves nothing is waited for, once the program has ended.
inline constexpr Duration kLongestQuiet = 60s;

// Keeps account of the connections that the programs in an Enclosure make to services. One is lost
// if it ends without a receipt for every byte that its program wrote, and the program cannot
// be told, since either side has ended it. docs/commands.md lists what is only in doubt.
class ProgramStreams {
 public:
  // It must outlive its pipes. Throws Error.
  ProgramStreams(SystemLoop& loop, const Enclosure& enclosure);

  // For a connection that was meant for `meant`, and redirected to us.
  std::unique_ptr<Pipe> watch(std::unique_ptr<Socket> socket, const Endpoint& meant);
  // From now on no loss can be told, whoever holds the connection.
  void program_ended();
  // Each connection takes no more than has been written, and is reset once that has its receipt.
  void cut_off();
  struct Verdict {
    std::size_t losses = 0;
    // Each reason for doubt, in words for the user.
    std::set<std::string_view> doubts;

    void add(const Verdict& other);
  };
  // Of all connections, with those that are still open.
  Verdict verdict() const;
  const Verdict& verdict_of_ended() const { return past_; }
  // The losses of those that have ended so far count only as a doubt.
  void soften_past();

 private:
  class ProgramPipe;
  // The program's own port, and the address and port that it dialled.
  using Key = std::tuple<std::uint16_t, std::uint32_t, std::uint16_t>;
  void take_notice(const ClosedSocket& closed);

  struct Request;
  bool note_repeat(const Request& repeat);

  SystemLoop& loop_;
  FileDescriptor diagnostics_;
  FileDescriptor tracker_;
  std::vector<std::unique_ptr<CloseNotices>> notices_;
  std::multimap<Key, ProgramPipe*> pipes_;
  // The last few that met a service's end.
  std::deque<std::shared_ptr<Request>> crossed_;
  Verdict past_;
  enum class Stage : std::uint8_t { kRunning, kProgramEnded, kCutOff } stage_ = Stage::kRunning;
};

}  // namespace lh
