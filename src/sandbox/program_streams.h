#pragma once

#include <map>

#include "runtime/close_notices.h"
#include "sandbox/enclosure.h"
#include "session/pipe.h"

namespace lh {

// For a quiet connection that something which the program left behind keeps open.
inline constexpr Duration kLongestQuiet = 60s;

// Keeps account of the connections that the programs in an Enclosure make to services. One is lost
// if it ends without a receipt for every byte that its program wrote, and the program cannot
// be told, since either side has ended it. The alert with which TLS closes needs no receipt.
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
  // Whether each that is still open has a receipt for all that has been taken from it.
  bool all_confirmed() const;
  std::size_t lost() const { return lost_; }

 private:
  class ProgramPipe;
  // The program's own port, and the address and port that it dialled.
  using Key = std::tuple<std::uint16_t, std::uint32_t, std::uint16_t>;
  void take_notice(const ClosedSocket& closed);

  SystemLoop& loop_;
  FileDescriptor diagnostics_;
  std::unique_ptr<CloseNotices> notices_;
  std::multimap<Key, ProgramPipe*> pipes_;
  std::size_t lost_ = 0;
  bool program_ended_ = false;
  bool cut_off_ = false;
};

}  // namespace lh
