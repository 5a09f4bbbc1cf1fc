#pragma once

#include "proxy/dialect.h"
#include "wire/codec.h"

namespace lh {

// The server's side of SOCKS5 (RFC 1928), for CONNECT to a name. Any username and password
// (RFC 1929) are accepted: they only say which visits to keep apart. It also takes SOCKS4a, and
// Tor's RESOLVE, which gives an address that leads to the service through this proxy alone.
class Socks : public Dialect {
 public:
  enum class Replies : std::uint8_t { kStandard, kExtended };

  explicit Socks(Replies replies = Replies::kStandard) : replies_(replies) {}

  void use(AddressBook& book) override { book_ = &book; }
  Step read(Bytes& input) override;
  Bytes acceptance() const override;
  Bytes refusal(const Failure& failure) const override;
  std::size_t common_prefix() const override { return 1; }

 private:
  enum class Stage : std::uint8_t { kMethods, kLogin, kRequest, kVersion4 };

  // Each returns false if its message has not all arrived.
  bool read_methods(wire::Reader& in, Step& step);
  bool read_login(wire::Reader& in, Step& step);
  bool read_request(wire::Reader& in, Step& step);
  bool read_version4(wire::Reader& in, Step& step);
  // False while it has to wait.
  bool resolve(Step& step, const ServiceKey& service);
  std::string name_at(std::uint32_t address) const;
  bool aim(Step& step, std::string_view name, std::uint16_t port) const;

  Replies replies_;
  AddressBook* book_ = nullptr;
  Stage stage_ = Stage::kMethods;
  Digest identity_;
};

}  // namespace lh
