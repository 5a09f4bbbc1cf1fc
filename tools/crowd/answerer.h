#pragma once

#include "page.h"
#include "runtime/loop.h"
#include "wire/codec.h"

namespace lh::crowd {

// One connection to the backend.
class Answerer {
 public:
  Answerer(std::unique_ptr<Socket> socket, std::uint32_t host)
      : socket_(std::move(socket)), host_(host) {
    await_request();
  }
  // It must not destroy this.
  Callback<const Request&> on_request;
  Callback<> on_over;

 private:
  static constexpr std::size_t kChunk = 32 << 10;

  void await_request() {
    socket_->when_readable([this] { read(); });
  }

  void read() {
    const Transfer got = socket_->read(MutableBytes(request_).subspan(held_));
    if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return on_over();
    held_ = (held_ + got.size) % request_.size();
    if (got.size == 0 || held_ > 0) return await_request();
    const Request request = wire::decode<Request>(request_).value_or(Request{});
    on_request(request);
    page_ = Page(request, host_);
    write();
  }

  void write() {
    while (!unsent_.empty() || page_.left() > 0) {
      if (unsent_.empty()) unsent_ = page_.take(kChunk);
      const Transfer put = socket_->write(unsent_);
      if (put.status == Transfer::kWouldBlock) return socket_->when_writable([this] { write(); });
      if (put.status != Transfer::kDone) return on_over();
      unsent_ = copy_of(ByteSpan(unsent_).subspan(put.size));
    }
    await_request();
  }

  std::unique_ptr<Socket> socket_;
  std::uint32_t host_;
  ByteArray<Request::kEncodedSize> request_{};
  std::size_t held_ = 0;
  Page page_;
  Bytes unsent_;
};

}  // namespace lh::crowd
