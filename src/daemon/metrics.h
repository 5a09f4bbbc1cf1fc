#pragma once

#include "base/json.h"
#include "base/owned.h"
#include "config/arguments.h"
#include "runtime/loop.h"

namespace lh {

// --metrics, and the address that it gives. Throws UsageError.
Option metrics_option();
std::optional<Endpoint> read_metrics_address(const Arguments& arguments);

std::string relay_metrics(const Json& status);
std::string authority_metrics(const Json& status);
// A host's status in Prometheus's text format. It holds numbers, and the names of those services
// that are `named`, and nothing else.
std::string host_metrics(const Json& status, const std::function<bool(const std::string&)>& named);

// Answers GET /metrics, to a few connections at a time and for a few seconds each.
class MetricsServer {
 public:
  // Throws Error.
  MetricsServer(Loop& loop, const SocketAddress& address, std::function<std::string()> page);
  ~MetricsServer();

 private:
  class Scrape;

  std::function<std::string()> page_;
  Owned<Scrape> scrapes_;
  Listener listener_;
};

}  // namespace lh
