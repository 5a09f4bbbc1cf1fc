#include <fmt/core.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "base/polling.h"
#include "proxy/http_proxy.h"
#include "support.h"
#include "support/fake_pipe.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

struct Exchanged {
  std::string to_service;
  std::string to_application;
  bool shut = false;
  bool failed = false;
  bool kept = false;
};

Exchanged exchange_in(std::size_t piece, const std::string& request, std::string_view response) {
  HttpProxy proxy;
  const std::size_t early = std::min(request.size(), request.find("\r\n\r\n") + 4 + piece);
  Heard heard = feed(proxy, request.substr(0, early), piece);
  EXPECT_TRUE(heard.destination);
  auto owned = std::make_unique<FakePipe>();
  FakePipe& application = *owned;
  application.piece = piece;
  application.unread = request.substr(early);
  std::unique_ptr<Pipe> kept;
  ManualScheduler clock;
  proxy.reuse = {&clock, [&](std::unique_ptr<Pipe> again) { kept = std::move(again); }};
  const auto pipe = proxy.filter(std::move(owned), heard.left, 0);
  EXPECT_TRUE(heard.left.empty());

  Exchanged result;
  Transfer moved{Transfer::kDone};
  for (ByteArray<100> block{}; moved.status < Transfer::kEnded;) {
    moved = pipe->read(block);
    result.to_service += text_of(block).substr(0, moved.size);
  }
  while (!response.empty() && moved.status != Transfer::kFailed) {
    moved = pipe->write(bytes_of(response.substr(0, piece)));
    response.remove_prefix(moved.size);
  }
  EXPECT_FALSE(application.written_after_end);
  return {result.to_service, application.received, application.shut,
          moved.status == Transfer::kFailed, kept != nullptr};
}

// The outcome must not depend on how the bytes are split.
Exchanged exchange(const std::string& request, std::string_view response = "") {
  Exchanged whole = exchange_in(4096, request, response);
  for (const std::size_t piece : {1, 2, 5}) {
    const Exchanged split = exchange_in(piece, request, response);
    EXPECT_EQ(split.failed, whole.failed);
    if (whole.failed) continue;
    EXPECT_EQ(split.to_service, whole.to_service);
    EXPECT_EQ(split.to_application, whole.to_application);
    EXPECT_EQ(split.shut, whole.shut);
    EXPECT_EQ(split.kept, whole.kept);
  }
  return whole;
}

std::string head(const std::string& method, const std::string& headers = "", int service = 1) {
  return method + " http://" + some_address(service) + "/ HTTP/1.1\r\n" + headers + "\r\n";
}

Heard hear(const std::string& text) {
  HttpProxy proxy;
  return feed(proxy, text);
}

TEST(HttpProxy, RewritesTheHeadAndAddsNothingOfItsOwn) {
  const std::string host = some_address() + ":8080";
  EXPECT_EQ(exchange("GET http://me:secret@" + host + "/a?b=c#d HTTP/1.1\r\nHost: other\r\n" +
                     "Proxy-Authorization: Basic eDp5\r\nproxy-connection: keep-alive\r\n"
                     "Connection: keep-alive\r\nEmpty:\r\nAccept: */*\r\n\r\n")
                .to_service,
            "GET /a?b=c HTTP/1.1\r\nHost: " + host +
                "\r\nEmpty: \r\nAccept: */*\r\nConnection: close\r\n\r\n");
}

TEST(HttpProxy, ASecondRequestNeverReachesTheFirstService) {
  const std::string second = head("GET", "Cookie: private\r\n", 2);
  const std::string chunks = "3\r\nabc\r\n0\r\nTrailer: x\r\n\r\n";
  EXPECT_THAT(exchange(head("GET") + second).to_service, EndsWith("close\r\n\r\n"));
  EXPECT_THAT(exchange(head("GET") + second).to_service, Not(HasSubstr("private")));
  EXPECT_THAT(exchange(head("POST", "Content-Length: 4\r\n") + "body" + second).to_service,
              EndsWith("\r\n\r\nbody"));
  EXPECT_THAT(exchange(head("POST", "Transfer-Encoding: chunked\r\n") + chunks + second).to_service,
              EndsWith("\r\n\r\n" + chunks));
}

TEST(HttpProxy, AServiceGetsOneResponseAndCannotKeepTheConnection) {
  const std::string forged = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nforged";
  const std::string kept = "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\n";
  const std::string closed = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\n";
  const Exchanged got = exchange(head("GET"), kept + "hi" + forged);
  EXPECT_EQ(got.to_application, closed + "hi");
  EXPECT_TRUE(got.shut);
  EXPECT_EQ(exchange(head("HEAD"), kept + forged).to_application, closed);
  EXPECT_THAT(exchange(head("GET"), "HTTP/1.1 304 Same\r\nContent-Length: 99\r\n\r\n" + forged)
                  .to_application,
              Not(HasSubstr("forged")));
}

constexpr const char* kKeepAlive = "Proxy-Connection: Keep-Alive\r\n";

TEST(HttpProxy, AConnectionIsKeptIfTheApplicationAsksAndStillGetsOneResponse) {
  const std::string forged = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nforged";
  for (const auto& [front, body] : std::vector<std::pair<std::string, std::string>>{
           {"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n", "hi"},
           {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n", "2\r\nhi\r\n0\r\n\r\n"},
           {"HTTP/1.1 304 Same\r\n", ""}}) {
    const Exchanged got =
        exchange(head("GET", kKeepAlive),
                 fmt::format("{}Connection: close\r\n\r\n{}{}", front, body, forged));
    EXPECT_THAT(got.to_service, EndsWith(".lantern\r\nConnection: close\r\n\r\n"));
    EXPECT_EQ(got.to_application,
              fmt::format("HTTP/1.1{}Connection: keep-alive\r\n\r\n{}", front.substr(8), body));
    EXPECT_TRUE(got.kept && !got.shut);
  }
}

// The test is the stream, and the proxy that the application's connection goes back to.
struct HttpEnding : testing::Test {
  struct Application : FakePipe {
    explicit Application(HttpEnding& test) : test(test) {}
    Transfer write(ByteSpan bytes) override {
      test.told += text_of(bytes);
      return {Transfer::kDone, bytes.size()};
    }
    Delivery delivery() const override { return test.delivery; }
    HttpEnding& test;
  };

  void send(const std::string& request, bool is_kept = false) {
    told.clear();
    dismissed.reset();
    HttpProxy proxy;
    proxy.reuse = {&clock, [this](auto socket) { kept = std::move(socket); },
                   [this](auto socket) { dismissed = std::move(socket); }, unread_body, is_kept};
    Heard heard = feed(proxy, request);
    auto application = std::make_unique<Application>(*this);
    application->hold(file);
    pipe = proxy.filter(std::move(application), heard.left, 0);
    pipe->when_reset([this] { was_reset = true; });
  }
  void answer(int status) {
    pipe->write(bytes_of(fmt::format("HTTP/1.1 {} So\r\nContent-Length: 0\r\n\r\n", status)));
  }

  ManualScheduler clock;
  OpenFiles::Lease file = std::make_shared<char>();
  std::shared_ptr<void> unread_body = std::make_shared<char>();
  std::string told;
  Delivery delivery = Delivery::kDone;
  bool was_reset = false;
  std::unique_ptr<Pipe> kept, dismissed, pipe;
};

TEST_F(HttpEnding, ALostRequestThatItsProgramWouldRepeatIsInDoubt) {
  for (const auto& [request, is_kept] :
       {std::pair{head("POST", "Content-Length: 4\r\n") + "body", false},
        {head("POST", kKeepAlive), true},
        {head("GET", kKeepAlive), false},
        {head("GET"), true},
        {head("HEAD", kKeepAlive), true}}) {
    send(request, is_kept);
    for (ByteArray<100> block{}; pipe->read(block).status == Transfer::kDone;) continue;
    pipe.reset();
    EXPECT_THAT(told, StartsWith("HTTP/1.1 502 ")) << request;
    EXPECT_THAT(told, HasSubstr("\r\nLanternhouse-Error: in_doubt\r\n"));
    EXPECT_EQ(told.ends_with("\r\n\r\n"), request.starts_with("HEAD"));
    EXPECT_TRUE(dismissed);
  }
}

TEST_F(HttpEnding, AResponseWithNoSureLengthBecomesABadGateway) {
  for (const std::string response :
       {"SSH-2.0-server\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\nContent-Length: 2\r\n\r\nhi there",
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nTransfer-Encoding: gzip\r\n\r\nhi there",
        "HTTP/1.1 200 OK\r\nContent-Length: 1, 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nnonsense\r\n"}) {
    for (const std::string method : {"GET", "POST"}) {
      send(head(method));
      EXPECT_EQ(pipe->write(bytes_of(response)).status, Transfer::kFailed) << response;
      pipe.reset();
      EXPECT_THAT(told, StartsWith("HTTP/1.1 502 ")) << response;
      EXPECT_THAT(told, HasSubstr("\r\nLanternhouse-Error: bad_response\r\n"));
      EXPECT_TRUE(dismissed);
    }
  }
}

TEST_F(HttpEnding, AResponseThatBreaksItsFramingOnceItHasBegunIsReset) {
  send(head("GET"));
  pipe->write(bytes_of("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"));
  EXPECT_EQ(pipe->write(bytes_of("nonsense\r\n")).status, Transfer::kFailed);
  pipe.reset();
  EXPECT_THAT(told, Not(HasSubstr("502")));
  EXPECT_FALSE(dismissed);
}

TEST_F(HttpEnding, ALostUploadDidNotArriveUnlessItsLastByteHadLeft) {
  for (const std::string& request :
       {head("PUT", "Content-Length: 4\r\n") + "body",
        head("PUT", "Transfer-Encoding: chunked\r\n") + "4\r\nbody\r\n0\r\n\r\n"}) {
    ByteArray<1> byte{};
    std::size_t size = 0;
    for (send(request); pipe->read(byte).status == Transfer::kDone;) ++size;
    for (std::size_t left = 0; left <= size; ++left) {
      send(request);
      for (std::size_t i = 0; i < left; ++i) pipe->read(byte);
      told.clear();
      pipe.reset();
      EXPECT_THAT(told, HasSubstr(left < size ? "Error: incomplete\r\n" : "Error: in_doubt\r\n"));
    }
  }
  send(head("PUT", "Content-Length: 9\r\n") + "half");
  ByteArray<1000> block{};
  EXPECT_THAT(text_of(block).substr(0, pipe->read(block).size), EndsWith("half"));
  pipe.reset();
  EXPECT_THAT(told, HasSubstr("Error: incomplete\r\n"));
}

TEST_F(HttpEnding, OnlyASuccessIsResetIfTheRestOfItsRequestIsLost) {
  for (const int status : {202, 413}) {
    send(head("POST", "Content-Length: 9\r\n") + "half");
    answer(status);
    pipe.reset();
    EXPECT_EQ(dismissed != nullptr, status == 413);
  }
}

TEST_F(HttpEnding, AnAnsweredUploadHasNoTimeLimitAndTakesNoFile) {
  send(head("POST", std::string(kKeepAlive) + "Content-Length: 4\r\n") + "body");
  answer(202);
  ASSERT_TRUE(kept);
  kept.reset();
  clock.advance(1h);
  EXPECT_FALSE(was_reset);
  EXPECT_EQ(file.use_count(), 1);
  EXPECT_EQ(unread_body.use_count(), 2);
}

TEST_F(HttpEnding, AWebSocketWhoseFirstBytesCameTooSoonIsReset) {
  const std::string upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
  for (const std::string early : {"", "frame"}) {
    send(head("GET", upgrade) + early);
    const Transfer put = pipe->write(bytes_of("HTTP/1.1 101 So\r\n" + upgrade + "\r\n"));
    EXPECT_EQ(put.status, early.empty() ? Transfer::kDone : Transfer::kFailed);
  }
}

TEST_F(HttpEnding, ServicesCannotKeepAnyNumberOfAnsweredUploads) {
  const std::vector others(4096, unread_body);
  send(head("POST", std::string(kKeepAlive) + "Content-Length: 4\r\n") + "body");
  answer(202);
  clock.advance(70s);
  EXPECT_TRUE(was_reset);
}

TEST_F(HttpEnding, AServicesEndMayComeLateButNotNever) {
  send(head("GET", kKeepAlive));
  answer(200);
  kept.reset();
  EXPECT_EQ(file.use_count(), 1);
  clock.advance(50s);
  EXPECT_FALSE(was_reset);
  clock.advance(20s);
  EXPECT_TRUE(was_reset);
}

TEST_F(HttpEnding, AResponseIsNotDeliveredUntilTheKeptConnectionHasTakenIt) {
  delivery = Delivery::kPending;
  send(head("GET", kKeepAlive));
  answer(200);
  clock.advance(1h);
  EXPECT_EQ(pipe->reading(), ReadState::kPending);
  EXPECT_FALSE(was_reset);
  delivery = Delivery::kDone;
  clock.advance(kSlowestPoll);
  EXPECT_EQ(pipe->reading(), ReadState::kUnseen);
  EXPECT_TRUE(kept);
}

TEST_F(HttpEnding, AResponseThatTheKeptConnectionDropsIsLost) {
  delivery = Delivery::kPending;
  send(head("GET", kKeepAlive));
  answer(200);
  delivery = Delivery::kLost;
  clock.advance(kSlowestPoll);
  EXPECT_EQ(pipe->reading(), ReadState::kLost);
  EXPECT_TRUE(was_reset);
}

TEST(HttpProxy, NoConnectionIsKeptAfterAResponseWhoseEndProgramsDispute) {
  for (const char* response :
       {"HTTP/1.1 205 Reset\r\nContent-Length: 2\r\n\r\nhi",
        "HTTP/1.1 204 None\r\nContent-Length: 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nContent-Length: 2, 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\nContent-Length: 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
        "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "HTTP/1.1 101 Other\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\n\r\nhi"}) {
    const Exchanged got = exchange(head("GET", kKeepAlive), response);
    EXPECT_FALSE(got.kept) << response;
    EXPECT_THAT(got.to_application, Not(HasSubstr("keep-alive")));
  }
}

TEST(HttpProxy, NoConnectionIsKeptWhoseNextRequestWasDropped) {
  const Exchanged got = exchange(head("GET", kKeepAlive) + head("GET", kKeepAlive, 2),
                                 "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi");
  EXPECT_TRUE(got.shut && !got.kept);
}

TEST(HttpProxy, PassesInterimResponsesAndBodiesWithoutALength) {
  const Exchanged got =
      exchange(head("GET"), "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\n\r\nso far");
  EXPECT_EQ(got.to_application,
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nConnection: close\r\n\r\nso far");
  EXPECT_FALSE(got.shut);
}

TEST(HttpProxy, BrokenFramingFailsTheStream) {
  EXPECT_TRUE(exchange(head("GET"), "SSH-2.0-server\r\n").failed);
  EXPECT_TRUE(
      exchange(head("GET"), "HTTP/1.1 200 OK\r\nContent-Length : 1\r\nContent-Length: 2\r\n\r\nx")
          .failed);
  EXPECT_TRUE(exchange(head("POST", "Transfer-Encoding: chunked\r\n") + "nonsense\r\n").failed);
}

TEST(HttpProxy, ARepeatedLengthGoesOnAsOneNumber) {
  const std::string once = "\r\nContent-Length: 2\r\nConnection: close\r\n\r\nhi";
  for (const std::string fields :
       {"Content-Length: 2, 2\r\n", "Content-Length: 2\r\ncontent-length: 02\r\n"}) {
    const Exchanged got =
        exchange(head("POST", fields) + "hi", "HTTP/1.1 200 OK\r\n" + fields + "\r\nhi");
    EXPECT_THAT(got.to_service, EndsWith(".lantern" + once));
    EXPECT_EQ(got.to_application, "HTTP/1.1 200 OK" + once);
  }
}

TEST(HttpProxy, CountsDownMaxForwardsForTraceAndOptions) {
  for (const std::string method : {"TRACE", "OPTIONS"}) {
    EXPECT_THAT(exchange(head(method, "Max-Forwards: 1\r\n")).to_service,
                HasSubstr("\r\nMax-Forwards: 0\r\n"));
    const Heard last = hear(head(method, "Max-Forwards: 0\r\n"));
    EXPECT_FALSE(last.destination);
    EXPECT_THAT(last.reply, StartsWith("HTTP/1.1 501"));
  }
  EXPECT_THAT(exchange(head("GET", "Max-Forwards: 0\r\n")).to_service,
              HasSubstr("\r\nMax-Forwards: 0\r\n"));
}

TEST(HttpProxy, AProgramThatMayKeepBackItsCredentialsSharesOnlyWithinItsConnection) {
  const auto visitor = [](const std::string& headers, std::uint64_t connection) {
    HttpProxy proxy;
    proxy.reuse.connection = connection;
    return feed(proxy, head("GET", headers)).destination.value().visitor;
  };
  for (const std::string agent : {"User-Agent: git/2.39.5\r\n", "User-Agent: curl/8.5.0\r\n"}) {
    EXPECT_EQ(visitor(agent, 1), visitor(agent, 1));
    EXPECT_NE(visitor(agent, 1), visitor(agent, 2));
    EXPECT_NE(visitor(agent, 1), visitor("", 1));
    const std::string login = agent + "Proxy-Authorization: Basic a\r\n";
    EXPECT_EQ(visitor(login, 1), visitor(login, 2));
  }
  EXPECT_EQ(visitor("User-Agent: Mozilla/5.0\r\n", 1), visitor("", 2));
}

TEST(HttpProxy, DropsFieldsNamedInConnectionButNotTheFraming) {
  const std::string fields =
      "Connection: close,\tX-Hop ,content-length\r\nx-hop: 1\r\nCONNECTION: Y\r\nY: 2\r\nZ: 3\r\n"
      "Content-Length: 1\r\n";
  const std::string kept = "\r\nZ: 3\r\nContent-Length: 1\r\nConnection: close\r\n\r\nx";
  const Exchanged got =
      exchange(head("POST", fields) + "x", "HTTP/1.1 200 OK\r\n" + fields + "\r\nx");
  EXPECT_EQ(got.to_service, "POST / HTTP/1.1\r\nHost: " + some_address() + kept);
  EXPECT_EQ(got.to_application, "HTTP/1.1 200 OK" + kept);
}

TEST(HttpProxy, AServiceCannotSpeakForTheClient) {
  const std::string forged = "lanternhouse-ERROR: busy\r\n\r\n";
  const std::string chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: b\r\n";
  EXPECT_EQ(exchange(head("GET"), "HTTP/1.1 503 No\r\n" + forged).to_application,
            "HTTP/1.1 503 No\r\nConnection: close\r\n\r\n");
  for (const char* fold : {"", " ", "\t"}) {
    const Exchanged got = exchange(head("GET"), std::string(chunked).append(fold).append(forged));
    EXPECT_TRUE(got.failed);
    EXPECT_THAT(got.to_application, Not(HasSubstr("busy")));
  }
  EXPECT_TRUE(exchange(head("GET"), chunked + "Lanternhouse-Errors: 0\r\n\r\n").shut);
}

TEST(HttpProxy, NoPartOfATrailerPassesBeforeItIsJudged) {
  const std::string chunked = "Transfer-Encoding: chunked\r\n";
  for (const std::string end : {"\r\n\n", "\r\n\r\n"}) {
    const std::string body = "2\r\nhi\r\n0\r\nLanternhouse-Error: busy" + end;
    const std::string response =
        std::string("HTTP/1.1 200 OK\r\n").append(chunked + "\r\n").append(body);
    for (const std::size_t piece : {1, 7, 4096}) {
      EXPECT_THAT(exchange_in(piece, head("GET"), response).to_application, Not(HasSubstr("busy")));
      EXPECT_THAT(exchange_in(piece, head("POST", chunked) + body, "").to_service,
                  Not(HasSubstr("busy")));
    }
  }
  EXPECT_THAT(
      exchange(head("GET"), "HTTP/1.1 200 OK\r\n" + chunked + "\r\n2\r\nhi\r\n").to_application,
      EndsWith("hi\r\n"));
}

TEST(HttpProxy, NoTrailerPassesInFramingThatProgramsReadDifferently) {
  for (const std::string rest :
       {"\r\n\r\n2\r\nhi\r\n0;a=\"\nLanternhouse-Error: busy\nX: \"\r\n\r\n",
        "\r\n\r\n2;a=\"\nhi\n0\nLanternhouse-Error: busy\n\n\"\r\nhi\r\n0\r\n\r\n",
        ", identity\r\n\r\n0\r\nLanternhouse-Error: busy\r\n\r\n",
        "\r\nTransfer-Encoding: identity\r\n\r\n0\r\nLanternhouse-Error: busy\r\n\r\n"}) {
    const std::string response = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked" + rest;
    for (const std::size_t piece : {1, 7, 4096}) {
      EXPECT_THAT(exchange_in(piece, head("GET"), response).to_application, Not(HasSubstr("busy")));
    }
  }
}

TEST(HttpProxy, AStatusNeedsNoSpaceAfterIt) {
  EXPECT_EQ(exchange(head("GET"), "HTTP/1.1 200\r\n\r\nhi").to_application,
            "HTTP/1.1 200 \r\nConnection: close\r\n\r\nhi");
}

TEST(HttpProxy, TakesABlankLineAnEmptyPortAndOptionsForAWholeServer) {
  EXPECT_EQ(exchange("\r\n\n" + head("GET")).to_service, exchange(head("GET")).to_service);
  const std::string url = "http://" + some_address();
  EXPECT_EQ(hear("GET " + url + ":/ HTTP/1.1\r\n\r\n").destination.value().port, 80);
  EXPECT_FALSE(hear("CONNECT " + some_address() + ": HTTP/1.1\r\n\r\n").destination);
  EXPECT_THAT(exchange("OPTIONS " + url + " HTTP/1.1\r\n\r\n").to_service,
              StartsWith("OPTIONS * "));
  EXPECT_THAT(exchange("OPTIONS " + url + "?a HTTP/1.1\r\n\r\n").to_service,
              StartsWith("OPTIONS /?a "));
}

TEST(HttpProxy, ASpaceBeforeAColonIsRemovedFromAResponseBeforeItIsJudged) {
  EXPECT_EQ(exchange(head("GET"),
                     "HTTP/1.1 200 : a\r\nA \t: b : c\r\nLanternhouse-Error : busy\r\n"
                     "Content-Length : 2\r\n\r\nhi there")
                .to_application,
            "HTTP/1.1 200 : a\r\nA: b : c\r\nContent-Length: 2\r\nConnection: close\r\n\r\nhi");
  EXPECT_THAT(hear(head("GET", "A : b\r\n")).reply, StartsWith("HTTP/1.1 400"));
}

TEST(HttpProxy, ARequestThatIsCutShortFailsTheStream) {
  EXPECT_TRUE(exchange(head("POST", "Content-Length: 4\r\n") + "bod").failed);
}

TEST(HttpProxy, ConnectKeepsEarlyBytesAndIsolatesByAuthorization) {
  const auto connect = [](const std::string& headers) {
    return hear("CONNECT " + some_address() + ":22 HTTP/1.1\r\n" + headers + "\r\nearly");
  };
  const Heard plain = connect("");
  ASSERT_TRUE(plain.destination);
  EXPECT_EQ(plain.destination->port, 22);
  EXPECT_EQ(text_of(plain.left), "early");
  const Visitor first = connect("Proxy-Authorization: Basic a\r\n").destination.value().visitor;
  EXPECT_NE(first, plain.destination->visitor);
  EXPECT_NE(first, connect("Proxy-Authorization: Basic b\r\n").destination.value().visitor);
  EXPECT_EQ(first, connect("proxy-authorization: Basic a\r\n").destination.value().visitor);
}

TEST(HttpProxy, RefusesWhatIsNotForAService) {
  EXPECT_THAT(hear("GET http://example.test/ HTTP/1.1\r\n\r\n").reply, StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(hear("CONNECT 127.0.0.1:80 HTTP/1.1\r\n\r\n").reply, StartsWith("HTTP/1.1 403"));
  for (const std::string& bad :
       {std::string("GET http://short.lantern/ HTTP/1.1\r\n\r\n"),
        "GET / HTTP/1.1\r\nHost: " + some_address() + "\r\n\r\n",
        "GET https://" + some_address() + "/ HTTP/1.1\r\n\r\n",
        "CONNECT " + some_address() + " HTTP/1.1\r\n\r\n",
        head("POST", "Content-Length: 1\r\nContent-Length: 2\r\n"),
        head("GET", "Long: " + std::string(HttpMessage::kLongestHead, 'x') + "\r\n")}) {
    EXPECT_THAT(hear(bad).reply, StartsWith("HTTP/1.1 400")) << bad.substr(0, 99);
  }
}

TEST(HttpProxy, SurvivesAnyChangeToAResponse) {
  EXPECT_TRUE(rc::check([](std::uint8_t at, const std::string& noise) {
    std::string response =
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n";
    response.insert(at % response.size(), noise);
    const std::string seen = exchange_in(3, head("GET"), response).to_application;
    RC_ASSERT(seen.empty() || seen.starts_with("HTTP/"));
  }));
}

std::string refusal(const std::string& method, const Failure& failure) {
  HttpProxy proxy;
  feed(proxy, head(method));
  return std::string(text_of(proxy.refusal(failure)));
}

TEST(ErrorPage, ShowsTextAsText) {
  const std::string page = refusal("GET", {.fault = Fault::kTimeout, .detail = "<script>\"&"});
  EXPECT_THAT(page, HasSubstr("&#60;script&#62;&#34;&#38;"));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
}

TEST(ErrorPage, SaysNothingOfThisMachine) {
  const Failure failure{Fault::kTimeout, "cannot write /home/ann/guards"};
  EXPECT_THAT(failure.message(), HasSubstr("/home/ann"));
  EXPECT_EQ(refusal("GET", failure), refusal("GET", {Fault::kTimeout}));
}

TEST(ErrorPage, BusyRetriesByItselfButNeverRepeatsAForm) {
  const Failure busy{.fault = Fault::kBusy, .retry_after = 3s};
  EXPECT_THAT(refusal("GET", busy), HasSubstr("\r\nRetry-After: 3\r\n"));
  EXPECT_THAT(refusal("GET", busy), HasSubstr("http-equiv=\"refresh\" content=\"3\""));
  EXPECT_THAT(refusal("POST", busy), Not(HasSubstr("refresh")));
  EXPECT_THAT(refusal("HEAD", busy), EndsWith("\r\n\r\n"));
}

}  // namespace
}  // namespace lh
