#include "proxy/socks.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "base/lru.h"
#include "support.h"

namespace lh {
namespace {

using namespace std::string_literals;

std::string counted(const std::string& text) { return static_cast<char>(text.size()) + text; }
std::string request(const std::string& name) { return "\5\1\0\3"s + counted(name) + "\1\273"; }
std::string login(const std::string& user, const std::string& password) {
  return "\5\2\0\2\1"s + counted(user) + counted(password);
}
const std::string kAnonymous = "\5\1\0"s;

Heard hear(const std::string& text, std::size_t piece = 4096) {
  Socks socks;
  return feed(socks, text, piece);
}

int refusal_code(const std::string& text) {
  const Heard heard = hear(kAnonymous + text);
  EXPECT_TRUE(heard.refused);
  EXPECT_FALSE(heard.destination);
  return heard.reply.size() == 12 ? static_cast<std::uint8_t>(heard.reply[3]) : -1;
}

TEST(Socks, KeepsEarlyBytesHoweverTheHandshakeIsSplit) {
  for (const std::size_t piece : {1, 2, 7, 4096}) {
    const Heard heard = hear(login("a", "b") + request("www." + some_address()) + "early", piece);
    ASSERT_TRUE(heard.destination);
    EXPECT_EQ(heard.destination->visitor.service, some_service());
    EXPECT_EQ(heard.destination->port, 443);
    EXPECT_EQ(heard.reply, "\5\2\1\0"s);
    EXPECT_EQ(text_of(heard.left), "early");
  }
}

// Or a page could try the first few numbers, and so reach what its visitor's other programs have.
TEST(Socks, AResolvedAddressLeadsNowhereForAnotherIdentity) {
  AddressBook book([] { return 0U; });
  const auto say = [&](const std::string& text) {
    Socks socks;
    socks.use(book);
    return feed(socks, text, 4096);
  };
  const std::string resolve = "\5\360\0\3"s + counted(some_address()) + "\0\0"s;
  const std::string connect =
      "\5\1\0\1"s + say(login("a", "b") + resolve).reply.substr(8, 4) + "\1\273";
  EXPECT_TRUE(say(login("a", "b") + connect).destination);
  EXPECT_FALSE(say(login("c", "d") + connect).destination);
  EXPECT_FALSE(say(kAnonymous + connect).destination);
}

TEST(Socks, EachPairOfCredentialsIsItsOwnIdentity) {
  const auto identity = [](const std::string& opening) {
    return hear(opening + request(some_address())).destination.value().visitor.identity;
  };
  const std::set<Digest> all{identity(kAnonymous), identity(login("", "")),
                             identity(login("ab", "c")), identity(login("a", "bc")),
                             identity(login("ab", "d"))};
  EXPECT_EQ(all.size(), 5);
  EXPECT_EQ(identity(login("ab", "c")), identity(login("ab", "c")));
}

TEST(Socks, AnUnknownTypeOfAddressIsNotSupported) {
  EXPECT_EQ(refusal_code("\5\1\0\2"s), 8);
  EXPECT_EQ(refusal_code("\5\1\0\5"s), 8);
}

TEST(Socks, RefusesAllButLanternAddresses) {
  EXPECT_EQ(refusal_code(request("example.test")), 2);
  EXPECT_EQ(refusal_code(request("127.0.0.1")), 2);
  EXPECT_EQ(refusal_code(request(some_address() + ".example.test")), 2);
  EXPECT_EQ(refusal_code(request("")), 2);
  EXPECT_EQ(refusal_code("\5\1\0\1\177\0\0\1\0\120"s), 2);
  EXPECT_EQ(refusal_code("\5\1\0\4"s + std::string(18, '\0')), 2);
  EXPECT_EQ(refusal_code(request(some_address().substr(1))), 2);
}

TEST(Socks, RefusesOtherCommandsVersionsAndMethods) {
  EXPECT_EQ(refusal_code("\5\2\0\3"s), 7);
  EXPECT_EQ(refusal_code("\5\3\0\3"s), 7);
  EXPECT_EQ(hear("\6\1\0\120"s).reply, "\5\377");
  EXPECT_EQ(hear("\5\1\1").reply, "\5\377");
  EXPECT_EQ(hear("\5\0"s).reply, "\5\377");
}

TEST(Socks, ArbitraryBytesNeverNameADestination) {
  EXPECT_TRUE(rc::check([](const std::string& noise, bool logs_in) {
    RC_ASSERT(!hear((logs_in ? "\5\1\2\1"s : kAnonymous + "\5\1\0\3"s) + noise, 3).destination);
  }));
}

TEST(Faults, HaveTheDocumentedCodes) {
  const std::vector<std::tuple<Fault, std::string_view, int, int, int>> table{
      {Fault::kNotFound, "not_found", 4, 0xf0, 404},
      {Fault::kBadDescriptor, "bad_descriptor", 1, 0xf1, 502},
      {Fault::kOffline, "offline", 4, 0xf2, 502},
      {Fault::kRendezvousFailed, "rendezvous_failed", 1, 0xf3, 502},
      {Fault::kKeyMissing, "key_missing", 2, 0xf4, 403},
      {Fault::kKeyRejected, "key_rejected", 2, 0xf5, 403},
      {Fault::kBadAddress, "bad_address", 2, 0xf6, 400},
      {Fault::kTimeout, "timeout", 3, 0xf7, 504},
      {Fault::kBusy, "busy", 6, 0xf8, 503},
      {Fault::kNoQuorum, "no_quorum", 3, 3, 504},
      {Fault::kRefused, "refused", 5, 5, 502},
      {Fault::kNotLantern, "not_lantern", 2, 2, 403},
      {Fault::kClientFull, "client_full", 1, 1, 503},
      {Fault::kOverloaded, "overloaded", 1, 1, 503},
      {Fault::kUpgrade, "upgrade", 1, 1, 502},
      {Fault::kAsleep, "asleep", 3, 3, 503},
      {Fault::kRetired, "retired", 4, 4, 410}};
  for (const auto& [fault, name, socks, extended, http] : table) {
    EXPECT_EQ(describe(fault).name, name);
    EXPECT_EQ(Socks().refusal({fault})[1], socks) << name;
    EXPECT_EQ(Socks(Socks::Replies::kExtended).refusal({fault})[1], extended) << name;
    EXPECT_EQ(describe(fault).http_status, http) << name;
  }
}

TEST(Lru, DropsWhatWasUsedLongestAgo) {
  Lru<int, int> cache(2);
  cache.put(1, 10);
  cache.put(2, 20);
  cache.put(2, 21);
  EXPECT_EQ(*cache.find(1), 10);
  cache.put(3, 30);
  EXPECT_EQ(cache.find(2), nullptr);
  EXPECT_EQ(*cache.find(1), 10);
  EXPECT_EQ(cache.size(), 2);
}

}  // namespace
}  // namespace lh
