// The client's side of door/door.h.
#include <nlohmann/json.hpp>

#include "control/answer.h"
#include "daemon/visiting.h"
#include "door/door.h"
#include "door/door_pipe.h"
#include "proxy/http_proxy.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kTooOld =
    R"({"error": "upgrade", "message": "The client is too old for this command.", )"
    R"("advice": "Upgrade it, and start it again."})"
    "\n";

class Forwarding final : public Dialect {
 public:
  explicit Forwarding(Scheduler& scheduler) : scheduler_(scheduler) {}

  Step read(Bytes& input) override {
    wire::Reader in(input);
    wire::DoorRequest request;
    if (!wire::Codec<wire::DoorRequest>::read(in, request)) return {};
    input = copy_of(in.rest());
    if (!request.extensions.understood() ||
        !common_version({request.version, request.version}, wire::door_versions())) {
      return {.reply = copy_of(bytes_of(kTooOld)), .refused = true};
    }
    // Only an address that has been checked may be blinded.
    const auto checked = destination_of({}, format_address(request.service), request.port);
    if (const auto* failure = std::get_if<Failure>(&checked)) {
      return {.reply = refusal(*failure), .refused = true};
    }
    Destination destination = std::get<Destination>(checked);
    destination.user = user_ = request.user;
    return {.destination = destination};
  }
  Bytes acceptance() const override { return {}; }
  Bytes refusal(const Failure& failure) const override {
    Json answer = failure_json(failure);
    if (failure.fault == Fault::kKeyMissing && user_ == kGoneUser) {
      answer["advice"] =
          "The caller closed its connection before its user was known, so it got no keys. Have it "
          "wait for the end, or use 'lanternhouse run'.";
    }
    return copy_of(bytes_of(json_line(answer) + "\n"));
  }
  std::size_t common_prefix() const override { return 0; }
  Bytes early_bytes(const Bytes& input) const override {
    Bytes bytes = input;
    bytes.resize(DoorDeframer().take(bytes));
    return bytes;
  }
  std::unique_ptr<Pipe> filter(std::unique_ptr<Pipe> application, Bytes& input,
                               std::size_t sent) override {
    DoorDeframer so_far;
    input.resize(so_far.take(input));
    application->write(bytes_of("\n"));
    return door_pipe(scheduler_, Dialect::filter(std::move(application), input, sent),
                     DoorSide::kClient, std::move(so_far));
  }

 private:
  Scheduler& scheduler_;
  std::optional<UserId> user_;
};

}  // namespace

void answer_doors(ControlServer& control, Loop& loop, Client& client,
                  std::function<void(std::size_t)> on_count) {
  const auto count = [open = std::make_shared<std::size_t>(),
                      on_count = std::move(on_count)](int change) { on_count(*open += change); };
  const auto on_door = [&, count](const Json& request, const Reply& reply) {
    Proxy::MakeDialect dialect = [] { return std::make_unique<HttpProxy>(); };
    if (request.value("streams", false)) {
      dialect = [&loop] { return std::make_unique<Forwarding>(loop); };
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
    const auto door = std::make_shared<Proxy>(loop, client.files(), any_loopback_port(), dialect,
                                              connect, Proxy::Options{.is_private = true});
    count(1);
    reply.on_hangup([door, files, count] { count(-1); });
    const auto [lowest, highest] = wire::door_versions();
    reply.send({{"listen", door->endpoint().to_string()}, {"versions", {lowest, highest}}});
  };
  control.handle("door", {"streams"}, on_door);
}

}  // namespace lh
