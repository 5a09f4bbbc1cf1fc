#include "capi/engine.h"

#include <nlohmann/json.hpp>

#include "base/backoff.h"
#include "base/error.h"

namespace lh::capi {
namespace {

// For an application that dials, and then only waits for an event.
constexpr Duration kAwaitRequest = 5ms;
constexpr Duration kLongestDelivery = 5s;
// Readiness has many causes and no one event, so it is looked for, ever more seldom.
constexpr Duration kFirstLook = 10ms;
constexpr Duration kSlowestLook = 2s;
constexpr int kLooksAtOnePace = 100;

}  // namespace

Engine::Engine(SystemLoop& loop, std::shared_ptr<Hub> hub, Settings settings)
    : loop_(loop),
      hub_(std::move(hub)),
      settings_(std::move(settings)),
      node_(loop, settings_.state, settings_.access) {}

Engine::~Engine() {
  fail_dials({LH_CLOSED, "the node has stopped"});
  for (const auto& [name, served] : services_) {
    if (served.listener) served.listener->abandon();
  }
}

Path Engine::folder(std::string_view role) const {
  make_private_folder(settings_.state / role);
  return settings_.state / role;
}

Keyring& Engine::keyring() { return node_.keyring(settings_.state / "client"); }

Client& Engine::client() {
  if (node_.client() != nullptr) return *node_.client();
  Client::Options options;
  options.origin.network = settings_.network;
  return node_.start_client(folder("client"), options);
}

Json Engine::status() {
  return {{"asleep", node_.is_asleep()},
          {"client", node_.client() != nullptr ? node_.client()->status() : Json()},
          {"host", host_status()}};
}

void Engine::dial(const Destination& destination, const std::shared_ptr<Stream>& stream) {
  if (node_.is_asleep()) return stream->fail(Problem(Failure{Fault::kAsleep}));
  Dialling& dialling = dials_.try_emplace(stream.get(), loop_, stream).first->second;
  const Task follow = [this, destination, &dialling] {
    if (dialling.stream->was_reset()) return end_dial(*dialling.stream);
    if (!dialling.call) place_call(destination, dialling);
  };
  stream->on_change = follow;
  dialling.start.start(kAwaitRequest, follow);
}

void Engine::place_call(const Destination& destination, Dialling& dialling) try {
  const auto stream = dialling.stream;
  Call& call = *(dialling.call = client().connect(destination));
  call.early_bytes = [stream] { return stream->unsent(Dialect::kMostHeld); };
  call.on_open = [this, stream, &call] {
    const auto ended = dials_.extract(stream.get());
    call.attach(stream->open_pipe(loop_, call.sent_early()));
  };
  call.on_failed = [this, stream](const Failure& failure) {
    stream->fail(Problem(failure));
    end_dial(*stream);
  };
} catch (const std::exception&) {
  dialling.stream->fail(Problem::current());
  end_dial(*dialling.stream);
}

void Engine::end_dial(const Stream& stream) {
  dials_.extract(&stream).mapped().stream->on_change = nullptr;
}

void Engine::fail_dials(const Problem& problem) {
  while (!dials_.empty()) {
    dials_.begin()->second.stream->fail(problem);
    end_dial(*dials_.begin()->first);
  }
}

std::optional<std::string> Engine::client_trouble(Object& waiter) {
  return watch([&origin = client().origin()] { return origin.trouble(); }, waiter);
}

std::optional<std::string> Engine::watch(const Trouble& trouble, Object& waiter) {
  auto why = node_.is_asleep() ? "the node is asleep" : trouble();
  if (!why) return why;
  waiters_[&waiter] = trouble;
  // One caller who keeps asking must not put off the others' look.
  if (next_look_.deadline() > loop_.now() + kFirstLook) look_later(0);
  return why;
}

void Engine::look_later(std::int64_t looks) {
  next_look_.start(doubled(kFirstLook, looks / kLooksAtOnePace, kSlowestLook), [this, looks] {
    std::erase_if(waiters_, [this](const auto& waiter) {
      if (node_.is_asleep() || waiter.second()) return false;
      waiter.first->announce();
      return true;
    });
    if (!waiters_.empty()) look_later(looks + 1);
  });
}

void Engine::sleep() {
  node_.sleep();
  // Those that had yet to place their calls.
  fail_dials(Problem(Failure{Fault::kAsleep}));
}

void Engine::leave() {
  const bool has_joined = node_.client() != nullptr || node_.host() != nullptr;
  if (node_.is_asleep() || !has_joined) return loop_.stop();
  await_delivery(loop_.now() + kLongestDelivery);
}

void Engine::await_delivery(Time deadline) {
  if (hub_->undelivered > 0 && loop_.now() < deadline)
    return leaving_.start(kFirstLook, [this, deadline] { await_delivery(deadline); });
  drain_host();
  leaving_.start(kLastWords, [this] { loop_.stop(); });
}

}  // namespace lh::capi
