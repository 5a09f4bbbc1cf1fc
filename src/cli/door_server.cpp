// The client's side of cli/door.h.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/answer.h"
#include "cli/door_framing.h"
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
  Bytes acceptance() const override { return {}; }
  Bytes refusal(const Failure& failure) const override {
    return copy_of(bytes_of(json_line(failure_json(failure)) + "\n"));
  }
  std::size_t common_prefix() const override { return 0; }
  std::unique_ptr<Pipe> filter(std::unique_ptr<Pipe> application, Bytes& input,
                               std::size_t sent) override {
    return framed_for_door(Dialect::filter(std::move(application), input, sent));
  }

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
    // Its control connection and its listener.
    const auto files = std::make_shared<std::array<OpenFiles::Lease, 2>>(
        std::array{client.files().take(), client.files().take()});
    if (client.files().left() == 0) return reply.send(failure_json({Fault::kClientFull}));
    const auto connect = [&client, own = Random().draw<Digest>()](Destination destination) {
      Digest& identity = destination.visitor.identity;
      identity = hash("door identity", {own.bytes, identity.bytes});
      return client.connect(destination);
    };
    const auto door =
        std::make_shared<Proxy>(loop, client.files(), any_loopback_port(), dialect, connect);
    reply.on_hangup([door, files] {});
    reply.send({{"listen", door->endpoint().to_string()}});
  });
}

}  // namespace lh
