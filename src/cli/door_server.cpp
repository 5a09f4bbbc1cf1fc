// The client's side of cli/door.h.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/answer.h"
#include "cli/visiting.h"
#include "client/http_proxy.h"

namespace lh {
namespace {

class Forwarding final : public Dialect {
 public:
  explicit Forwarding(const Destination& destination) : destination_(destination) {}

  Step read(Bytes& input) override {
    input.erase(input.begin());
    return {.destination = destination_};
  }
  Bytes acceptance() const override { return {'\n'}; }
  Bytes refusal(const Failure& failure) const override {
    return copy_of(bytes_of(json_line(failure_json(failure)) + "\n"));
  }
  std::size_t common_prefix() const override { return 0; }

 private:
  Destination destination_;
};

}  // namespace

void answer_doors(ControlServer& control, Loop& loop, Client& client) {
  control.handle("door", [&](const Json& request, const Reply& reply) {
    Proxy::MakeDialect dialect = [] { return std::make_unique<HttpProxy>(); };
    if (request.contains("address")) {
      const auto service = requested_service(request, reply);
      if (!service) return;
      const auto port = requested_port(request);
      if (!port) throw UsageError("a port is required");
      const Destination destination{{.service = *service}, *port};
      dialect = [destination] { return std::make_unique<Forwarding>(destination); };
    }
    const auto connect = [&client, own = Random().draw<Digest>()](Destination destination) {
      Digest& identity = destination.visitor.identity;
      identity = hash("door identity", {own.bytes, identity.bytes});
      return client.connect(destination);
    };
    const auto door = std::make_shared<Proxy>(loop, any_loopback_port(), dialect, connect);
    reply.on_hangup([door] {});
    reply.send({{"listen", door->endpoint().to_string()}});
  });
}

}  // namespace lh
