#include "client/list_download.h"

#include <fmt/core.h>

#include "crypto/address.h"

namespace lh {
namespace {

using Stage = HttpMessage::Stage;

constexpr unsigned kOk = 200;
// With room for the framing of chunks.
constexpr std::size_t kLargestResponse = HttpMessage::kLongestHead + 2 * kLargestNameList;

// It leaves out the rest of a Failure, which may name an address.
ListFailure failure_of(Fault fault) {
  const FaultInfo& info = describe(fault);
  return {std::string(info.name), std::string(info.meaning), fault == Fault::kRetired};
}

ListFailure cut_short() { return {"bad_list", "the answer was cut short, or is not HTTP"}; }

}  // namespace

class ListDownload::ResponsePipe final : public Pipe {
 public:
  explicit ResponsePipe(ListDownload& download) : download_(&download) { download.pipe_ = this; }
  ~ResponsePipe() override {
    if (download_ == nullptr) return;
    download_->pipe_ = nullptr;
    download_->end(cut_short());
  }

  void reset() {
    download_ = nullptr;
    on_readable_();
    on_reset_();
  }

  Transfer read(MutableBytes /*into*/) override {
    return {download_ != nullptr ? Transfer::kWouldBlock : Transfer::kFailed};
  }
  Transfer write(ByteSpan bytes) override {
    if (download_ == nullptr) return {Transfer::kFailed};
    download_->take(bytes);
    return {Transfer::kDone, bytes.size()};
  }
  void shut_down_writing() override {
    if (download_ != nullptr) download_->take_end();
  }
  void when_readable(Task task) override { on_readable_ = std::move(task); }
  void when_writable(Task /*task*/) override {}
  void when_reset(Task task) override { on_reset_ = std::move(task); }
  void finish() override {}

 private:
  // Null once it has been reset.
  ListDownload* download_;
  Callback<> on_readable_;
  Callback<> on_reset_;
};

ListDownload::ListDownload(Scheduler& scheduler, ListFollower::Downloaded done)
    : done_(std::move(done)), report_(scheduler) {
  report_.start(kLongest, [this] { end(failure_of(Fault::kTimeout)); });
}

ListDownload::~ListDownload() {
  if (pipe_ != nullptr) pipe_->reset();
}

void ListDownload::start(std::unique_ptr<Call> call, const ServiceKey& publisher) {
  call_ = std::move(call);
  call_->on_open = [this, publisher] {
    const std::string request =
        fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", kNameListPath,
                    format_address(publisher));
    call_->attach(open_pipe(), {}, bytes_of(request));
  };
  call_->on_failed = [this](const Failure& failure) { end(failure_of(failure.fault)); };
}

std::unique_ptr<Pipe> ListDownload::open_pipe() { return std::make_unique<ResponsePipe>(*this); }

void ListDownload::take(ByteSpan bytes) {
  taken_ += bytes.size();
  if (taken_ > kLargestResponse) end(refusal_of(ListError::kOversized));
  while (!bytes.empty() && !ended_) {
    bytes = bytes.subspan(response_.take(bytes, [this](ByteSpan body) { append(file_, body); }));
    judge();
  }
}

void ListDownload::take_end() {
  if (ended_) return;
  response_.take_end();
  judge();
  end(cut_short());
}

void ListDownload::judge() {
  if (response_.stage() == Stage::kHead) return;
  if (response_.stage() == Stage::kMalformed) return end(cut_short());
  if (response_.stage() == Stage::kComplete && response_.status() < kOk) {
    response_ = HttpMessage(HttpMessage::Kind::kResponse);
    return;
  }
  if (response_.status() != kOk) {
    return end(
        ListFailure{"no_list", fmt::format("the service publishes no list: {} gave status {}",
                                           kNameListPath, response_.status())});
  }
  if (response_.content_length().value_or(file_.size()) > kLargestNameList) {
    return end(refusal_of(ListError::kOversized));
  }
  if (response_.stage() == Stage::kComplete) end(file_);
}

// This may be inside the stream, which the callback may destroy.
void ListDownload::end(const std::variant<Bytes, ListFailure>& result) {
  if (!std::exchange(ended_, true)) report_.start(0s, [done = done_, result] { done(result); });
}

}  // namespace lh
