#include "client/client.h"

#include <nlohmann/json.hpp>

#include "base/troubles.h"
#include "proxy/http_proxy.h"
#include "wire/codec.h"

namespace lh {
namespace {

// About 500 bytes each, and only for an operator who fetches that many services in one period.
constexpr std::size_t kMostFloors = 1 << 16;

}  // namespace

Client::Client(Loop& loop, const Options& options)
    : key_users_(options.key_users),
      keyring_(options.keyring),
      budget_(options.budget ? options.budget : std::make_shared<SessionBudget>()),
      files_(loop.files()),
      origin_(loop, options.origin),
      visits_(origin_, origin_.solvers(), *budget_, options.origin.state),
      floors_(kMostFloors),
      switchboard_(visits_),
      address_numbers_(loop, options.origin.state) {
  visits_.set_quick_connect(options.quick_connect);
  visits_.set_keyring(options.keyring);
  visits_.set_hello_in_lookup(options.hello_in_lookup);
  listen(socks_, options.socks,
         [replies = options.socks_replies] { return std::make_unique<Socks>(replies); });
  listen(http_, options.http, [] { return std::make_unique<HttpProxy>(); });
  origin_.on_colour_ready = [this](Colour colour) { visits_.mark_ready(colour); };
  origin_.on_ready = [this] {
    origin_.on_ready = nullptr;
    on_ready();
  };
}

void Client::listen(std::optional<Proxy>& proxy, const std::optional<Endpoint>& endpoint,
                    Proxy::MakeDialect make_dialect) {
  if (!endpoint) return;
  proxy.emplace(
      origin_.loop(), files_, *endpoint, std::move(make_dialect),
      [this](const Destination& destination) { return connect(destination); }, proxy_options());
}

Proxy::Options Client::proxy_options() {
  const auto names_for = [this](std::optional<UserId> user) -> KnownNames {
    if (is_trusted(user)) return names_;
    return {[](const NameParts& /*name*/) { return std::nullopt; }};
  };
  return {.next_number = [this] { return address_numbers_.take(1); },
          .await_number = std::bind_front(&AddressNumbers::await, &address_numbers_),
          .names_for = names_for};
}

bool Client::is_trusted(std::optional<UserId> user) const {
  return is_owner_or_root(user) || std::ranges::any_of(key_users_, [&](UserId allowed) {
           return allowed == user || allowed == kUnknownUser;
         });
}

// Each user has sessions and descriptors of their own, or one could ride on what another's key
// opened.
std::unique_ptr<Call> Client::connect(Destination destination) {
  Visitor& visitor = destination.visitor;
  if (const auto changes = keyring_ != nullptr ? keyring_->changes(visitor.service) : 0) {
    visitor.identity = hash("rekeyed identity", {wire::encode(changes), visitor.identity.bytes});
  }
  if (const auto user = destination.user; user && *user != own_user()) {
    // Two who are gone may have been two users.
    const Bytes name = *user == kGoneUser ? wire::encode(Random()()) : wire::encode(*user);
    visitor.identity = hash("user identity", {name, visitor.identity.bytes});
    visitor.keyless = !is_trusted(user);
  }
  return switchboard_.connect(destination);
}

std::unique_ptr<Fetch> Client::fetch(const ServiceKey& service) {
  return std::make_unique<Fetch>(visits_, floors_, service);
}

std::unique_ptr<Check> Client::check(const ServiceKey& service, std::optional<std::uint16_t> port) {
  return std::make_unique<Check>(visits_, service, port);
}

Json Client::status() const {
  auto trouble = origin_.roster().trouble();
  if (!trouble) trouble = origin_.trouble();
  Json status{{"healthy", !trouble}, {"trouble", trouble.value_or("")}};
  if (files_.left() == 0) {
    add_trouble(
        status,
        "it has no file for another stream; close some, or raise its limit, as with 'ulimit -n'");
  }
  if (socks_) status["socks"] = socks_->endpoint().to_string();
  if (http_) status["http"] = http_->endpoint().to_string();
  status.update(switchboard_.status());
  status["buffered_bytes"] = budget_->held();
  status.update(visits_.status());
  status.update(origin_.status());
  return status;
}

}  // namespace lh
