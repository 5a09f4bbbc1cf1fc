#include "capi/problem.h"

#include <algorithm>

#include "system/state_folder.h"

namespace lh::capi {
namespace {

struct Named {
  lh_error error;
  std::string_view name;
};

constexpr auto kNames = std::to_array<Named>({
    {LH_OK, "ok"},
    {LH_AGAIN, "again"},
    {LH_MISUSE, "misuse"},
    {LH_CLOSED, "closed"},
    {LH_RESET, "reset"},
    {LH_FAILED, "failed"},
    {LH_IN_USE, "in_use"},
    {LH_IN_DOUBT, "in_doubt"},
    {LH_NOT_FOUND, "not_found"},
    {LH_BAD_DESCRIPTOR, "bad_descriptor"},
    {LH_OFFLINE, "offline"},
    {LH_RENDEZVOUS_FAILED, "rendezvous_failed"},
    {LH_KEY_MISSING, "key_missing"},
    {LH_KEY_REJECTED, "key_rejected"},
    {LH_BAD_ADDRESS, "bad_address"},
    {LH_TIMEOUT, "timeout"},
    {LH_BUSY, "busy"},
    {LH_NO_QUORUM, "no_quorum"},
    {LH_REFUSED, "refused"},
    {LH_NOT_LANTERN, "not_lantern"},
    {LH_CLIENT_FULL, "client_full"},
    {LH_OVERLOADED, "overloaded"},
    {LH_UPGRADE, "upgrade"},
    {LH_ASLEEP, "asleep"},
    {LH_RETIRED, "retired"},
});

lh_error error_of(Fault fault) {
  const auto* found = std::ranges::find(kNames, describe(fault).name, &Named::name);
  return found != kNames.end() ? found->error : LH_FAILED;
}

// It has no destructor, since an application may call from its own, after the thread's have run.
thread_local LastProblem last;

}  // namespace

Problem::Problem(const Failure& failure) : Problem(error_of(failure.fault), failure.message()) {
  retry_after = failure.retry_after;
}

Problem Problem::current() {
  try {
    throw;
  } catch (const Problem& problem) {
    return problem;
  } catch (const UsageError& error) {
    return {LH_MISUSE, error.what()};
  } catch (const FolderInUse& error) {
    return {LH_IN_USE, error.what()};
  } catch (const std::exception& error) {
    return {LH_FAILED, error.what()};
  }
}

const char* name_of(int error) {
  const auto* found = std::ranges::find(kNames, error, &Named::error);
  return found != kNames.end() ? found->name.data() : "unknown";
}

int report(const Problem& problem) {
  last.why[std::string_view(problem.what()).copy(last.why.data(), last.why.size() - 1)] = '\0';
  last.retry_after = problem.retry_after;
  return problem.error;
}

const LastProblem& last_problem() { return last; }

}  // namespace lh::capi
