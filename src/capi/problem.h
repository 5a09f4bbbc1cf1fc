#pragma once

#include <pthread.h>

#include <exception>
#include <memory>

#include "capi/lanternhouse.h"
#include "proxy/failure.h"

namespace lh::capi {

// Why a call of the C interface fails. It is thrown, and becomes the call's result at the border.
class Problem : public std::exception {
 public:
  Problem(lh_error code, const std::string& why)
      : error(code), why_(std::make_shared<const std::string>(why)) {}
  explicit Problem(const Failure& failure);
  // For the exception that is being handled.
  static Problem current();

  const char* what() const noexcept override { return why_->c_str(); }

  lh_error error;
  std::chrono::seconds retry_after{};

 private:
  // Copies cross threads, and ThreadSanitizer cannot see how std::runtime_error shares its text.
  std::shared_ptr<const std::string> why_;
};

const char* name_of(int error);

struct LastProblem {
  std::array<char, 1024> why{};
  std::chrono::seconds retry_after{};
};
// Makes it this thread's last, and returns its code.
int report(const Problem& problem);
const LastProblem& last_problem();

// A cancellation would unwind through the border, which ends the process.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, &before_); }

 private:
  int before_ = 0;
};

// Runs the body of an exported function.
template <class Body>
auto exported(const Body& body) noexcept -> decltype(+body()) {
  const Uncancellable uncancellable;
  try {
    return body();
  } catch (const std::exception&) {
    return report(Problem::current());
  }
}

}  // namespace lh::capi
