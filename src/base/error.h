#pragma once

#include <stdexcept>

// Exceptions are for what the operator must fix, and end the command with their one line. Nothing
// that a peer sends may cause one.
namespace lh {

// A bad flag, file or address: exit status 2.
class UsageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Any other failure: exit status 1.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace lh
