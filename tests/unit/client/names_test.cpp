#include <fmt/core.h>
#include <gmock/gmock.h>

#include "client/list_download.h"
#include "proxy/http_proxy.h"
#include "proxy/socks.h"
#include "support.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::optional<ServiceKey> tips_alone(const NameParts& name) {
  return name == NameParts{"tips", "paper"} ? std::optional(some_service(2)) : std::nullopt;
}

Heard hear_http(const std::string& request, const std::optional<ServiceKey>& site = {}) {
  HttpProxy proxy(site);
  proxy.names.resolve = tips_alone;
  return feed(proxy, request + " HTTP/1.1\r\nCookie: secret\r\n\r\n");
}

Heard hear_socks(const std::string& host) {
  Socks socks(Socks::Replies::kExtended);
  socks.names.resolve = tips_alone;
  return feed(socks, "\5\1\0\5\1\0\3"s + static_cast<char>(host.size()) + host + "\0P"s);
}

TEST(NamesInProxies, AVisitByNameIsTheSameAsOneByAddress) {
  const Visitor by_address = hear_socks(some_address(2)).destination.value().visitor;
  EXPECT_EQ(hear_socks("TIPS.paper.lantern.").destination.value().visitor, by_address);
  EXPECT_EQ(hear_http("GET http://tips.paper.lantern/").destination.value().visitor, by_address);
  EXPECT_EQ(hear_http("CONNECT tips.paper.lantern:1").destination.value().visitor, by_address);
}

TEST(NamesInProxies, AnUnknownNameIsRefusedAndAMistypedAddressIsNoName) {
  EXPECT_THAT(hear_socks("other.paper.lantern").reply, StartsWith("\5\0\5\xf6"s));
  EXPECT_THAT(hear_http("GET http://other.paper.lantern/").reply, HasSubstr("unknown_name"));
  EXPECT_THAT(hear_http("GET http://" + some_address().substr(1)).reply, HasSubstr("bad_address"));
  EXPECT_THAT(hear_http("GET http://tips.paper/").reply, HasSubstr("not_lantern"));
}

TEST(NamesInProxies, NobodyWhoMistypesAnEndingIsSentToAnotherBrowser) {
  const std::string stem = some_address().substr(0, 56);
  for (const std::string& host : {stem,
                                  stem + ".",
                                  stem + ".lantren",
                                  stem + ".lant",
                                  stem + "lantern",
                                  stem + ",lantern",
                                  stem + "+lantern",
                                  stem + "%20lantern",
                                  stem + ".lantern.com",
                                  stem + ".lantern..",
                                  stem + ".lantern)",
                                  stem + ".onion",
                                  "www." + stem + ".com",
                                  stem.substr(0, 40),
                                  stem.substr(0, 27) + "-" + stem.substr(27),
                                  "0" + stem.substr(2),
                                  "tips.paper.lantren"s,
                                  "tips.LATERN"s,
                                  "tips.lanterns"s,
                                  "tips.lanturn."s,
                                  "tips,lantern"s,
                                  "tips.lantern.org"s}) {
    const std::string page = hear_http("GET http://" + host + "/").reply;
    EXPECT_THAT(page, HasSubstr("This address is mistyped")) << host;
    EXPECT_THAT(page, HasSubstr("Do not try it in an ordinary browser")) << host;
    EXPECT_THAT(hear_socks(host).reply, StartsWith("\5\0\5\xf6"s)) << host;
  }
  for (const std::string host : {"example.org", "lantern.io", "how+to+send+a+tip+to+a+newspaper"}) {
    const std::string page = hear_http("GET http://" + host + "/").reply;
    EXPECT_THAT(page, AllOf(HasSubstr("not_lantern"), HasSubstr("do not try it anywhere else")));
  }
}

TEST(NamesInProxies, AWindowSendsNothingByNameToAnotherAddress) {
  EXPECT_TRUE(hear_http("POST http://tips.paper.lantern/", some_service(2)).destination);
  EXPECT_TRUE(hear_http("GET http://" + some_address(2), some_service(1)).destination);

  const Heard moved = hear_http("GET http://tips.paper.lantern:81/a?<b>", some_service(1));
  EXPECT_FALSE(moved.destination);
  EXPECT_THAT(moved.reply, StartsWith("HTTP/1.1 302"));
  EXPECT_THAT(moved.reply, HasSubstr("Location: http://" + some_address(2) + ":81/a?<b>\r\n"));
  EXPECT_THAT(moved.reply, HasSubstr("/a?&#60;b&#62;</code>"));
  for (const char* request : {"POST http://tips.paper.lantern/", "CONNECT tips.paper.lantern:80"}) {
    const Heard heard = hear_http(request, some_service(1));
    EXPECT_FALSE(heard.destination);
    EXPECT_THAT(heard.reply, AllOf(StartsWith("HTTP/1.1 409"), Not(HasSubstr("Location"))));
  }
}

enum class Ending { kNone, kClean, kReset };

// The file, or else the failure.
std::string download(std::string_view response, Ending ending = Ending::kNone) {
  ManualScheduler scheduler;
  std::string outcome;
  std::optional<ListDownload> download;
  auto pipe = download
                  .emplace(scheduler,
                           [&](const auto& result) {
                             download.reset();
                             const auto* failure = std::get_if<ListFailure>(&result);
                             outcome = failure ? failure->error + ": " + failure->message
                                               : std::string(text_of(std::get<Bytes>(result)));
                           })
                  .open_pipe();
  bool was_reset = false;
  pipe->when_reset([&] { was_reset = true; });
  for (std::size_t at = 0; at < response.size(); at += 1000) {
    pipe->write(bytes_of(response.substr(at, 1000)));
  }
  if (ending == Ending::kClean) pipe->shut_down_writing();
  if (ending == Ending::kReset) pipe.reset();
  scheduler.advance(ListDownload::kLongest);
  EXPECT_TRUE(was_reset || !pipe) << "no service can hold the stream open";
  return outcome;
}

TEST(ListDownload, TakesABodyInAnyFraming) {
  EXPECT_EQ(download("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nlistmore"), "list");
  EXPECT_EQ(download("HTTP/1.0 200 OK\r\n\r\nlist", Ending::kClean), "list");
  EXPECT_EQ(download("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nlist\r\n0\r\n\r\n"),
            "list");
  const std::string largest(kLargestNameList, 'x');
  EXPECT_EQ(download("HTTP/1.0 200 OK\r\n\r\n" + largest, Ending::kClean), largest);
}

TEST(ListDownload, StopsAtTheLimitWithoutWaitingForTheEnd) {
  std::string chunks = "Transfer-Encoding: chunked\r\n\r\n";
  for (int i = 0; i < 1000; ++i) chunks += fmt::format("1;{:a<500}\r\nx\r\n", "");
  for (const std::string& rest :
       {"Content-Length: 65537\r\n\r\n"s, "\r\n" + std::string(65537, 'x'), chunks}) {
    EXPECT_EQ(download("HTTP/1.1 200 OK\r\n" + rest), "bad_list: the list is over 64 KiB");
  }
}

TEST(ListDownload, PassesOverEarlyHints) {
  const std::string answer = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nlist";
  EXPECT_EQ(download("HTTP/1.1 103 Early Hints\r\n\r\n" + answer), download(answer));
}

TEST(ListDownload, FailsOnAnyOtherAnswer) {
  EXPECT_THAT(download("HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n"), StartsWith("no_list"));
  EXPECT_THAT(download("SSH-2.0-OpenSSH\r\n\r\n"), StartsWith("bad_list"));
  const std::string half = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nli";
  EXPECT_THAT(download(half, Ending::kClean), HasSubstr("cut short"));
  EXPECT_THAT(download(half, Ending::kReset), HasSubstr("cut short"));
  EXPECT_THAT(download("", Ending::kClean), HasSubstr("cut short"));
  EXPECT_THAT(download(half), StartsWith("timeout"));
}

}  // namespace
}  // namespace lh
