#include "reader.h"

#include "wire/codec.h"

namespace lh::crowd {
namespace {

// Longer than any limit of the client's own.
constexpr Duration kLongestSilence = 60s;

}  // namespace

// The session owns this, and it may outlive its reader.
class Reader::End final : public Pipe {
 public:
  explicit End(Reader& reader) : reader_(reader), alive_(reader.lifetime_.watch()) {}
  ~End() override {
    if (!alive_.expired()) reader_.end("reset");
  }

  Transfer read(MutableBytes into) override {
    if (alive_.expired()) return {Transfer::kFailed};
    Bytes& unsent = reader_.unsent_;
    if (unsent.empty()) return {reader_.hung_up_ ? Transfer::kEnded : Transfer::kWouldBlock};
    const std::size_t size = std::min(into.size(), unsent.size());
    std::copy_n(unsent.begin(), size, into.begin());
    unsent = copy_of(ByteSpan(unsent).subspan(size));
    return {Transfer::kDone, size};
  }
  Transfer write(ByteSpan bytes) override {
    if (alive_.expired() || reader_.over_) return {Transfer::kFailed};
    if (reader_.stalls_ && reader_.first_byte_) return {Transfer::kWouldBlock};
    reader_.receive(bytes);
    return {Transfer::kDone, bytes.size()};
  }
  void when_readable(Task task) override {
    if (!alive_.expired()) reader_.readable_ = lifetime_.guard(std::move(task));
  }
  void shut_down_writing() override {
    if (!alive_.expired()) reader_.end(reader_.page_.left() > 0 ? "cut_short" : "");
  }
  void when_writable(Task task) override {
    if (!alive_.expired()) reader_.writable_ = lifetime_.guard(std::move(task));
  }
  void when_reset(Task /*task*/) override {}
  void finish() override {}

 private:
  Reader& reader_;
  std::weak_ptr<void> alive_;
  Lifetime lifetime_;
};

Reader::Reader(Loop& loop, std::unique_ptr<Call> call, std::uint32_t host)
    : loop_(loop), host_(host), call_(std::move(call)) {
  call_->on_open = [this] { call_->attach(std::make_unique<End>(*this)); };
  call_->on_failed = [this](const Failure& failure) { end(describe(failure.fault).name); };
}

void Reader::ask(const Request& request) {
  if (over_) return;
  unsent_ = wire::encode(request);
  page_ = Page(request, host_);
  first_byte_.reset();
  limit_.start(kLongestSilence, [this] { end("stalled"); });
  wake();
}

void Reader::hang_up() {
  if (over_) return;
  hung_up_ = true;
  limit_.start(kLongestSilence, [this] { end("stalled"); });
  wake();
}

void Reader::give_up() {
  end("");
  if (writable_) std::exchange(writable_, nullptr)();
}

void Reader::wake() {
  if (readable_) wake_.start(0s, std::exchange(readable_, nullptr));
}

void Reader::receive(ByteSpan bytes) {
  if (over_) return;
  if (!std::ranges::equal(page_.take(bytes.size()), bytes)) return end("wrong_bytes");
  if (!first_byte_) first_byte_ = loop_.now();
  limit_.stop();
  if (stalls_) return;
  if (page_.left() > 0 || hung_up_) limit_.start(kLongestSilence, [this] { end("stalled"); });
  if (page_.left() == 0) on_page(*first_byte_);
}

void Reader::end(std::string_view outcome) {
  if (!std::exchange(over_, true)) limit_.start(0s, [this, outcome] { on_over(outcome); });
}

}  // namespace lh::crowd
