// Forward secrecy rests on each end making a new key for each handshake.
#include <gtest/gtest.h>

#include "session/handshake.h"
#include "support/fresh.h"

namespace lh {
namespace {

TEST(SessionFreshness, NeitherEndUsesAKeyTwice) {
  const DhKey key = DhKey::generate();
  const auto hello = [&] { return ClientHandshake::start({}, key.public_key(), {})->message(); };
  const Bytes message = hello();
  EXPECT_FALSE(share_a_run(message, hello()));

  const auto greeting = [&] {
    const auto host = HostHandshake::read({}, key, noise::Pattern::kNk, message).value();
    return host.accept(wire::Greeting{wire::Greeted::kPortOpen}).greeting;
  };
  EXPECT_FALSE(share_a_run(greeting(), greeting()));
}

}  // namespace
}  // namespace lh
