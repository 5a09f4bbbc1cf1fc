#include "linux/fault_guard.h"

#include <pthread.h>
#include <ucontext.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdlib>

namespace lh {
namespace {

constexpr std::array kFaults{SIGBUS, SIGSEGV};

// A signal handler belongs to the process, so these cannot be passed to it.
thread_local sigjmp_buf* way_out = nullptr;
std::array<struct sigaction, kFaults.size()> usual_actions;

void on_fault(int number, siginfo_t* cause, void* interrupted) {
  const bool sent = cause->si_code <= 0;
  if (way_out != nullptr && !sent) {
    // A jump skips the return that would unblock the next fault.
    pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(interrupted)->uc_sigmask, nullptr);
    escape();
  }
  // On return the instruction runs again, and faults as if this had never been here.
  sigaction(number, &usual_actions.at(number == kFaults[0] ? 0 : 1), nullptr);
  if (sent) static_cast<void>(raise(number));
}

bool handle_faults() {
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (std::size_t i = 0; i < kFaults.size(); ++i) {
    sigaction(kFaults.at(i), &action, &usual_actions.at(i));
  }
  return true;
}

// Workers block every signal, and a fault that is blocked ends the process.
bool unblock_faults() {
  sigset_t faults;
  sigemptyset(&faults);
  for (const int number : kFaults) sigaddset(&faults, number);
  return pthread_sigmask(SIG_UNBLOCK, &faults, nullptr) == 0;
}

}  // namespace

// NOLINTBEGIN(cert-err52-cpp): an exception cannot leave a signal handler.
bool survives(void (*call)(const void*), const void* context) {
  [[maybe_unused]] static const bool handled = handle_faults();
  [[maybe_unused]] thread_local const bool unblocked = unblock_faults();
  sigjmp_buf here;
  if (sigsetjmp(here, 0) == 0) {
    way_out = &here;
    call(context);
    way_out = nullptr;
    return true;
  }
  way_out = nullptr;
  return false;
}

void escape() {
  if (way_out == nullptr) std::abort();
  siglongjmp(*way_out, 1);
}
// NOLINTEND(cert-err52-cpp)

}  // namespace lh
