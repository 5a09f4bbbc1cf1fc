#pragma once

#include <stdexcept>

#include "capi/lanternhouse.h"
#include "proxy/failure.h"

namespace lh::capi {

// Why a call of the C interface fails. It is thrown, and becomes the call's result at the border.
class Problem : public std::runtime_error {
 public:
  Problem(lh_error code, const std::string& why) : std::runtime_error(why), error(code) {}
  explicit Problem(const Failure& failure);
  // For the exception that is being handled.
  static Problem current();

  lh_error error;
  std::chrono::seconds retry_after{};
};

const char* name_of(int error);

struct LastProblem {
  std::array<char, 1024> why{};
  std::chrono::seconds retry_after{};
};
// Makes it this thread's last, and returns its code.
int report(const Problem& problem);
const LastProblem& last_problem();

// Runs the body of an exported function.
template <class Body>
auto exported(const Body& body) noexcept -> decltype(+body()) {
  try {
    return body();
  } catch (const std::exception&) {
    return report(Problem::current());
  }
}

}  // namespace lh::capi
