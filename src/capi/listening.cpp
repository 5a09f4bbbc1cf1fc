// The exported functions for listeners, which Windows does without.
#include "base/error.h"
#include "base/log.h"
#include "capi/border.h"
#include "crypto/text.h"
#include "directory/any_key.h"

namespace lh::capi {
namespace {

Readers readers_for(int admit) {
  if (admit == LH_ADMIT_ANYONE) return std::nullopt;
  if (admit == LH_ADMIT_ANY_KEY) return any_key();
  if (admit == LH_ADMIT_ALLOWED) return Readers(std::in_place);
  throw UsageError("admit is not an lh_admit");
}

ServiceConfig read_service(const lh_listen_options* options) {
  const lh_listen_options given = options != nullptr ? *options : lh_listen_options{};
  require_unused(given.reserved);
  ServiceConfig config;
  config.clients = readers_for(given.admit);
  if (given.name == nullptr) {
    config.key = given.secret_key != nullptr ? read_secret(given.secret_key) : Secret::generate();
    config.name = to_hex(ByteSpan(derive(*config.key, "listener name", {}).bytes).first(16));
    return config;
  }
  if (given.secret_key != nullptr) throw UsageError("give a name or a secret_key, and not both");
  config.name = lower_case(given.name);
  if (!is_service_name(config.name))
    throw UsageError("a name is 1 to 64 letters, digits, '-' and '_'");
  return config;
}

lh_listener* add(const std::shared_ptr<Listener>& listener) {
  const auto event = [](Id id) { return lh_event{.listener = handle_of<lh_listener>(id)}; };
  return event(handles::add(listener, event)).listener;
}

std::shared_ptr<NodeThread> node_of(const Listener& listener) {
  auto node = listener.node.lock();
  if (!node) throw Problem(LH_CLOSED, "the node has been closed");
  return node;
}

using ListChange = void(Host&, Listener&, const DhPublic&, const DiskDone&);

int change_list(lh_listener* listener, const char* public_key, ListChange change) noexcept {
  return run([&] {
    const auto found = find(listener);
    node_of(*found)->await([=, key = read_public_key(public_key)](Engine& engine, auto& done) {
      change(engine.host_of(*found), *found, key, done);
    });
  });
}

}  // namespace

extern "C" {

int lh_listen(lh_node* node, int port, const lh_listen_options* options, lh_listener** listener) {
  return produce(listener, [&] {
    const auto found = find(node);
    const std::uint16_t number = read_port(port);
    const ServiceConfig config = read_service(options);
    const auto made = std::make_shared<Listener>(found->hub(), config.name);
    made->node = found;
    found->await([&](Engine& engine, const DiskDone& done) { engine.prepare(config, done); });
    found->call([&](Engine& engine) { engine.listen(config, number, made); });
    return add(made);
  });
}

int lh_listener_address(lh_listener* listener, lh_text* address) {
  return produce(address, [&] { return text_of(format_address(find(listener)->address)); });
}

int lh_listener_ready(lh_listener* listener, int timeout_ms) {
  return exported([&] {
    const auto found = find(listener);
    return node_of(*found)->await_ready(
        *found, [&](Engine& engine) { return engine.trouble(*found); }, Deadline(timeout_ms));
  });
}

int lh_accept(lh_listener* listener, int timeout_ms, lh_stream** stream) {
  return produce(stream, [&] {
    const auto accepted = find(listener)->accept(Deadline(timeout_ms));
    if (!accepted) throw Problem(LH_AGAIN, "no visitor is waiting");
    return add(accepted);
  });
}

int lh_listener_allow(lh_listener* listener, const char* public_key) {
  return change_list(
      listener, public_key, [](Host& host, auto& service, const auto& key, const auto& done) {
        host.allow(service.name(), {to_hex(key.bytes), key},
                   [done](const auto& failure, const auto& asked) {
                     if (const auto doubt = asked.doubt_of_allow(); doubt && !failure)
                       log::warning("{}", *doubt);
                     done(failure);
                   });
      });
}

int lh_listener_revoke(lh_listener* listener, const char* public_key) {
  return change_list(listener, public_key,
                     [](Host& host, auto& service, const auto& key, const auto& done) {
                       host.revoke(service.name(), to_hex(key.bytes), done);
                       service.turn_away(key);
                     });
}

int lh_listener_close(lh_listener* listener) {
  return run([&] {
    const auto closing = find(listener, handles::take);
    closing->abandon();
    node_of(*closing)->post([closing](Engine& engine) { engine.stop_listening(closing->name()); });
  });
}

}  // extern "C"

}  // namespace lh::capi
