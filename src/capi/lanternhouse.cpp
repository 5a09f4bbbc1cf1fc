// The exported functions, but for listeners'. Each finds its objects, checks its arguments, and
// passes the call on.
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "capi/border.h"
#include "crypto/client_key_text.h"
#include "system/descriptors.h"

namespace lh::capi {
namespace {

void require_buffer(const void* bytes, std::size_t size) {
  if (bytes == nullptr && size > 0) throw UsageError("the buffer is NULL");
  if (size > PTRDIFF_MAX) throw UsageError("the size is negative");
}

int on_node(lh_node* node, const std::function<void(Engine&)>& work) noexcept {
  return run([&] { find(node)->call(work); });
}

void silence_log() {
  log::divert([](std::string_view /*line*/) {});
}

// Standard error is the application's.
[[maybe_unused]] const bool kSilenced = (silence_log(), true);

}  // namespace

extern "C" {

const char* lh_version() { return LH_VERSION; }

const char* lh_error_name(int error) { return name_of(error); }

const char* lh_last_error() { return last_problem().why.data(); }

int lh_retry_after() { return static_cast<int>(last_problem().retry_after.count()); }

int lh_log_to(int descriptor) {
  return run([&] {
    if (descriptor == -1) return silence_log();
    const auto copy = std::make_shared<FileDescriptor>(copy_descriptor(descriptor));
    if (!*copy) throw UsageError("that descriptor is not open");
    // A reader that has stopped must not stop the nodes.
    log::divert([copy](std::string_view line) { write_if_room(copy->get(), line); });
  });
}

int lh_node_open(const lh_node_options* options, lh_node** node) {
  const auto start = [&] { return std::make_shared<NodeThread>(read_settings(options)); };
  return produce(node, [&] { return handle_of<lh_node>(handles::add_node(start)); });
}

int lh_node_close(lh_node* node) {
  return run([&] {
    const auto closing = find(node, handles::take);
    handles::abandon_all(*closing->hub());
    closing->abandon();
    const Fate fate = closing->hub()->fate();
    if (fate == Fate::kLost)
      throw Problem(LH_RESET, "the node is closed, but a stream's last bytes may not have arrived");
    if (fate == Fate::kInDoubt) throw Problem(LH_IN_DOUBT, kUnseenReading);
  });
}

int lh_node_ready(lh_node* node, int timeout_ms) {
  return exported([&] {
    const auto found = find(node);
    return found->await_ready(
        *found, [&](Engine& engine) { return engine.client_trouble(*found); },
        Deadline(timeout_ms));
  });
}

ptrdiff_t lh_node_status(lh_node* node, char* json, size_t size) {
  return exported([&] {
    require_buffer(json, size);
    std::string text;
    find(node)->call([&](Engine& engine) {
      text = engine.status().dump(-1, ' ', false, Json::error_handler_t::replace);
    });
    if (size > 0) json[text.copy(json, size - 1)] = '\0';
    return std::ssize(text);
  });
}

int lh_node_sleep(lh_node* node) { return on_node(node, &Engine::sleep); }

int lh_node_wake(lh_node* node) {
  return on_node(node, [](Engine& engine) { engine.node().wake(); });
}

int lh_node_network_changed(lh_node* node) {
  return on_node(node, [](Engine& engine) { engine.node().network_changed(); });
}

int lh_node_descriptor(lh_node* node) {
  return exported([&] { return find(node)->hub()->descriptor(); });
}

int lh_node_event(lh_node* node, int timeout_ms, lh_event* event) {
  return exported([&]() -> int {
    required(event, "the place for the event") = {};
    const auto taken = find(node)->hub()->take_event(Deadline(timeout_ms));
    if (!taken) return report({LH_AGAIN, "there is no event"});
    *event = *taken;
    return LH_OK;
  });
}

int lh_dial(lh_node* node, const char* address, int port, const lh_dial_options* options,
            lh_stream** stream) {
  return produce(stream, [&] {
    const auto found = find(node);
    const lh_dial_options given = options != nullptr ? *options : lh_dial_options{};
    const auto as = given.as != nullptr ? find(given.as) : nullptr;
    const Destination destination = read_destination(address, port, given, as.get());
    const auto made = std::make_shared<Stream>(found->hub());
    found->post([=](Engine& engine) { engine.dial(destination, made); });
    return add(made);
  });
}

int lh_stream_ready(lh_stream* stream, int timeout_ms) {
  return exported([&] { return find(stream)->await_open(Deadline(timeout_ms)); });
}

ptrdiff_t lh_read(lh_stream* stream, void* bytes, size_t size, int timeout_ms) {
  return exported([&] {
    require_buffer(bytes, size);
    if (size == 0) throw UsageError("a read of no bytes would look like the end");
    return find(stream)->read({static_cast<std::uint8_t*>(bytes), size}, Deadline(timeout_ms));
  });
}

ptrdiff_t lh_write(lh_stream* stream, const void* bytes, size_t size, int timeout_ms) {
  return exported([&] {
    require_buffer(bytes, size);
    return find(stream)->write({static_cast<const std::uint8_t*>(bytes), size},
                               Deadline(timeout_ms));
  });
}

int lh_shutdown(lh_stream* stream) {
  return run([&] { find(stream)->shut_down(); });
}

int lh_flush(lh_stream* stream, int timeout_ms) {
  return exported([&] { return find(stream)->flush(Deadline(timeout_ms)); });
}

int lh_delivered(lh_stream* stream, uint64_t* bytes) {
  return produce(bytes, [&] { return find(stream)->bytes_up_to(Fate::kRead); });
}

int lh_arrived(lh_stream* stream, uint64_t* bytes) {
  return produce(bytes, [&] { return find(stream)->bytes_up_to(Fate::kInDoubt); });
}

int lh_mark_read(lh_stream* stream, uint64_t bytes) {
  return run([&] { find(stream)->mark_read(bytes); });
}

int lh_stream_key(lh_stream* stream, lh_text* public_key) {
  return produce(public_key, [&] {
    const auto client = find(stream)->client();
    return text_of(client ? format_client_key(*client) : "");
  });
}

int lh_close(lh_stream* stream) {
  return run([&] { find(stream, handles::take)->close(); });
}

int lh_reset(lh_stream* stream) {
  return run([&] { find(stream, handles::take)->reset(); });
}

int lh_key_generate(lh_text* secret_key) {
  return produce(secret_key, [] { return text_of(to_hex(Secret::generate().bytes)); });
}

int lh_key_public(const char* secret_key, lh_text* public_key) {
  return produce(public_key, [&] {
    return text_of(format_client_key(DhKey(read_secret(secret_key)).public_key()));
  });
}

int lh_key_of_address(const char* address, lh_text* public_key) {
  return produce(public_key,
                 [&] { return text_of(format_client_key(client_key_of(read_address(address)))); });
}

int lh_key_store(lh_node* node, const char* address, const char* secret_key, lh_text* public_key) {
  lh_text unwanted;
  return produce(public_key != nullptr ? public_key : &unwanted, [&] {
    const ServiceKey service = read_address(address);
    std::optional<Secret> wanted;
    if (secret_key != nullptr) wanted = read_secret(secret_key);
    DhPublic stored;
    find(node)->await([&](Engine& engine, const DiskDone& done) {
      engine.keyring().store(service, wanted, [&stored, done](auto& failure, const DhPublic& key) {
        stored = key;
        done(failure);
      });
    });
    return text_of(format_client_key(stored));
  });
}

int lh_key_forget(lh_node* node, const char* address) {
  return run([&] {
    find(node)->await([service = read_address(address)](Engine& engine, const DiskDone& done) {
      engine.keyring().forget(service, [done](auto& failure, auto /*erasure*/) { done(failure); });
    });
  });
}

}  // extern "C"

}  // namespace lh::capi
