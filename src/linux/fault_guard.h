#pragma once

namespace lh {

// Runs `call(context)`, and returns false if it was cut short by a memory fault or by `escape`.
// Reading a mapped file faults if the file was truncated or the disk fails. No destructor runs for
// what is cut short, so it is only for calls into C. Any thread may use it, and it does not nest.
[[nodiscard]] bool survives(void (*call)(const void*), const void* context);

template <class Call>
[[nodiscard]] bool survives(const Call& call) {
  return survives([](const void* context) { (*static_cast<const Call*>(context))(); }, &call);
}

// Cuts short the call that this thread has under way in `survives`.
[[noreturn]] void escape();

}  // namespace lh
