// What local applications say: SOCKS5, HTTP with the service's response, and control requests.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "control/control.h"
#include "fuzz.h"
#include "proxy/http_proxy.h"
#include "proxy/socks.h"
#include "support/fake_pipe.h"
#include "system/system_loop.h"
#include "unit/client/support.h"

namespace lh::fuzz {
namespace {

template <class Speaker>
void dialect(Input input) {
  auto application = std::make_unique<FakePipe>();
  const std::size_t piece = application->piece = 1 + input.byte();
  const std::string_view request = text_of(input.piece());
  application->unread = text_of(input.piece());
  Speaker speaker;
  Speaker at_once;
  Heard heard = feed(speaker, request, piece);
  const Heard whole = feed(at_once, request, request.size() + 1);
  if (!heard.destination || !whole.destination) return;
  require(heard.destination->visitor == whole.destination->visitor &&
              heard.destination->port == whole.destination->port,
          "how a request is cut up does not change where it goes");

  (void)speaker.acceptance();
  (void)speaker.refusal({.fault = Fault::kBusy, .detail = std::string(request)});
  const FakePipe& seen = *application;
  const auto pipe = speaker.filter(std::move(application), heard.left, 0);
  for (ByteArray<100> block{}; pipe->read(block).status == Transfer::kDone;) {
  }
  for (ByteSpan response = input.rest(); !response.empty();) {
    const Transfer moved = pipe->write(response.first(std::min(piece, response.size())));
    require(!seen.written_after_end, "nothing is written after the end");
    if (moved.status == Transfer::kFailed) return;
    response = response.subspan(moved.size);
  }
  pipe->shut_down_writing();
}

void control(Input input) {
  static SystemLoop loop;
  ControlServer server(loop, scratch() / "control");
  server.handle("echo", {"x"},
                [](const Json& request, const Reply& reply) { reply.send(request); });
  const auto [ours, theirs] = socket_pair();
  server.accept(loop.adopt(theirs));
  const auto socket = loop.adopt(ours);
  socket->write(input.rest());
  socket->shut_down_writing();

  std::string answers;
  Transfer got{Transfer::kWouldBlock};
  for (ByteArray<4096> block{}; got.status < Transfer::kEnded;) {
    settle(loop);
    loop.fire_one(loop.now());
    got = socket->read(block);
    answers += text_of(ByteSpan(block).first(got.size));
  }
  for (std::size_t at = 0; at < answers.size(); at = answers.find('\n', at) + 1) {
    require(answers.back() == '\n' && Json::accept(answers.substr(at, answers.find('\n', at) - at)),
            "each answer is a line of JSON");
  }
}

Script exchange(const std::string& request, std::string_view body, std::string_view response) {
  return Script().bytes({9}).piece(bytes_of(request)).piece(bytes_of(body)).raw(bytes_of(response));
}

std::vector<Script> socks_seeds() {
  const std::string connect = std::string("\5\1\0\3\x40", 5) + some_address() + "\1\1";
  return {exchange(std::string("\5\1\0", 3) + connect, "a", "b"),
          exchange("\5\1\2\1\1u\1p" + connect, "a", "b")};
}

std::vector<Script> http_seeds() {
  const std::string chunked = "Transfer-Encoding: chunked\r\n\r\n";
  const std::string url = " http://" + some_address() + ":81/a?b HTTP/1.1\r\n";
  return {exchange("CONNECT " + some_address() + ":443 HTTP/1.1\r\n\r\n", "a", "b"),
          exchange("HEAD" + url + "Proxy-Authorization: Basic dTpw\r\nConnection: x\r\n\r\n", "",
                   "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"),
          exchange("POST" + url + chunked, "1\r\na\r\n0\r\n\r\n",
                   "HTTP/1.1 100 Go\r\n\r\nHTTP/1.1 200 OK\r\n" + chunked + "1\r\na\r\n0\r\n\r\n")};
}

std::vector<Script> control_seeds() {
  return {Script().raw(bytes_of("{\"command\": \"echo\", \"a\": [1.5, null, \"\\u00e9\"]}\n{}"))};
}

}  // namespace

std::vector<Part> proxy_parts() {
  return {
      {dialect<Socks>, socks_seeds}, {dialect<HttpProxy>, http_seeds}, {control, control_seeds}};
}

}  // namespace lh::fuzz
