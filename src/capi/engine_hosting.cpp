// The host's half of Engine, which Windows does without.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "capi/engine.h"

namespace lh::capi {

Json Engine::host_status() { return node_.host() != nullptr ? host().status() : Json(); }

void Engine::drain_host() {
  if (node_.host() != nullptr) host().drain(0s, [] {});
}

Host& Engine::host() {
  if (node_.host() != nullptr) return *node_.host();
  Host::Options options;
  options.network = settings_.network;
  options.bandwidth = settings_.bandwidth;
  return node_.start_host(folder("host"), options);
}

void Engine::prepare(const ServiceConfig& config, const DiskDone& done) {
  remove_if_closed(config.name);
  if (services_.contains(config.name)) throw UsageError("a listener has that name or key already");
  host().prepare(config, done);
}

void Engine::listen(ServiceConfig config, std::uint16_t port,
                    const std::shared_ptr<Listener>& listener) {
  const std::string name = config.name;
  config.ports[port].built_in = [this, listener](const auto& /*alias*/, const auto& client) {
    return take_visitor(*listener, client);
  };
  config.ports[port].backlog_left = [listener] { return listener->backlog_left(); };
  const Identity& identity = host().add(config).identity();
  listener->address = identity.key();
  if (identity.secret()) listener->client_key = client_key_of(*identity.secret());
  Served& served = services_.try_emplace(name, loop_).first->second;
  served.listener = listener;
  const Task unused = served.lifetime.guard([this, name, &served] {
    served.removal.start(kLastWords, [this, name] { remove_if_closed(name); });
  });
  served.use = {nullptr, [hub = hub_, unused](void* /*none*/) { hub->post(unused); }};
}

std::unique_ptr<Pipe> Engine::take_visitor(Listener& listener,
                                           const std::optional<DhPublic>& client) {
  const auto stream = std::make_shared<Stream>(hub_, client);
  // A visitor may outlast its service, whose name another listener may have by now.
  const auto served = services_.find(listener.name());
  const bool is_open = served != services_.end() && served->second.listener.get() == &listener;
  auto pipe = stream->open_pipe(loop_, 0, is_open ? served->second.use : nullptr);
  if (is_open) return listener.offer(stream) ? std::move(pipe) : nullptr;
  // It was promised before the listener closed, and has nothing to wait for.
  stream->reset();
  return pipe;
}

void Engine::stop_listening(const std::string& name) {
  host().require(name).drain();
  Served& served = services_.at(name);
  waiters_.erase(served.listener.get());
  served.listener.reset();
  served.use.reset();
}

void Engine::remove_if_closed(const std::string& name) {
  const auto served = services_.find(name);
  if (served == services_.end() || served->second.listener) return;
  host().remove(name);
  services_.erase(served);
}

Host& Engine::host_of(const Listener& listener) {
  const auto served = services_.find(listener.name());
  if (served == services_.end() || served->second.listener.get() != &listener)
    throw Problem(LH_CLOSED, "the listener has been closed");
  return host();
}

std::optional<std::string> Engine::trouble(Listener& listener) {
  const Service& service = host_of(listener).require(listener.name());
  return watch([&service] { return service.trouble(); }, listener);
}

}  // namespace lh::capi
