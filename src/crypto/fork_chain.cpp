#include "crypto/fork_chain.h"

#include <algorithm>

#include "crypto/hash.h"

namespace lh {

Bytes ForkKeys::seal_request(ByteSpan plain) const {
  Bytes sealed(plain.size() + kTagSize);
  Cipher(request).seal(plain, sealed);
  return sealed;
}

std::optional<Bytes> ForkKeys::open_request(ByteSpan sealed) const {
  if (sealed.size() < kTagSize) return std::nullopt;
  Bytes plain(sealed.size() - kTagSize);
  if (!Cipher(request).open(sealed, plain)) return std::nullopt;
  return plain;
}

ForkChain::ForkChain(const Secret& seed, std::uint8_t position)
    : chain_(seed), position_(position) {
  const Secret name = derive(seed, "trunk id", {});
  std::copy_n(name.bytes.begin(), id_.bytes.size(), id_.bytes.begin());
}

std::optional<ForkKeys> ForkChain::take(std::uint64_t step, const ForkSalt& salt) {
  if (step < next_ || step - next_ > kMostSkipped) return std::nullopt;
  const auto advance = [this] {
    chain_ = derive(chain_, "fork next", {});
    ++next_;
  };
  while (next_ < step) advance();
  const Secret secret = derive(chain_, "fork step", {});
  advance();

  ByteArray<sizeof(step)> number{};
  store(number, step);
  const auto key = [&](std::string_view label) {
    return derive(secret, label, {ByteArray<1>{position_}, number, salt.bytes});
  };
  return ForkKeys{key("fork request"), key("fork out"), key("fork back")};
}

}  // namespace lh
