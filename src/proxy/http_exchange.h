#pragma once

#include "http/http_message.h"
#include "proxy/browser_headers.h"
#include "proxy/dialect.h"

namespace lh {

// Lets exactly one request and one response through one stream of the HTTP proxy.
//
// A browser reuses its connection to a proxy for any site. Were the rest of it simply joined to the
// stream, a service that ignored "Connection: close" would get the next request, with another
// site's cookies, and could answer in that site's name. So both messages are framed here, and all
// that follows either is dropped. A message that ends before it is whole resets the stream. Only a
// WebSocket that both sides ask for goes on, since no browser reuses that connection. It
// holds one head, or 64 KiB of a body.
//
// The application's connection goes back to the proxy for its next request, if it has asked for
// that and cannot have seen the response end anywhere else. That request gets a stream of its own.
// It goes back only once its system has the whole response, since the service's receipt says so.
class HttpExchange final : public Pipe {
 public:
  // `request` has read its head, of which `head` is the form to send. `rest` arrived after it.
  // `if_unanswered`, if there is any, takes the place of a reset that comes before any response,
  // unless the request's body cannot all have arrived, which is then said.
  HttpExchange(std::unique_ptr<Pipe> application, HttpMessage request, std::string_view head,
               ByteSpan rest, Dialect::Reuse reuse, Bytes if_unanswered);
  ~HttpExchange() override;

  Transfer read(MutableBytes into) override;
  Transfer write(ByteSpan bytes) override;
  void when_readable(Task task) override;
  void when_writable(Task task) override { application_->when_writable(std::move(task)); }
  void shut_down_writing() override;
  void when_reset(Task task) override;
  void finish() override;
  Delivery delivery() const override;
  bool is_sending() const override { return application_ && application_->is_sending(); }

  std::optional<BrowserHeaders> browser;

 private:
  enum class Output : std::uint8_t {
    kOpen,
    kShut,
    // The whole response has been written, and the connection goes back to the proxy. To the
    // stream, the application has closed cleanly.
    kKept,
  };

  Transfer pass_on(MutableBytes into);
  void take_request(ByteSpan bytes);
  void translate(ByteSpan rest);
  HttpMessage::Next after_response() const;
  // The whole response has been written.
  bool is_answered_with(unsigned least_status) const;
  void leave_application();
  void end_response();
  void dismiss_if_over();
  void await_delivery();
  void give_back();
  void release(const std::function<void(std::unique_ptr<Pipe>)>& owner);

  // Null once it has been given back.
  std::unique_ptr<Pipe> application_;
  // Its `keep` is null once that is ruled out.
  Dialect::Reuse reuse_;
  Bytes if_unanswered_;
  HttpMessage request_;
  const bool has_body_;
  HttpMessage::Kind response_kind_;
  HttpMessage response_;
  Bytes to_service_;
  // What the service's next `taken_` bytes have become. They count as written only once all of this
  // is, so that a stream cannot finish cleanly with some of it left here.
  Bytes to_application_;
  std::size_t taken_ = 0;
  // Some of the final response has been written, so no page of ours can take its place.
  bool has_answered_ = false;
  bool websocket_ = false;
  // Bytes that followed the request.
  bool has_dropped_ = false;
  Output output_ = Output::kOpen;
  bool has_hung_up_ = false;
  bool request_is_cut_ = false;
  Task on_readable_;
  Task on_reset_;
  // While it is kept: for the next look at the delivery, and then for the service's end.
  std::optional<Timer> timer_;
  std::int64_t polls_ = 0;
};

}  // namespace lh
