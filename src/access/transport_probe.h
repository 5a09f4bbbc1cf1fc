#pragma once

#include "access/transport.h"
#include "runtime/loop.h"

namespace lh {

// Finds out whether a bridge's transport still takes connections, which its kernel does even while
// it is frozen. It dials, ends its side at once, and waits for the program to read that end.
class TransportProbe {
 public:
  TransportProbe(Loop& loop, Transport& transport, std::string method);

  std::optional<std::string> trouble() const;

 private:
  void look();
  bool was_taken();

  Loop& loop_;
  const Transport& transport_;
  const std::string method_;
  std::unique_ptr<Socket> socket_;
  bool connected_ = false;
  // Looks and not time, so that a bridge that was frozen does not blame its transport.
  int since_dial_ = 0;
  Lifetime lifetime_;
};

}  // namespace lh
