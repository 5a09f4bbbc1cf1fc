#include "client/socks.h"

#include <algorithm>

namespace lh {
namespace {

constexpr std::uint8_t kVersion = 5;
constexpr std::uint8_t kLoginVersion = 1;
constexpr std::uint8_t kNoLogin = 0;
constexpr std::uint8_t kPassword = 2;
constexpr std::uint8_t kNoMethod = 0xff;
constexpr std::uint8_t kConnect = 1;
constexpr std::uint8_t kIpv4 = 1;
constexpr std::uint8_t kName = 3;
constexpr std::uint8_t kSucceeded = 0;
constexpr std::uint8_t kGeneralFailure = 1;
constexpr std::uint8_t kCommandNotSupported = 7;

Bytes reply_with(std::uint8_t code) { return {kVersion, code, 0, kIpv4, 0, 0, 0, 0, 0, 0}; }

bool refuse(Dialect::Step& step, const Bytes& reply) {
  append(step.reply, reply);
  step.refused = true;
  return true;
}

// A SOCKS string has its length in one byte.
bool get_counted(wire::Reader& in, ByteSpan& field) {
  std::uint8_t size = 0;
  if (!in.get(size) || size > in.rest().size()) return false;
  field = in.rest().first(size);
  in = wire::Reader(in.rest().subspan(size));
  return true;
}

}  // namespace

Dialect::Step Socks::read(Bytes& input) {
  Step step;
  while (!step.refused && !step.destination) {
    wire::Reader in(input);
    const bool whole = stage_ == Stage::kMethods ? read_methods(in, step)
                       : stage_ == Stage::kLogin ? read_login(in, step)
                                                 : read_request(in, step);
    if (!whole) break;
    input = copy_of(in.rest());
  }
  return step;
}

bool Socks::read_methods(wire::Reader& in, Step& step) {
  std::uint8_t version = 0;
  if (!in.get(version)) return false;
  if (version != kVersion) return refuse(step, {kVersion, kNoMethod});
  ByteSpan methods;
  if (!get_counted(in, methods)) return false;
  const auto offered = [&](std::uint8_t method) { return std::ranges::count(methods, method) > 0; };
  // An application that offers both has credentials, and counts on them to keep it apart.
  const std::uint8_t method = offered(kPassword) ? kPassword : kNoLogin;
  if (!offered(method)) return refuse(step, {kVersion, kNoMethod});
  append(step.reply, Bytes{kVersion, method});
  stage_ = method == kPassword ? Stage::kLogin : Stage::kRequest;
  return true;
}

bool Socks::read_login(wire::Reader& in, Step& step) {
  std::uint8_t version = 0;
  if (!in.get(version)) return false;
  if (version != kLoginVersion) return refuse(step, {kLoginVersion, kGeneralFailure});
  ByteSpan user;
  ByteSpan password;
  if (!get_counted(in, user) || !get_counted(in, password)) return false;
  identity_ = hash("socks identity", {user, password});
  append(step.reply, Bytes{kLoginVersion, kSucceeded});
  stage_ = Stage::kRequest;
  return true;
}

bool Socks::read_request(wire::Reader& in, Step& step) {
  ByteArray<4> head{};
  if (!in.get(head)) return false;
  const auto [version, command, reserved, address_type] = head;
  if (version != kVersion) return refuse(step, reply_with(kGeneralFailure));
  if (command != kConnect) return refuse(step, reply_with(kCommandNotSupported));
  if (address_type != kName) return refuse(step, refusal({Fault::kNotLantern}));
  ByteSpan name;
  std::uint16_t port = 0;
  if (!get_counted(in, name) || !in.get(port)) return false;
  const auto destination = destination_of(identity_, text_of(name), port);
  if (const auto* failure = std::get_if<Failure>(&destination)) {
    return refuse(step, refusal(*failure));
  }
  step.destination = std::get<Destination>(destination);
  return true;
}

Bytes Socks::acceptance() const { return reply_with(kSucceeded); }

Bytes Socks::refusal(const Failure& failure) const {
  const FaultInfo& info = describe(failure.fault);
  return reply_with(replies_ == Replies::kExtended ? info.extended_socks_reply : info.socks_reply);
}

}  // namespace lh
