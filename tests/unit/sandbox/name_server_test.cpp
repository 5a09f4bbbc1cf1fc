#include "sandbox/name_server.h"

#include <arpa/nameser.h>
#include <gtest/gtest.h>
#include <resolv.h>

#include "base/random.h"
#include "crypto/address.h"

namespace lh {
namespace {

Bytes question(const std::string& name, int type = ns_t_a) {
  Bytes query(NS_PACKETSZ);
  query.resize(res_mkquery(ns_o_query, name.c_str(), ns_c_in, type, nullptr, 0, nullptr,
                           query.data(), NS_PACKETSZ));
  return query;
}

// The reply's code, and its address or 0.
std::pair<int, std::uint32_t> ask(AddressBook& book, const Bytes& query) {
  const Bytes reply = answer_dns(query, book).value();
  ns_msg message{};
  ns_rr record{};
  EXPECT_EQ(ns_initparse(reply.data(), static_cast<int>(reply.size()), &message), 0);
  const bool found = ns_parserr(&message, ns_s_an, 0, &record) == 0;
  return {ns_msg_getflag(message, ns_f_rcode), found ? ns_get32(ns_rr_rdata(record)) : 0};
}

ServiceKey new_service() { return IdentityKey(Secret::generate()).public_key(); }

TEST(NameServer, AServiceHasOneAddressUnderEveryNameAndNoOtherRecord) {
  AddressBook book([number = 0U]() mutable { return number++; });
  const ServiceKey service = new_service();
  const std::string name = format_address(service);
  const auto [code, address] = ask(book, question(name));
  ASSERT_EQ(code, ns_r_noerror);
  ASSERT_NE(book.service_at(address), nullptr);
  EXPECT_EQ(*book.service_at(address), service);
  EXPECT_EQ(ask(book, question("WWW." + name)).second, address);
  EXPECT_NE(ask(book, question(format_address(new_service()))).second, address);
  for (const int type : {ns_t_mx, ns_t_aaaa, ns_t_srv}) {
    EXPECT_EQ(ask(book, question("_a._tcp." + name, type)), std::pair(int{ns_r_noerror}, 0U));
  }
  for (const std::string& other : {name + ".example.org", name.substr(1), std::string("org")}) {
    EXPECT_EQ(ask(book, question(other)), std::pair(int{ns_r_nxdomain}, 0U));
  }
}

TEST(NameServer, ANameGivesItsServicesAddressForNoTime) {
  AddressBook book([number = 0U]() mutable { return number++; });
  const ServiceKey service = new_service();
  const Bytes query = question("tips.paper.lantern");
  EXPECT_EQ(ask(book, query), std::pair(int{ns_r_nxdomain}, 0U));
  const Bytes reply = answer_dns(query, book, {service}).value();
  ns_msg message{};
  ns_rr record{};
  ASSERT_EQ(ns_initparse(reply.data(), static_cast<int>(reply.size()), &message), 0);
  ASSERT_EQ(ns_parserr(&message, ns_s_an, 0, &record), 0);
  EXPECT_EQ(ns_get32(ns_rr_rdata(record)), ask(book, question(format_address(service))).second);
  EXPECT_EQ(ns_rr_ttl(record), 0);
}

TEST(NameServer, DamagedQuestionsGetAShortReplyOrNone) {
  AddressBook book([number = 0U]() mutable { return number++; });
  Random random(1);
  const Bytes whole = question(format_address(new_service()));
  for (std::size_t size = 0; size < whole.size(); ++size) {
    EXPECT_TRUE(answer_dns(ByteSpan(whole).first(size), book).value().empty());
  }
  for (int i = 0; i < 20'000; ++i) {
    Bytes query = whole;
    for (int j = 0; j < 2; ++j) query[random.below(query.size())] = random();
    EXPECT_LE(answer_dns(query, book).value().size(), whole.size() + 16);
  }
  EXPECT_TRUE(answer_dns(answer_dns(whole, book).value(), book).value().empty())
      << "a reply is no question";
}

}  // namespace
}  // namespace lh
