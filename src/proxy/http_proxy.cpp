#include "proxy/http_proxy.h"

#include <fmt/core.h>

#include <charconv>

#include "crypto/address.h"
#include "crypto/text.h"
#include "proxy/error_page.h"
#include "proxy/http_exchange.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::uint16_t kHttpPort = 80;
constexpr std::uint16_t kHttpsPort = 443;
constexpr std::string_view kVersion = "HTTP/1.1 ";

}  // namespace

Dialect::Step HttpProxy::read(Bytes& input) {
  if (tunnelling() && !awaits_acceptance()) {
    if (input.empty()) return {};
    // No TLS record begins as GET does.
    if (input.front() == 'G') request_ = HttpMessage(HttpMessage::Kind::kRequest);
  }
  if (request_.stage() == HttpMessage::Stage::kHead) {
    input.erase(input.begin(), input.begin() + request_.take(input));
  }
  if (request_.stage() == HttpMessage::Stage::kHead) return {};
  const bool malformed = request_.stage() == HttpMessage::Stage::kMalformed;
  const auto port = malformed ? std::nullopt : read_target();
  if (!port) return {.reply = copy_of(bytes_of(bad_request_response())), .refused = true};
  if (request_.forwards_left() == 0U) {
    return {.reply = copy_of(bytes_of(not_forwarded_response())), .refused = true};
  }
  if (auto wait = names.wait_for(host_)) return {.wait = std::move(wait)};

  const auto destination = destination_of(identity(), host_, *port, names.resolve);
  if (const auto* failure = std::get_if<Failure>(&destination)) {
    return {.reply = refusal(*failure), .refused = true};
  }
  const ServiceKey& service = std::get<Destination>(destination).visitor.service;
  if (site_ && site_ != service && parse_name(host_)) {
    const std::string url = "http://" + format_address(service) + port_and_path_;
    return {.reply = copy_of(bytes_of(redirect_response(request_.method(), url))), .refused = true};
  }
  if (browser_secret_) browser_.emplace(*browser_secret_, host_, request_).adapt_request(request_);
  // A browser asks for a WebSocket inside a tunnel, and its cookies' aliases must be undone there.
  if (browser_ && browser_->has_aliases() && awaits_acceptance() && *port != kHttpsPort) {
    Step step{.reply = acceptance()};
    accepted_tunnel_ = request_.text();
    return step;
  }
  return {.destination = std::get<Destination>(destination)};
}

// git, and curl with --proxy-anyauth, keep their credentials until a 407, which would fail every
// program that has none. So each of their connections is taken to have credentials of its own.
Digest HttpProxy::identity() const {
  if (const auto credentials = request_.header("proxy-authorization")) {
    return hash("http identity", {bytes_of(*credentials)});
  }
  const std::string agent = request_.header("user-agent").value_or("");
  if (!agent.starts_with("git/") && !agent.starts_with("curl/")) return {};
  return hash("http connection", {wire::encode(reuse.connection)});
}

std::optional<std::uint16_t> HttpProxy::read_target() {
  const bool is_inside = !tunnelling() && !accepted_tunnel_.empty();
  const std::string url = (is_inside ? "ws://" + accepted_tunnel_ : "").append(request_.text());
  std::string_view target = url;
  if (!tunnelling()) {
    const std::string scheme = lower_case(std::string(target.substr(0, target.find("//") + 2)));
    if (scheme != "http://" && scheme != "ws://") return std::nullopt;
    target.remove_prefix(scheme.size());
  }
  target = target.substr(0, target.find('#'));
  std::string_view authority = target.substr(0, target.find_first_of("/?"));
  const std::string_view path = target.substr(authority.size());
  authority.remove_prefix(authority.rfind('@') + 1);
  // The colons of an IPv6 address are no port's.
  const std::size_t colon =
      authority.ends_with(']') ? std::string_view::npos : authority.rfind(':');
  host_ = authority.substr(0, colon);
  std::uint16_t port = kHttpPort;
  const bool has_port = authority.size() > host_.size() + 1;
  if (has_port) {
    const char* const end = authority.data() + authority.size();
    const auto [stop, error] = std::from_chars(authority.data() + colon + 1, end, port);
    if (error != std::errc() || stop != end) return std::nullopt;
  }
  if (host_.empty() || (tunnelling() && (!has_port || !path.empty()))) {
    return std::nullopt;
  }
  port_and_path_ = std::string(authority.substr(host_.size())).append(path);
  std::string_view front = path.starts_with('/') ? "" : "/";
  if (path.empty() && request_.method() == "OPTIONS") front = "*";
  // The URL names the service, whatever the application's own Host header says. HTTP/1.0 stays, or
  // the service could answer in chunks, which pass as they are.
  opening_ = fmt::format("{} {}{} {}\r\nHost: {}\r\n", request_.method(), front, path,
                         request_.version(), authority);
  return port;
}

std::string HttpProxy::head() const {
  using Next = HttpMessage::Next;
  return opening_ +
         request_.forwarded_headers(request_.is_websocket() ? Next::kWebSocket : Next::kClose);
}

Bytes HttpProxy::acceptance() const {
  if (!awaits_acceptance()) return {};
  return copy_of(bytes_of(fmt::format("{}200 Connection established\r\n\r\n", kVersion)));
}

Bytes HttpProxy::refusal(const Failure& failure) const {
  if (tunnelling() && !awaits_acceptance()) return {};
  return copy_of(bytes_of(error_response(failure, request_.method(), host_)));
}

// A plain request's response is the service's to begin, so one that stops writing has hung up.
std::size_t HttpProxy::common_prefix() const { return awaits_acceptance() ? kVersion.size() : 0; }

// An error page invites another try, and after early data it no longer shows that nothing arrived.
// So only a request that is safe to repeat goes early.
Bytes HttpProxy::early_bytes(const Bytes& input) const {
  if (tunnelling()) return input;
  return is_safe() && request_.stage() == HttpMessage::Stage::kComplete ? copy_of(bytes_of(head()))
                                                                        : Bytes();
}

std::unique_ptr<Pipe> HttpProxy::filter(std::unique_ptr<Pipe> application, Bytes& input,
                                        std::size_t sent) {
  if (tunnelling()) return Dialect::filter(std::move(application), input, sent);
  const std::string unsent = head().substr(sent);
  const Bytes rest = std::move(input);
  input.clear();
  // A program that keeps connections sends any request again if one ends with no response, even a
  // payment, and even if that connection is new.
  const bool needs_answer = !is_safe() || reuse.is_kept || request_.asks_to_keep_alive();
  Bytes if_unanswered =
      needs_answer ? copy_of(bytes_of(in_doubt_response(request_.method()))) : Bytes();
  auto exchange =
      std::make_unique<HttpExchange>(std::move(application), std::move(request_), unsent, rest,
                                     std::move(reuse), std::move(if_unanswered));
  exchange->browser = std::move(browser_);
  return exchange;
}

}  // namespace lh
