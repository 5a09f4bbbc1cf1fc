#pragma once

#include "base/expiring.h"
#include "base/file_descriptor.h"
#include "base/json.h"
#include "config/arguments.h"
#include "linux/system_socket.h"

namespace lh {

class HttpMessage;

// --metrics, and the address that it gives. Throws UsageError.
Option metrics_option();
std::optional<Endpoint> read_metrics_address(const Arguments& arguments);

// Why a status is not healthy, for /healthz.
std::optional<std::string> trouble_in(const Json& status);

std::string relay_metrics(const Json& status);
std::string authority_metrics(const Json& status);
// A host's status in Prometheus's text format. It holds numbers, and the names of those services
// that are `named`, and nothing else.
std::string host_metrics(const Json& status, const std::function<bool(const std::string&)>& named);

// Answers GET /metrics and /healthz, to a few connections at a time and for a few seconds each.
class MetricsServer {
 public:
  struct Pages {
    std::function<std::string()> metrics;
    // Nothing if it is healthy.
    std::function<std::optional<std::string>()> trouble;
  };

  // Throws Error.
  MetricsServer(SystemLoop& loop, const Endpoint& address, Pages pages);
  // Takes over a socket that is listening already.
  MetricsServer(SystemLoop& loop, FileDescriptor listener, Pages pages);
  int descriptor() const { return listener_->descriptor(); }
  // Those that it has accepted are still answered.
  void stop_accepting() { listener_.reset(); }
  ~MetricsServer();

 private:
  class Scrape;

  Listener::Accepted acceptor();
  std::string answer(const HttpMessage& request) const;

  Pages pages_;
  Expiring<const Scrape*, std::unique_ptr<Scrape>> scrapes_;
  std::unique_ptr<HeldPort> listener_;
};

}  // namespace lh
