#include "proxy/socks.h"

#include <algorithm>

#include "base/error.h"
#include "crypto/address.h"
#include "proxy/error_page.h"
#include "proxy/socks5.h"

namespace lh {
namespace {

constexpr std::uint8_t kNoMethod = 0xff;
constexpr std::uint8_t kSucceeded = 0;
constexpr std::uint8_t kGeneralFailure = 1;
constexpr std::uint8_t kCommandNotSupported = 7;
constexpr std::uint8_t kAddressTypeNotSupported = 8;
constexpr std::uint8_t kResolve = 0xf0;
constexpr std::uint8_t kOldVersion = 4;
constexpr std::uint8_t kOldGranted = 0x5a;
constexpr std::uint8_t kOldRejected = 0x5b;

Bytes reply_with(std::uint8_t code, std::uint32_t address = 0) {
  Bytes reply{socks5::kVersion, code, 0, socks5::kIpv4, 0, 0, 0, 0, 0, 0};
  store(MutableBytes(reply).subspan(4), address);
  return reply;
}

Bytes old_reply_with(std::uint8_t code) { return {0, code, 0, 0, 0, 0, 0, 0}; }

// One of SOCKS4's ends with a zero.
bool get_ended(wire::Reader& in, ByteSpan& field) {
  const std::size_t size = text_of(in.rest()).find('\0');
  if (size == std::string_view::npos) return false;
  field = in.rest().first(size);
  in = wire::Reader(in.rest().subspan(size + 1));
  return true;
}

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
    const bool whole = stage_ == Stage::kMethods    ? read_methods(in, step)
                       : stage_ == Stage::kVersion4 ? read_version4(in, step)
                       : stage_ == Stage::kLogin    ? read_login(in, step)
                                                    : read_request(in, step);
    if (!whole) break;
    input = copy_of(in.rest());
  }
  return step;
}

bool Socks::read_methods(wire::Reader& in, Step& step) {
  std::uint8_t version = 0;
  if (!in.get(version)) return false;
  if (version == kOldVersion) {
    stage_ = Stage::kVersion4;
    return true;
  }
  // The first letter of an HTTP method.
  if (version >= 'A' && version <= 'Z')
    return refuse(step, copy_of(bytes_of(wrong_port_response())));
  if (version != socks5::kVersion) return refuse(step, {socks5::kVersion, kNoMethod});
  ByteSpan methods;
  if (!get_counted(in, methods)) return false;
  const auto offered = [&](std::uint8_t method) { return std::ranges::count(methods, method) > 0; };
  // An application that offers both has credentials, and counts on them to keep it apart.
  const std::uint8_t method = offered(socks5::kPassword) ? socks5::kPassword : socks5::kNoLogin;
  if (!offered(method)) return refuse(step, {socks5::kVersion, kNoMethod});
  append(step.reply, Bytes{socks5::kVersion, method});
  stage_ = method == socks5::kPassword ? Stage::kLogin : Stage::kRequest;
  return true;
}

bool Socks::read_login(wire::Reader& in, Step& step) {
  std::uint8_t version = 0;
  if (!in.get(version)) return false;
  if (version != socks5::kLoginVersion)
    return refuse(step, {socks5::kLoginVersion, kGeneralFailure});
  ByteSpan user;
  ByteSpan password;
  if (!get_counted(in, user) || !get_counted(in, password)) return false;
  identity_ = hash("socks identity", {user, password});
  append(step.reply, Bytes{socks5::kLoginVersion, kSucceeded});
  stage_ = Stage::kRequest;
  return true;
}

bool Socks::read_request(wire::Reader& in, Step& step) {
  ByteArray<4> head{};
  if (!in.get(head)) return false;
  const auto [version, command, reserved, address_type] = head;
  if (version != socks5::kVersion) return refuse(step, reply_with(kGeneralFailure));
  const bool resolving = command == kResolve && book_ != nullptr;
  if (command != socks5::kConnect && !resolving)
    return refuse(step, reply_with(kCommandNotSupported));
  std::uint16_t port = 0;
  if (address_type == socks5::kIpv4 && !resolving) {
    std::uint32_t address = 0;
    if (!in.get(address) || !in.get(port)) return false;
    return aim(step, name_at(address), port);
  }
  if (address_type == socks5::kIpv4 || address_type == socks5::kIpv6) {
    return refuse(step, refusal({Fault::kNotLantern}));
  }
  if (address_type != socks5::kName) return refuse(step, reply_with(kAddressTypeNotSupported));
  ByteSpan name;
  if (!get_counted(in, name) || !in.get(port)) return false;
  // torsocks sends an address as text.
  const auto number = Endpoint::parse(std::string(text_of(name)) + ":0");
  if (number && number->is_v4() && !resolving) {
    return aim(step, name_at(load<std::uint32_t>(ByteSpan(number->ip).last(4))), port);
  }
  if (!aim(step, text_of(name), port)) return false;
  if (!resolving || !step.destination) return true;
  return resolve(step, std::exchange(step.destination, std::nullopt)->visitor.service);
}

bool Socks::resolve(Step& step, const ServiceKey& service) {
  try {
    const auto address = book_->address_of(service, identity_);
    step.again = !address;
    return address && refuse(step, reply_with(kSucceeded, *address));
  } catch (const Error&) {
    return refuse(step, reply_with(kGeneralFailure));
  }
}

bool Socks::read_version4(wire::Reader& in, Step& step) {
  std::uint8_t command = 0;
  std::uint16_t port = 0;
  std::uint32_t address = 0;
  ByteSpan user;
  ByteSpan name;
  if (!in.get(command) || !in.get(port) || !in.get(address) || !get_ended(in, user)) return false;
  // 0.0.0.x says that a name follows.
  if (command != socks5::kConnect || address == 0 || address > UINT8_MAX) {
    return refuse(step, refusal({Fault::kNotLantern}));
  }
  if (!get_ended(in, name)) return false;
  if (!user.empty()) identity_ = hash("socks identity", {user});
  return aim(step, text_of(name), port);
}

// Empty unless RESOLVE gave out that address.
std::string Socks::name_at(std::uint32_t address) const {
  const ServiceKey* service = book_ != nullptr ? book_->service_at(address, identity_) : nullptr;
  return service != nullptr ? format_address(*service) : "";
}

bool Socks::aim(Step& step, std::string_view name, std::uint16_t port) const {
  step.wait = names.wait_for(name);
  if (step.wait) return false;
  const auto destination = destination_of(identity_, name, port, names.resolve);
  if (const auto* failure = std::get_if<Failure>(&destination)) {
    return refuse(step, refusal(*failure));
  }
  step.destination = std::get<Destination>(destination);
  return true;
}

Bytes Socks::acceptance() const {
  return stage_ == Stage::kVersion4 ? old_reply_with(kOldGranted) : reply_with(kSucceeded);
}

Bytes Socks::refusal(const Failure& failure) const {
  if (stage_ == Stage::kVersion4) return old_reply_with(kOldRejected);
  const FaultInfo& info = describe(failure.fault);
  return reply_with(replies_ == Replies::kExtended ? info.extended_socks_reply : info.socks_reply);
}

}  // namespace lh
