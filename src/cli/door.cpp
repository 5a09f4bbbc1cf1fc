#include "cli/door.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/door_framing.h"

namespace lh {
namespace {

constexpr std::size_t kBlock = std::size_t{32} << 10;
constexpr std::string_view kCut = "the stream was cut before its end, so data may be missing";

}  // namespace

class Door::Passage {
 public:
  Passage(Door& door, std::unique_ptr<Pipe> application)
      : door_(door), near_(std::move(application)) {}

  void start(std::list<Passage>::iterator place) {
    place_ = place;
    near_->when_reset([this] { cut(); });
    dialling_ = Socket::connect(door_.loop_, door_.endpoint_, [this](std::error_code error) {
      if (error) return end("the client cannot be reached: " + error.message());
      far_ = pipe_of(std::move(dialling_));
      if (!door_.forwarding_) return carry();
      far_->write(bytes_of("\n"));
      read_verdict();
    });
  }

 private:
  struct Flow {
    Bytes held;
    bool shut = false;
    bool ended = false;
  };

  // A byte at a time, to leave what follows in the socket.
  void read_verdict() {
    ByteArray<1> byte{};
    Transfer got;
    while ((got = far_->read(byte)).status == Transfer::kDone && byte[0] != '\n') {
      append(verdict_, byte);
    }
    if (got.status == Transfer::kWouldBlock) return far_->when_readable([this] { read_verdict(); });
    if (got.status != Transfer::kDone) return end("the client has stopped");
    if (verdict_.empty()) return carry();
    const Json failure = Json::parse(verdict_);
    end(failure.value("error", "") + ": " + failure.value("message", "") + " " +
        failure.value("advice", ""));
  }

  void carry() {
    far_->when_reset([this] { far_failed(); });
    near_->when_writable([this] { pump(*far_, *near_, inward_); });
    far_->when_writable([this] { pump(*near_, *far_, outward_); });
  }

  // One block for each turn of the loop, so that no stream starves another.
  void pump(Pipe& from, Pipe& to, Flow& flow) {
    const auto again = [this, &from, &to, &flow] { pump(from, to, flow); };
    const bool framed = door_.forwarding_ && &flow == &inward_;
    if (flow.held.empty()) {
      if (framed && deframer_.ended()) shut(to, flow);
      ByteArray<kBlock> block;
      const Transfer got = from.read(block);
      if (got.status == Transfer::kWouldBlock) return from.when_readable(again);
      if (got.status == Transfer::kFailed) return cut();
      if (got.status == Transfer::kEnded) return pass_end(to, flow);
      const ByteSpan bytes = ByteSpan(block).first(got.size);
      framed ? deframer_.take(bytes, flow.held) : append(flow.held, bytes);
    }
    if (flow.held.empty()) return to.when_writable(again);
    const Transfer sent = to.write(flow.held);
    if (sent.status == Transfer::kFailed) return &flow == &outward_ ? far_failed() : cut();
    flow.held.erase(flow.held.begin(), flow.held.begin() + static_cast<std::ptrdiff_t>(sent.size));
    to.when_writable(again);
  }

  static void shut(Pipe& to, Flow& flow) {
    if (!std::exchange(flow.shut, true)) to.shut_down_writing();
  }

  void pass_end(Pipe& to, Flow& flow) {
    // A write that met the reset has used it up, and the next read then looks like a clean end.
    if (far_failed_ && &flow == &inward_) return cut();
    flow.ended = true;
    shut(to, flow);
    if (!inward_.ended || !outward_.ended) return;
    near_->finish();
    far_->finish();
    end(std::nullopt);
  }

  // What the service sent before the reset is still passed on.
  void far_failed() {
    far_failed_ = true;
    if (inward_.ended) cut();
  }

  void cut() { end(std::string(kCut)); }

  void end(const std::optional<std::string>& why) {
    Door& door = door_;
    door.passages_.erase(place_);
    door.on_ended(why);
  }

  Door& door_;
  std::list<Passage>::iterator place_;
  std::unique_ptr<Pipe> near_;
  std::unique_ptr<Socket> dialling_;
  std::unique_ptr<Pipe> far_;
  Bytes verdict_;
  DoorDeframer deframer_;
  Flow inward_;
  Flow outward_;
  OpenFiles::Lease far_file_ = door_.files_.take();
  bool far_failed_ = false;
};

Door::Door(SystemLoop& loop, const Path& state, const Json& request)
    : loop_(loop),
      files_(loop),
      refusal_(loop),
      question_(loop, state, request),
      forwarding_(request.contains("address")) {}

Door::~Door() = default;

std::unique_ptr<Door> Door::open(SystemLoop& loop, const Path& state, const Json& request) {
  std::unique_ptr<Door> door(new Door(loop, state, request));
  const Json answer = door->question_.await();
  const std::string error = answer.value("error", "");
  if (error == "not_running") return nullptr;
  if (error == "bad_address") throw UsageError(answer.value("message", ""));
  if (error == "unknown_command") throw UsageError(state.string() + " is not a client's folder");
  const auto endpoint = Endpoint::parse(answer.value("listen", ""));
  if (!endpoint) throw Error(answer.value("message", ""));
  door->endpoint_ = *endpoint;
  door->question_.when_hung_up([&opened = *door] { opened.on_closed(); });
  return door;
}

void Door::admit(std::unique_ptr<Pipe> application) {
  if (files_.left() < 2) {
    return refusal_.start(0s, [this] { on_ended("the limit of open files is reached"); });
  }
  application->hold(files_.take());
  const auto passage = passages_.emplace(passages_.end(), *this, std::move(application));
  passage->start(passage);
}

}  // namespace lh
