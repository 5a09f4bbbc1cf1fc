#pragma once

#include "capi/arguments.h"
#include "capi/handles.h"
#include "capi/node_thread.h"

// What the exported functions share.
namespace lh::capi {

template <class Handle>
Handle* handle_of(Id id) {
  return reinterpret_cast<Handle*>(id);  // NOLINT(performance-no-int-to-ptr): it is never followed.
}

template <class Handle>
using ObjectOf =
    std::conditional_t<std::is_same_v<Handle, lh_node>, NodeThread,
                       std::conditional_t<std::is_same_v<Handle, lh_listener>, Listener, Stream>>;

template <class Handle>
auto find(Handle* handle, decltype(handles::find) look = handles::find) {
  using Kind = ObjectOf<Handle>;
  return std::static_pointer_cast<Kind>(look(reinterpret_cast<Id>(handle), typeid(Kind)));
}

inline lh_stream* add(const std::shared_ptr<Stream>& stream) {
  const auto event = [](Id id) { return lh_event{.stream = handle_of<lh_stream>(id)}; };
  return event(handles::add(stream, event)).stream;
}

// For a call that only succeeds or fails.
template <class Body>
int run(const Body& body) noexcept {
  return exported([&] {
    body();
    return LH_OK;
  });
}

// For one that fills in a result. A failure leaves that zeroed.
template <class Result, class Make>
int produce(Result* result, const Make& make) noexcept {
  Result made{};
  const int outcome = run([&] {
    required(result, "the place for the result");
    made = make();
  });
  if (result != nullptr) *result = made;
  wipe({reinterpret_cast<std::uint8_t*>(&made), sizeof(Result)});
  return outcome;
}

}  // namespace lh::capi
