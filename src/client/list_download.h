#pragma once

#include "client/call.h"
#include "http/http_message.h"
#include "names/list_follower.h"

namespace lh {

// Gets the file of a service's list of names from its web server, within a minute. It holds no
// more than one head and one list. Destroying it resets the stream.
class ListDownload {
 public:
  static constexpr std::uint16_t kPort = 80;
  static constexpr Duration kLongest = 60s;

  ListDownload(Scheduler& scheduler, ListFollower::Downloaded done);
  ListDownload(const ListDownload&) = delete;
  ListDownload& operator=(const ListDownload&) = delete;
  ~ListDownload();

  // `call` is to that service's kPort.
  void start(std::unique_ptr<Call> call, const ServiceKey& publisher);
  // What takes the response, once there is a stream.
  std::unique_ptr<Pipe> open_pipe();

 private:
  class ResponsePipe;
  void take(ByteSpan bytes);
  void take_end();
  void judge();
  // Only the first counts.
  void end(const std::variant<Bytes, ListFailure>& result);

  const ListFollower::Downloaded done_;
  std::unique_ptr<Call> call_;
  // Null unless it exists. The stream owns it.
  ResponsePipe* pipe_ = nullptr;
  HttpMessage response_{HttpMessage::Kind::kResponse};
  Bytes file_;
  std::size_t taken_ = 0;
  bool ended_ = false;
  // Reports the result, which is a timeout unless `end` comes first.
  Timer report_;
};

}  // namespace lh
