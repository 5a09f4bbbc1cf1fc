#include "scanner/test_download.h"

namespace lh {
namespace {

// Eight cells, with room for their frames' headers.
constexpr std::size_t kChunk = 8 * (wire::kRecordSize - 16);
// What the download may add to its path's delay. More would make guards seem late to their users.
constexpr Duration kQueue = 100ms;
constexpr std::size_t kRequestSize = 100;
constexpr std::uint16_t kPort = 80;

TrunkPath trunks_through(CircuitContext& context, const RelayInfo& guard,
                         const RelayInfo& vanguard) {
  TrunkPath trunks{std::make_shared<Trunk>(context, TrunkPath(), guard)};
  trunks.front()->measure_with_forks();
  trunks.push_back(std::make_shared<Trunk>(context, trunks, vanguard));
  return trunks;
}

}  // namespace

// The backend at the host's end, or the reader at the client's.
class TestDownload::End final : public Pipe {
 public:
  End(TestDownload& download, bool is_source) : download_(download), is_source_(is_source) {}

  Transfer read(MutableBytes into) override {
    const std::size_t size = is_source_ ? download_.produce(into.size()) : 0;
    std::ranges::fill(into.first(size), 0);
    return {size > 0 ? Transfer::kDone : Transfer::kWouldBlock, size};
  }
  Transfer write(ByteSpan bytes) override {
    if (!is_source_) download_.consume(bytes.size());
    return {Transfer::kDone, bytes.size()};
  }
  void when_readable(Task task) override {
    if (is_source_) download_.on_room_ = lifetime_.guard(std::move(task));
  }
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override {}
  void finish() override {}

 private:
  TestDownload& download_;
  const bool is_source_;
  Lifetime lifetime_;
};

TestDownload::TestDownload(CircuitContext& context, SessionBudget& budget, const Relays& relays)
    : context_(context),
      budget_(budget),
      client_trunks_(trunks_through(context, *relays.client_guard, *relays.client_vanguard)),
      host_trunks_(trunks_through(context, *relays.host_guard, *relays.host_vanguard)),
      waiting_(std::make_unique<Circuit>(context, client_trunks_)),
      joining_(std::make_unique<Circuit>(context, host_trunks_)) {
  host_trunks_.back()->measure_with_forks();
  for (Circuit* circuit : {waiting_.get(), joining_.get()}) {
    circuit->on_closed = [this] { failed_ = true; };
  }
  const RelayInfo& rendezvous = *relays.rendezvous;
  const auto cookie = context.random.draw<wire::Cookie>();
  waiting_->on_reply = [this, rendezvous, cookie](ByteSpan /*reply*/) { join(rendezvous, cookie); };
  waiting_->on_message = [this](ByteSpan /*greeting*/) { fetch(); };
  waiting_->extend(rendezvous.id, rendezvous.handshake_key, wire::Await{cookie});
  joining_->extend(relays.middle->id, relays.middle->handshake_key, wire::Forward{});
}

TestDownload::~TestDownload() = default;

void TestDownload::add_errand(const RelayInfo& middle, const RelayInfo& last) {
  auto& errand = errands_.emplace_back(std::make_unique<Circuit>(context_, client_trunks_));
  errand->on_reply = [&errand](ByteSpan /*reply*/) { errand.reset(); };
  errand->extend(middle.id, middle.handshake_key, wire::Forward{});
  errand->extend(last.id, last.handshake_key, wire::Await{context_.random.draw<wire::Cookie>()});
}

void TestDownload::join(const RelayInfo& rendezvous, const wire::Cookie& cookie) {
  if (failed_) return;
  Bytes greeting(wire::kGreetingSize);
  context_.random.fill(greeting);
  joining_->on_reply = [this](ByteSpan /*reply*/) { serve(); };
  joining_->extend(rendezvous.id, rendezvous.handshake_key, wire::Join{cookie, greeting});
}

// Both ends are here, so they need no handshake. A session that `follows` can begin without one.
Established TestDownload::keys(bool of_client) const {
  const auto& [up, down] = secrets_;
  return {.transport = {{Cipher(of_client ? up : down), Cipher(of_client ? down : up)}},
          .follows = true};
}

void TestDownload::serve() {
  HostTunnel& host = host_.emplace(context_.loop, budget_, wire::Greeting());
  host.on_open = [this, &host](wire::StreamId stream, std::uint16_t /*port*/) {
    host.attach(stream, std::make_unique<End>(*this, true));
  };
  host.resume(std::move(joining_), keys(false));
}

void TestDownload::fetch() {
  ClientTunnel& client = client_.emplace(context_.loop, budget_, std::move(waiting_), keys(true),
                                         context_.pace.usual(7));
  client.attach(client.open(kPort, Bytes(kRequestSize)), std::make_unique<End>(*this, false));
}

std::size_t TestDownload::produce(std::size_t room) {
  const std::uint64_t first = received_ / kChunk;
  const std::uint64_t allowed = std::max(static_cast<std::size_t>(window_), in_flight_.size());
  const std::size_t size = std::min<std::uint64_t>(room, (first + allowed) * kChunk - sent_);
  sent_ += size;
  in_flight_.resize((sent_ + kChunk - 1) / kChunk - first, context_.loop.now());
  return size;
}

// In each trip, the window is scaled by the delay that is wanted over the delay that was met.
void TestDownload::consume(std::size_t size) {
  const std::uint64_t first = received_ / kChunk;
  received_ += size;
  const double most = 2 * static_cast<double>(in_flight_.size()) + 1;
  for (std::uint64_t chunk = first; chunk < received_ / kChunk; ++chunk) {
    delay_ = std::max<Duration>(context_.loop.now() - in_flight_.front(), 1us);
    in_flight_.pop_front();
    least_delay_ = std::min(least_delay_, delay_);
    window_ += std::min(in_seconds(least_delay_ + kQueue) / in_seconds(delay_) - 1, 1.0);
  }
  window_ = std::clamp(window_, 1.0, most);
  if (on_room_) context_.loop.defer(std::exchange(on_room_, nullptr));
}

}  // namespace lh
