#pragma once

#include "capi/engine.h"

// Checks what an application has passed, and copies it. Each throws UsageError or Problem.
namespace lh::capi {

// A later release's option must not be ignored, since safety may rest on it.
void require_unused(std::span<void* const> reserved);
Settings read_settings(const lh_node_options* options);
// `as` is the listener that the options name, if any.
Destination read_destination(const char* address, int port, const lh_dial_options& options,
                             const Listener* as);
ServiceKey read_address(const char* address);
std::uint16_t read_port(int port);
Secret read_secret(const char* text);
DhPublic read_public_key(const char* text);

template <class Value>
Value& required(Value* pointer, const std::string& name) {
  if (pointer == nullptr) throw Problem(LH_MISUSE, name + " is NULL");
  return *pointer;
}

lh_text text_of(std::string_view text);

}  // namespace lh::capi
