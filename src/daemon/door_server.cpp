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
    if (auto wait = names.wait_for(request.host)) return {.wait = std::move(wait)};
    input = copy_of(in.rest());
    if (!request.extensions.understood() ||
        !common_version({request.version, request.version}, wire::door_versions())) {
      return {.reply = copy_of(bytes_of(kTooOld)), .refused = true};
    }
    const auto checked = destination_of({}, request.host, request.port, names.resolve);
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

// What a door speaks, and the names that it knows.
struct Terms {
  Proxy::MakeDialect dialect;
  KnownNames names;
  // For a browser that was opened by a name: where that led.
  std::optional<ServiceKey> site;
};

// Nothing if the name is unknown. `site` is given if the door was open before, at another client.
std::optional<Terms> browser_terms(const KnownNames& all, const std::optional<NameParts>& name,
                                   std::optional<ServiceKey> site, const Digest& secret) {
  if (name && !site) site = all.resolve(*name);
  if (name && !site) return std::nullopt;
  const auto is_known = [name](const NameParts& wanted) {
    return name && name->back() == wanted.back();
  };
  const KnownNames same_list{
      [=](const NameParts& wanted) {
        return is_known(wanted) ? all.resolve(wanted) : std::nullopt;
      },
      [=](const NameParts& wanted) { return is_known(wanted) ? all.wait(wanted) : nullptr; }};
  const auto dialect = [site, secret] { return std::make_unique<HttpProxy>(site, secret); };
  return Terms{dialect, same_list, site};
}

// Starts a session for a door before any application asks. Its call is never attached, so no stream
// is opened.
struct EarlyMeeting {
  void begin(std::string_view host, std::uint16_t port) {
    const auto checked = destination_of({}, host, port, resolve);
    if (!std::holds_alternative<Destination>(checked)) return;
    call = connect(std::get<Destination>(checked));
    call->on_open = [this] { call.reset(); };
    call->on_failed = [this](const Failure& /*failure*/) { call.reset(); };
  }

  std::function<std::unique_ptr<Call>(Destination)> connect;
  Resolver resolve;
  std::unique_ptr<Call> call;
};
// By the place at which each door listens.
using EarlyMeetings = std::map<std::string, std::weak_ptr<EarlyMeeting>>;

// `answer` is what else the door is told.
void open_door(Loop& loop, Client& client, const Terms& terms, const Reply& reply,
               EarlyMeetings& meetings, Json answer = {}) {
  // Its control connection and its listener.
  const auto files = std::make_shared<std::array<OpenFiles::Lease, 2>>(
      std::array{client.files().take(), client.files().take()});
  if (client.files().left() == 0) return reply.send(failure_json({Fault::kClientFull}));
  const auto connect = [&client, own = Random().draw<Digest>()](Destination destination) {
    Digest& identity = destination.visitor.identity;
    identity = hash("door identity", {own.bytes, identity.bytes});
    return client.connect(destination);
  };
  const Proxy::Options options{.is_private = true,
                               .names_for = [names = terms.names](auto /*user*/) { return names; }};
  const auto door = std::make_shared<Proxy>(loop, client.files(), any_loopback_port(),
                                            terms.dialect, connect, options);
  const auto meeting = std::make_shared<EarlyMeeting>(connect, terms.names.resolve, nullptr);
  std::erase_if(meetings, [](const auto& other) { return other.second.expired(); });
  meetings[door->endpoint().to_string()] = meeting;
  reply.on_hangup([door, files, meeting] {});
  const auto [lowest, highest] = wire::door_versions();
  answer["listen"] = door->endpoint().to_string();
  answer["versions"] = {lowest, highest};
  if (terms.site) answer["address"] = format_address(*terms.site);
  reply.send(answer);
}

}  // namespace

void answer_doors(ControlServer& control, Loop& loop, Client& client, bool ends_unused,
                  std::function<void(std::size_t)> on_count) {
  const auto count = [open = std::make_shared<std::size_t>(),
                      on_count = std::move(on_count)](int change) { on_count(*open += change); };
  const auto meetings = std::make_shared<EarlyMeetings>();
  const auto on_door = [&, count, meetings, ends_unused](const Json& request, const Reply& reply) {
    count(1);
    reply.on_hangup([count] { count(-1); });
    if (request.value("streams", false)) {
      const auto dialect = [&loop] { return std::make_unique<Forwarding>(loop); };
      return open_door(loop, client, {dialect, client.names()}, reply, *meetings);
    }
    const auto name = parse_name(request.value("name", ""));
    std::optional<ServiceKey> site;
    if (request.contains("address")) site = require_address(request.value("address", ""));
    // The door brings it back to the next client, since its browser's cookies outlast this one.
    const std::string secret = request.value("secret", to_hex(Random().draw<Digest>().bytes));
    const Task open = [&, name, site, reply, meetings, secret, ends_unused] {
      const auto terms =
          browser_terms(client.names(), name, site, hash("browser secret", {bytes_of(secret)}));
      if (!terms) return reply.send(failure_json({Fault::kUnknownName}));
      open_door(loop, client, *terms, reply, *meetings,
                {{"secret", secret}, {"until_unused", ends_unused}});
    };
    site ? open() : once_known(client.names(), request.value("name", ""), reply, open);
  };
  control.handle("door", {"streams", "name", "address", "secret"}, on_door);
  const auto on_meet = [&client, meetings](const Json& request, const Reply& reply) {
    const auto found = meetings->find(request.value("door", ""));
    const auto meeting = found != meetings->end() ? found->second.lock() : nullptr;
    // Until then a host could tell the release by the pause before the first request.
    if (meeting && client.roster().has_started(Capability::kSteady))
      meeting->begin(request.value("host", ""), request.value("port", std::uint16_t{0}));
    reply.send(Json::object());
  };
  control.handle("meet", {"door", "host", "port"}, on_meet);
}

}  // namespace lh
