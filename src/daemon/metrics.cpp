#include "daemon/metrics.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "http/http_message.h"

namespace lh {
namespace {

constexpr std::size_t kMostScrapes = 16;
constexpr Duration kLongestScrape = 10s;
constexpr std::uint64_t kKilobyte = 1000;

struct Metric {
  // Of the status, as a JSON pointer less its first slash. A list gives its length, and a truth 0
  // or 1.
  const char* field;
  std::string_view name;
  std::string_view help;
  // If the field is an object, its keys are the values of this label. None needs escaping.
  std::string_view label{};
  // What one of the field's units is in the metric's.
  std::uint64_t scale = 1;
};

constexpr auto kOfHost = std::to_array<Metric>({
    {"healthy", "healthy", "1 if status reports no trouble or warning"},
    {"services", "services", "Services of every kind"},
    {"joining", "joins_under_way", "Visitors that are being met now"},
    {"most_joining", "joins_allowed", "How many may be met at once"},
});

constexpr auto kOfService = std::to_array<Metric>({
    {"reachable", "service_reachable", "1 if a visit would reach this host"},
    {"standing_by", "service_standing_by", "1 if it leaves the service to another host"},
    {"retired", "service_retired", "1 if it only tells visitors that the address has ended"},
    {"shared", "service_shared", "1 if it serves beside other hosts that say so too"},
    {"acknowledged_by", "service_directories", "Directories that hold the descriptor"},
    {"introduction_points", "service_introduction_points", "Points that work"},
    {"ports_down", "service_backends_down", "Ports whose backend is down"},
    {"sessions", "service_sessions", "Open sessions"},
    {"joined", "service_joined_total", "Visitors met at a rendezvous"},
    {"resumed", "service_resumed_total", "Of those, sessions that went on over a new circuit"},
    {"refused", "service_refused_total", "Introductions answered with a refusal"},
    {"busy", "service_busy_total", "Tries that its points have told busy"},
    {"signing_keys_expire", "service_signing_keys_expiry_timestamp_seconds", "When they run out"},
});

constexpr Metric kInstances{"instances", "service_instances",
                            "Running hosts with its key, this one among them"};

constexpr auto kOfRelay = std::to_array<Metric>({
    {"healthy", "healthy", "1 if status reports no trouble"},
    {"listed", "relay_listed", "1 if the roster has it up"},
    {"approved", "relay_approved", "1 if the authorities have approved it"},
    {"past_quota", "relay_past_quota",
     "1 if it has used its quota, and stays since it may be a guard"},
    {"weight", "relay_weight_bytes_per_second", "Its weight in the roster", "", kKilobyte},
    {"roster_height", "roster_height", "The newest entry that it has"},
    {"links", "relay_links", "Open connections"},
    {"circuits", "relay_circuits", "Open circuits"},
    {"handshakes", "relay_handshakes_total", "Hops agreed"},
    {"handshakes_refused", "relay_handshakes_refused_total", "Hops refused under load"},
    {"queued_bytes", "relay_queued_bytes", "Waiting to be sent"},
    {"sent_bytes", "relay_sent_bytes_total", "Sent on links, without TCP's headers"},
    {"received_bytes", "relay_received_bytes_total", "Received on links, without TCP's headers"},
    {"introduction_points", "relay_introduction_points", "Services that are registered here"},
    {"directory/descriptors", "relay_descriptors", "Descriptors that it holds"},
});

constexpr auto kOfAuthority = std::to_array<Metric>({
    {"healthy", "healthy", "1 if status reports no trouble"},
    {"usable", "network_usable",
     "1 if the network has live directories and guards of both colours"},
    {"height", "roster_height", "The newest entry that it has"},
    {"relays", "network_relays", "Relays that are listed"},
    {"relays_up", "network_relays_up", "Of those, relays that are up"},
    {"motions", "authority_votes_waiting", "Its own votes that are not yet carried"},
    {"out_of_touch", "authority_out_of_touch", "Other authorities that it does not hear"},
    {"relays_measured", "network_relays_measured", "Relays that are up and have been measured"},
    {"versions", "network_releases", "Relays that are up, by release", "version"},
    {"capacity", "network_capacity_bytes_per_second", "The weight of the relays that are up",
     "class", kKilobyte},
    {"load", "network_load_bytes_per_second", "What all visible relays sent in their last minute",
     "", kKilobyte},
    {"arcs_without_quorum", "network_arcs_without_quorum", "Arcs on which a fetch would fail"},
    {"test_visits/outcomes", "test_visits_total", "Its own first visits", "outcome"},
    {"test_visits/waits", "test_visit_seconds",
     "Until the service answered, for those that were served", "le"},
});

std::string_view type_of(const Metric& metric) {
  if (metric.label == "le") return "histogram";
  return metric.name.ends_with("_total") ? "counter" : "gauge";
}

std::string heading(const Metric& metric) {
  return fmt::format("# HELP lanternhouse_{0} {1}.\n# TYPE lanternhouse_{0} {2}\n", metric.name,
                     metric.help, type_of(metric));
}

std::string line(const Metric& metric, std::string_view tail, const Json& value) {
  if (value.is_number_float())
    return fmt::format("lanternhouse_{}{} {}\n", metric.name, tail, value.dump());
  const std::uint64_t number = value.is_array()     ? value.size()
                               : value.is_boolean() ? std::uint64_t{value.get<bool>()}
                                                    : value.get<std::uint64_t>();
  return fmt::format("lanternhouse_{}{} {}\n", metric.name, tail, number * metric.scale);
}

std::string labelled_lines(const Metric& metric, std::string_view suffix, const Json& values) {
  std::string lines;
  for (const auto& item : values.items()) {
    lines += line(metric, fmt::format("{}{{{}=\"{}\"}}", suffix, metric.label, item.key()),
                  item.value());
  }
  return lines;
}

std::string sample(const Metric& metric, const Json& status, std::string_view labels) {
  const Json::json_pointer field(std::string("/") + metric.field);
  if (!status.contains(field)) return {};
  const Json& value = status[field];
  if (metric.label.empty()) return line(metric, labels, value);
  if (type_of(metric) != "histogram") return labelled_lines(metric, "", value);
  return labelled_lines(metric, "_bucket", value["bucket"]) + line(metric, "_sum", value["sum"]) +
         line(metric, "_count", value["count"]);
}

std::string response(std::string_view status, std::string_view body, bool head_only) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), head_only ? "" : body);
}

// By state, and not by instance: each restart would make a new series.
std::string instance_samples(const Json& service, const std::string& name) {
  std::map<std::string, int> counts{
      {"serving", 0}, {"standing_by", 0}, {"unwell", 0}, {"leaving", 0}, {"silent", 0}};
  for (const Json& instance : service["instances"]) {
    const std::string state = instance["state"];
    ++counts[state != "well" ? state : (instance["serving"] == true ? "serving" : "standing_by")];
  }
  std::string lines;
  for (const auto& [state, count] : counts) {
    lines += fmt::format("lanternhouse_{}{{service=\"{}\",state=\"{}\"}} {}\n", kInstances.name,
                         name, state, count);
  }
  return lines;
}

std::string page_of(std::span<const Metric> metrics, const Json& status) {
  std::string page;
  for (const Metric& metric : metrics) page += heading(metric) + sample(metric, status, "");
  return page;
}

}  // namespace

Option metrics_option() {
  return {"metrics", "HOST:PORT", "Offer Prometheus metrics at /metrics there, and /healthz"};
}

std::optional<Endpoint> read_metrics_address(const Arguments& arguments) {
  const Setting* given = arguments.find("metrics");
  if (given == nullptr) return std::nullopt;
  const Endpoint address = given->endpoint();
  const bool everywhere = all_zero(ByteSpan(address.ip).last(address.is_v4() ? 4 : 16));
  // Whoever could read them could match a visit of their own to this machine.
  if (address.is_public() || everywhere) {
    given->fail("must be a loopback or private address, since metrics can give a host away");
  }
  return address;
}

std::optional<std::string> trouble_in(const Json& status) {
  if (status.value("healthy", false)) return std::nullopt;
  const Json trouble = status.value("trouble", Json());
  return trouble.is_string() ? trouble.get<std::string>() : "it is unhealthy";
}

std::string relay_metrics(const Json& status) {
  Json whole = status;
  whole["past_quota"] = status.contains("quota");
  return page_of(kOfRelay, whole);
}

std::string authority_metrics(const Json& status) { return page_of(kOfAuthority, status); }

std::string host_metrics(const Json& status, const std::function<bool(const std::string&)>& named) {
  Json whole = status;
  if (status.contains("warning")) whole["healthy"] = false;
  std::string page = page_of(kOfHost, whole);
  for (const Metric& metric : kOfService) {
    page += heading(metric);
    for (const Json& service : status["services"]) {
      // No name holds a character that needs escaping.
      const auto name = service["name"].get<std::string>();
      if (named(name)) page += sample(metric, service, fmt::format("{{service=\"{}\"}}", name));
    }
  }
  page += heading(kInstances);
  for (const Json& service : status["services"]) {
    if (named(service["name"])) page += instance_samples(service, service["name"]);
  }
  return page;
}

class MetricsServer::Scrape {
 public:
  Scrape(MetricsServer& server, std::unique_ptr<Socket> socket)
      : server_(server), socket_(std::move(socket)) {
    socket_->when_readable([this] { read(); });
  }

 private:
  void read() {
    ByteArray<4096> block{};
    const Transfer got = socket_->read(block);
    if (got.status != Transfer::kDone && got.status != Transfer::kWouldBlock) return end();
    request_.take(ByteSpan(block).first(got.size));
    if (request_.stage() == HttpMessage::Stage::kHead) {
      return socket_->when_readable([this] { read(); });
    }
    unsent_ = server_.answer(request_);
    write();
  }

  void write() {
    const Transfer sent = socket_->write(bytes_of(unsent_));
    unsent_.erase(0, sent.size);
    if (unsent_.empty() || sent.status == Transfer::kFailed) return end();
    socket_->when_writable([this] { write(); });
  }

  void end() { server_.scrapes_.take(this); }

  MetricsServer& server_;
  std::unique_ptr<Socket> socket_;
  HttpMessage request_{HttpMessage::Kind::kRequest};
  std::string unsent_;
};

MetricsServer::MetricsServer(SystemLoop& loop, const Endpoint& address, Pages pages)
    : pages_(std::move(pages)),
      scrapes_(loop, kMostScrapes),
      listener_(hold_port(loop, address, acceptor())) {}

MetricsServer::MetricsServer(SystemLoop& loop, FileDescriptor listener, Pages pages)
    : pages_(std::move(pages)),
      scrapes_(loop, kMostScrapes),
      listener_(adopt_port(loop, listener.release(), acceptor())) {}

Listener::Accepted MetricsServer::acceptor() {
  return [this](std::unique_ptr<Socket> socket) {
    if (scrapes_.full()) return;
    auto scrape = std::make_unique<Scrape>(*this, std::move(socket));
    const Scrape* key = scrape.get();
    scrapes_.put(key, std::move(scrape), kLongestScrape);
  };
}

std::string MetricsServer::answer(const HttpMessage& request) const {
  const bool parsed = request.stage() != HttpMessage::Stage::kMalformed;
  const bool head = parsed && request.method() == "HEAD";
  const std::string path = head || (parsed && request.method() == "GET")
                               ? request.text().substr(0, request.text().find('?'))
                               : "";
  if (path == "/metrics") return response("200 OK", pages_.metrics(), head);
  if (path != "/healthz") {
    return response("404 Not Found", "There are only GET /metrics and GET /healthz.\n", head);
  }
  const auto trouble = pages_.trouble();
  return response(trouble ? "503 Service Unavailable" : "200 OK", trouble.value_or("ok") + "\n",
                  head);
}

MetricsServer::~MetricsServer() = default;

}  // namespace lh
