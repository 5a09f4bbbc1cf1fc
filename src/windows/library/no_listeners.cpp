// In place of capi/listening.cpp and capi/engine_hosting.cpp.
#include <nlohmann/json.hpp>

#include "capi/border.h"
#include "windows/win32.h"

namespace lh::capi {
namespace {

template <class Result = int>
int refuse(Result* result = nullptr) {
  if (result != nullptr) *result = {};
  return run([] { refuse_linux_only("listening"); });
}

}  // namespace

Json Engine::host_status() { return {}; }

void Engine::drain_host() {}

extern "C" {

int lh_listen(lh_node* /*node*/, int /*port*/, const lh_listen_options* /*options*/,
              lh_listener** listener) {
  return refuse(listener);
}
int lh_listener_address(lh_listener* /*listener*/, lh_text* address) { return refuse(address); }
int lh_listener_ready(lh_listener* /*listener*/, int /*timeout_ms*/) { return refuse(); }
int lh_accept(lh_listener* /*listener*/, int /*timeout_ms*/, lh_stream** stream) {
  return refuse(stream);
}
int lh_listener_allow(lh_listener* /*listener*/, const char* /*public_key*/) { return refuse(); }
int lh_listener_revoke(lh_listener* /*listener*/, const char* /*public_key*/) { return refuse(); }
int lh_listener_close(lh_listener* /*listener*/) { return refuse(); }

}  // extern "C"

}  // namespace lh::capi
