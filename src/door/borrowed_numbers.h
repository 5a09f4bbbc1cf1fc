#pragma once

#include "control/ask.h"

namespace lh {

// Numbers for an AddressBook, from the AddressNumbers of whichever client runs in `state`. It asks
// only when it has run out, and then until a client answers.
class BorrowedNumbers {
 public:
  static constexpr std::uint32_t kMostAtOnce = 1024;

  BorrowedNumbers(SystemLoop& loop, Path state) : loop_(loop), state_(std::move(state)) {}

  // After nothing, one of the callbacks follows.
  std::optional<std::uint32_t> next();

  Callback<> on_more;
  // The client has none to give, as when its disk is full or hung. The next call asks again.
  Callback<> on_none;

 private:
  void ask();
  void answered(const Json& answer);

  SystemLoop& loop_;
  const Path state_;
  // Only while it has run out, since the connection holds one of the client's files.
  std::optional<Question> question_;
  bool warned_ = false;
  std::uint32_t next_ = 0;
  std::uint32_t left_ = 0;
  // It starts small, since most programs want one address, and what is left over is never used.
  std::uint32_t batch_ = 4;
};

}  // namespace lh
