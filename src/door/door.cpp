#include "door/door.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "door/door_pipe.h"
#include "proxy/failure.h"
#include "session/budget.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kCut = "the stream was cut before its end, so data may be missing";
constexpr std::string_view kOutOfReach =
    "the client is in another network namespace; inside 'lanternhouse run', connect to the address "
    "directly";
// For a client that is being started, or started again.
constexpr Duration kLongestWait = 30s;
constexpr Duration kExplainWaitAfter = 5s;
// For the receipt of an application that has gone, while the service may be sending without end.
constexpr Duration kReceiptWait = 5s;
// The same where an exit status depends on it. On a thin line it can be a whole window behind.
constexpr Duration kWantedReceiptWait = 30s;

wire::Version choose_version(const Json& answer) {
  const auto range = answer.value("versions", std::array<wire::Version, 2>{});
  const wire::Versions offered{range[0], range[1]};
  if (const auto version = common_version(offered, wire::door_versions())) return *version;
  throw Error(describe_mismatch("the client", offered, "this command", wire::door_versions()) +
              ", and start it again");
}

}  // namespace

class Door::Passage {
 public:
  Passage(Door& door, std::unique_ptr<Pipe> application, wire::DoorRequest request)
      : door_(door),
        application_(*application),
        near_(std::move(application)),
        request_(std::move(request)),
        limit_(door.loop_) {
    ++door_.unopened_;
  }
  ~Passage() { count_as_opened(); }

  void start(std::list<Passage>::iterator place) {
    place_ = place;
    near_->when_reset([this] { end(std::string(kCut)); });
    limit_.start(kLongestWait, [this] {
      end(door_.endpoint_ ? std::string(kOutOfReach) : "no client is running");
    });
    dial();
  }

  // If it is still waiting for the door to open.
  void dial() {
    if (!door_.endpoint_ || pump_) return;
    dialling_ = Socket::connect(door_.loop_, *door_.endpoint_, [this](std::error_code error) {
      // The client has just stopped, and the door has yet to hear of it.
      if (error == std::errc::connection_refused) return;
      if (error) return end("the client cannot be reached: " + error.message());
      limit_.stop();
      connected();
    });
  }

  // Windows repeats a refused dial for 2 s, and another user may take the port meanwhile.
  void stop_dialling() { dialling_.reset(); }

  Outflow wind_up() {
    if (!opened_) return Outflow::kAwaitsReader;
    const Outflow outflow = pump_->wind_up(Splice::kNear);
    // Only an alert, which the service may never read, stands before the end.
    if (outflow != Outflow::kAwaitsReader || application_.wants_receipt()) {
      limit_.stop();
    } else if (!limit_.running()) {
      limit_.start(kReceiptWait, [this] { end(std::nullopt); });
    }
    return outflow;
  }

  bool has_passed_all_on() const {
    return opened_ && !pump_->has_more(Splice::kNear) && far_socket_->left_unread().bytes == 0;
  }

 private:
  void count_as_opened() {
    if (!std::exchange(opened_, true)) --door_.unopened_;
  }
  void open(Pump& pump) {
    count_as_opened();
    pump.open();
  }

  // The application's first bytes follow the request at once, and so can travel with the visit.
  void connected() {
    const bool streams = door_.kind_ == Kind::kStreams;
    request_.version = door_.version_;
    if (streams) dialling_->write(wire::encode(request_));
    auto far = pipe_of(std::move(dialling_));
    Pipe& socket = *far;
    far_socket_ = &socket;
    if (streams) far = door_pipe(door_.loop_, std::move(far), DoorSide::kDoor);
    Pump& pump = pump_.emplace(door_.loop_, std::move(near_), std::move(far));
    pump.receipt_wait = [this](std::uint64_t dropped) -> std::optional<Duration> {
      if (!application_.wants_receipt()) return kReceiptWait;
      return dropped < kBaseWindow ? std::nullopt : std::optional(kWantedReceiptWait);
    };
    pump.on_ended = [this](bool clean) {
      end(clean ? std::nullopt : std::optional<std::string>(kCut));
    };
    streams ? read_verdict(socket, pump) : open(pump);
  }

  // A byte at a time, to leave what follows in the socket.
  void read_verdict(Pipe& socket, Pump& pump) {
    ByteArray<1> byte{};
    Transfer got;
    while ((got = socket.read(byte)).status == Transfer::kDone && byte[0] != '\n') {
      append(verdict_, byte);
    }
    if (got.status == Transfer::kWouldBlock) {
      return socket.when_readable([this, &socket, &pump] { read_verdict(socket, pump); });
    }
    if (got.status != Transfer::kDone) return end("the client has stopped");
    if (verdict_.empty()) return open(pump);
    Json failure = Json::parse(verdict_);
    if (failure.contains("moved_to") && !door_.tells_addresses)
      failure["message"] = describe(Fault::kRetired).meaning;
    end(failure.value("error", "") + ": " + failure.value("message", "") + " " +
        failure.value("advice", ""));
  }

  void end(const std::optional<std::string>& why) {
    Door& door = door_;
    door.passages_.erase(place_);
    door.on_ended(why);
  }

  Door& door_;
  std::list<Passage>::iterator place_;
  const Pipe& application_;
  // Until the pump has it.
  std::unique_ptr<Pipe> near_;
  wire::DoorRequest request_;
  // Ends it, if it waits too long for the door, or in the end for its last alert.
  Timer limit_;
  std::unique_ptr<Socket> dialling_;
  OpenFiles::Lease far_file_ = door_.files_.take();
  Bytes verdict_;
  std::optional<Pump> pump_;
  // The pump owns it.
  Pipe* far_socket_ = nullptr;
  bool opened_ = false;
};

Door::Door(SystemLoop& loop, Path state, Kind kind, std::string name)
    : loop_(loop),
      state_(std::move(state)),
      kind_(kind),
      name_(std::move(name)),
      files_(loop.files()),
      refusal_(loop) {
  ask();
}

Door::~Door() = default;

void Door::ask() {
  endpoint_.reset();
  for (Passage& passage : passages_) passage.stop_dialling();
  Json request{{"command", "door"}, {"streams", kind_ == Kind::kStreams}};
  if (!name_.empty()) request["name"] = name_;
  if (!first_address_.empty()) request["address"] = first_address_;
  if (!browser_secret_.empty()) request["secret"] = browser_secret_;
  question_.emplace(loop_, state_, request, kPatienceForList).on_answer =
      [this](const Json& answer) { answered(answer); };
}

void Door::answered(const Json& answer) {
  const std::string error = answer.value("error", "");
  if (error == "unknown_command") throw UsageError(state_.string() + " is not a client's folder");
  if (error == describe(Fault::kUnknownName).name) throw Error(answer.value("message", ""));
  first_address_ = answer.value("address", first_address_);
  browser_secret_ = answer.value("secret", browser_secret_);
  endpoint_ = Endpoint::parse(answer.value("listen", ""));
  if (endpoint_ && kind_ == Kind::kStreams) version_ = choose_version(answer);
  if (std::exchange(awaited_, false)) {
    if (!endpoint_ && error != "not_running") throw Error(answer.value("message", ""));
    if (endpoint_ && !loop_.seen_listening(*endpoint_)) throw Error(std::string(kOutOfReach));
    loop_.stop();
  }
  if (!endpoint_) {
    question_->ask_again();
    if (error == "not_running") on_no_client();
    return;
  }
  had_client_on_demand_ = answer.value("until_unused", false);
  // Another user may now take its port, so nothing more is sent there.
  question_->when_hung_up([this] { ask(); });
  for (Passage& passage : passages_) passage.dial();
}

// It only saves time, so the answer does not matter.
void Door::meet_ahead(const std::string& host, std::uint16_t port) {
  if (!endpoint_) return;
  meeting_.emplace(
      loop_, state_,
      Json{{"command", "meet"}, {"door", endpoint_->to_string()}, {"host", host}, {"port", port}});
}

bool Door::await_client() {
  awaited_ = true;
  Timer notice(loop_);
  if (!name_.empty()) {
    notice.start(kExplainWaitAfter, [] {
      log::warning(
          "waiting for the client, which first fetches the list that a name is from; that can take "
          "a minute");
    });
  }
  loop_.run();
  return endpoint_.has_value();
}

void Door::require_client() {
  if (await_client()) return;
  throw Error(fmt::format("no client is running in {}; start one with 'lanternhouse client'",
                          state_.string()));
}

void Door::admit(std::unique_ptr<Pipe> application, const wire::DoorRequest& destination) {
  // The client may be this process, and then each passage is about to take a third file.
  auto file = files_.left() < 3 + unopened_ ? nullptr : files_.take_for(destination.host);
  if (!file) {
    return refusal_.start(0s, [this] { on_ended("the limit of open files is reached"); });
  }
  application->hold(std::move(file));
  if (kind_ == Kind::kHttpProxy) application = browsers_.watch(std::move(application));
  const auto passage =
      passages_.emplace(passages_.end(), *this, std::move(application), destination);
  passage->start(passage);
}

int exit_status_of(Fate fate) {
  constexpr int kExitInDoubt = 121;
  if (fate == Fate::kRead) return 0;
  return fate == Fate::kInDoubt ? kExitInDoubt : 1;
}

void warn_unless_clean(const std::optional<std::string>& why) {
  if (why) log::warning("{}", *why);
}

bool Door::has_passed_all_on() const {
  return std::ranges::all_of(passages_, &Passage::has_passed_all_on);
}

Outflow Door::wind_up() {
  Outflow all = Outflow::kDelivered;
  for (Passage& passage : passages_) all = std::max(all, passage.wind_up());
  return all;
}

}  // namespace lh
