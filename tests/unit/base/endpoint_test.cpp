#include "base/endpoint.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace lh {
namespace {

Endpoint at(const std::string& host) { return Endpoint::parse(host + ":1").value(); }

RC_GTEST_PROP(Endpoint, ReadsBackWhatItWrites,
              (const ByteArray<16>& ip, std::uint16_t port, bool v4)) {
  Endpoint endpoint{ip, port};
  if (v4) std::copy_n(at("0.0.0.0").ip.begin(), 12, endpoint.ip.begin());
  RC_ASSERT(Endpoint::parse(endpoint.to_string()) == std::optional(endpoint));
}

TEST(Endpoint, RefusesNamesAndMalformedText) {
  using namespace std::string_view_literals;
  for (const std::string_view text :
       {""sv, ":80"sv, "localhost:80"sv, "192.0.2.1"sv, "192.0.2.1:"sv, "192.0.2.1:65536"sv,
        "192.0.2.1:-1"sv, "192.0.2.1:80x"sv, "192.0.2:80"sv, "192.0.2.256:80"sv, "::1:80"sv,
        "[::1]"sv, "[]:80"sv, "[:80"sv, "[192.0.2.1]:80"sv, "1:2:80"sv, "192.0.2.1\0junk:80"sv}) {
    EXPECT_FALSE(Endpoint::parse(text)) << text;
  }
}

TEST(Endpoint, KnowsWhichAddressesArePublic) {
  for (const char* host :
       {"0.0.0.0", "10.1.2.3", "127.0.0.2", "100.64.0.1", "100.127.255.255", "169.254.1.1",
        "172.16.0.1", "172.31.255.255", "192.168.1.1", "224.0.0.1", "255.255.255.255", "[::]",
        "[::1]", "[fe80::1]", "[fd00::1]", "[ff02::1]", "[::ffff:10.0.0.1]"}) {
    EXPECT_FALSE(at(host).is_public()) << host;
  }
  for (const char* host : {"11.0.0.1", "100.128.0.1", "172.15.0.1", "172.32.0.1", "[2a00::1]"}) {
    EXPECT_TRUE(at(host).is_public()) << host;
  }
}

TEST(Endpoint, KnowsLoopback) {
  EXPECT_TRUE(at("127.9.9.9").is_loopback());
  EXPECT_TRUE(at("[::1]").is_loopback());
  EXPECT_FALSE(at("0.0.0.1").is_loopback());
  EXPECT_FALSE(at("[::]").is_loopback());
}

}  // namespace
}  // namespace lh
