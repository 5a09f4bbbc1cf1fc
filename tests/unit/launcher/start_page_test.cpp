#include "launcher/start_page.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "crypto/address.h"
#include "http/percent.h"
#include "launcher/pasted_url.h"

namespace lh::launcher {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string some_address() { return format_address(IdentityKey(Secret{}).public_key()); }

std::string broken(const std::string& gap) { return some_address().insert(30, gap); }

TEST(PastedUrl, IsFoundHoweverItWasCopied) {
  const std::string address = some_address();
  for (const std::string& pasted :
       {broken("\r\n  "), broken("-\n"), "> " + broken("\n> "), broken("\u00ad\u200b"),
        "<" + address + ">.", "(“" + address + "”),", "[HTTP://" + broken(" ") + "]",
        "\ufeff" + address + ".\n", address.substr(0, 56), address.substr(0, 57) + "\nlantern"}) {
    EXPECT_EQ(read_pasted_url(pasted).text, "http://" + address) << pasted;
  }
  for (const std::string& url :
       {"https://my-blog." + address + ":8443/A_(b c)?to=C.", "http://" + address + "?q",
        std::string("http://a-b.c.lantern/")}) {
    EXPECT_EQ(read_pasted_url(url).text, url);
    EXPECT_EQ(read_pasted_url("(" + url + ").").text, url);
  }
  EXPECT_EQ(read_pasted_url(address + "/a-\n> b").text, "http://" + address + "/a-b");
  EXPECT_EQ(read_pasted_url("<Tips.Paper.lantern/x>").name, "tips.paper.lantern");
  EXPECT_EQ(read_pasted_url(address).name, "");
}

TEST(PastedUrl, IsFoundInAChatOrAPdf) {
  const std::string address = some_address();
  // NOLINTBEGIN(misc-misleading-bidirectional): these are the marks that chat programs add.
  for (const std::string& pasted :
       {"\u202a" + address + "\u202c", "\u2068http://" + address + "\u2069",
        "«\u202f" + address + "\u202f»", "»" + address + "«", "**" + address + "**", address + ").",
        address + "。", address + "…", broken("\u2009"), broken("\u2010\n"), broken("\u2028")}) {
    EXPECT_EQ(read_pasted_url(pasted).text, "http://" + address) << pasted;
  }
  EXPECT_EQ(read_pasted_url("\u2068" + address + "/é\u2069").text, "http://" + address + "/é");
  // NOLINTEND(misc-misleading-bidirectional)
  EXPECT_EQ(read_pasted_url("oﬃce．ﬁles.lantern").name, "office.files.lantern");
  EXPECT_THROW(read_pasted_url("éa.lantern"), UsageError);
  EXPECT_THROW(read_pasted_url(broken("\xe2\x80")), UsageError);
}

TEST(PastedUrl, IsNeverGuessed) {
  const std::string address = some_address();
  const auto twice = [&](const char* between) { return address + between + address; };
  for (const std::string& pasted :
       {std::string(), std::string("<>"), std::string("example.org"), std::string("--browser=x"),
        address.substr(1), broken("a"), address + ".example.org", twice("@"), twice(" "),
        "example.org/" + address, "user@a." + address, address + ":0", address + ":80@example.org",
        "file://" + address}) {
    EXPECT_THROW(read_pasted_url(pasted), UsageError) << pasted;
  }
}

struct StartPageTest : testing::Test {
  std::string ask(const std::string& line, const std::optional<std::string>& body = "") const {
    HttpMessage request(HttpMessage::Kind::kRequest);
    request.take(bytes_of(line + " HTTP/1.1\r\nHost: lanternhouse.localhost\r\n\r\n"));
    return page(request, body);
  }
  std::string action() const {
    const std::string form = ask("GET " + home);
    return form.substr(form.find("action=\"/") + 9, 64);
  }

  const std::string home{StartPage::kUrl};
  std::vector<std::string> opened;
  const StartPage page{
      StartPage::Network{"0123 4567", [] { return Joining{}; },
                         [this](const SiteUrl& url) { opened.push_back(url.text); }},
      false};
};

TEST_F(StartPageTest, OnlyItsOwnFormOpensASiteAndNoPageTellsWhich) {
  const std::string body = "address=" + some_address();
  EXPECT_THAT(ask("GET /"), StartsWith("HTTP/1.1 403"));
  ask("POST /" + action(), body);
  ask("POST " + home, body);
  ask("GET " + home + action(), body);
  ask("GET http://" + some_address() + "/");
  EXPECT_THAT(opened, testing::IsEmpty());
  ask("POST " + home + action(), body);
  EXPECT_THAT(opened, testing::ElementsAre("http://" + some_address()));
  for (const char* path : {"", "opened", "joining"}) {
    EXPECT_THAT(ask("GET " + home + path), Not(HasSubstr(some_address())));
  }
}

TEST_F(StartPageTest, AWrongEndingIsCalledMistyped) {
  const std::string host = some_address().substr(0, 56) + ".lantren";
  EXPECT_THAT(ask("POST " + home + action(), "address=" + host), HasSubstr("is mistyped"));
  EXPECT_THAT(ask("GET http://" + host + "/"), HasSubstr("Location: " + home + "?"));
  EXPECT_THAT(ask("GET http://example.org/?.lantern"), StartsWith("HTTP/1.1 403"));
}

TEST_F(StartPageTest, AMistakeIsNamedAndStaysText) {
  const std::string answer = ask("POST " + home + action(), "address=" + percent_encoded("\"><i>"));
  EXPECT_THAT(answer, HasSubstr("Bad address: it does not end in .lantern."));
  EXPECT_THAT(answer, Not(HasSubstr("<i>")));
  EXPECT_THAT(answer, HasSubstr("not confined"));
  EXPECT_THAT(ask("POST " + home + action(), std::nullopt), HasSubstr("far too long"));
}

}  // namespace
}  // namespace lh::launcher
