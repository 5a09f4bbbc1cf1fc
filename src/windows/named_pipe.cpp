#include "windows/named_pipe.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/polling.h"
#include "base/random.h"
#include "system/state_folder.h"
#include "windows/users.h"

namespace lh {
namespace {

constexpr std::string_view kPrefix = R"(\\.\pipe\lanternhouse-)";
constexpr DWORD kPipeSize = 64 << 10;
// Only a read shows that the other end has gone, so it reads ahead.
constexpr std::size_t kMostAhead = 256 << 10;

// One call at a time on a handle, which must outlive this. So must the call's buffer.
class Overlapped {
 public:
  using Done = std::function<void(bool worked, DWORD size)>;

  explicit Overlapped(SystemLoop& loop) : loop_(loop) {
    const auto heard = [](void* self, BOOLEAN /*timed_out*/) {
      static_cast<Overlapped*>(self)->finish_later(std::nullopt);
    };
    if (!event_ || RegisterWaitForSingleObject(&wait_, event_.get(), heard, this, INFINITE,
                                               WT_EXECUTEINWAITTHREAD) == 0)
      throw Error("cannot wait for a pipe: " + last_error().message());
  }
  Overlapped(const Overlapped&) = delete;
  Overlapped& operator=(const Overlapped&) = delete;
  ~Overlapped() {
    UnregisterWaitEx(wait_, INVALID_HANDLE_VALUE);
    DWORD size = 0;
    if (done_ && CancelIoEx(handle_, &state_) != 0)
      GetOverlappedResult(handle_, &state_, &size, TRUE);
  }

  bool is_busy() const { return static_cast<bool>(done_); }

  void start(HANDLE handle, const std::function<BOOL(OVERLAPPED*)>& call, Done done) {
    handle_ = handle;
    done_ = std::move(done);
    state_ = {.hEvent = event_.get()};
    if (call(&state_) != 0 || GetLastError() == ERROR_IO_PENDING) return;
    finish_later(GetLastError() == ERROR_PIPE_CONNECTED);
  }

 private:
  // With an outcome, if the call had one at once. Some such calls set the event all the same.
  void finish_later(std::optional<bool> worked) {
    loop_.defer(lifetime_.guard([this, worked] {
      if (!done_ || (!worked && !HasOverlappedIoCompleted(&state_))) return;
      DWORD size = 0;
      const bool outcome = worked ? *worked : GetOverlappedResult(handle_, &state_, &size, FALSE);
      std::exchange(done_, nullptr)(outcome, size);
    }));
  }

  SystemLoop& loop_;
  const Handle event_{CreateEventW(nullptr, FALSE, FALSE, nullptr)};
  HANDLE wait_ = nullptr;
  HANDLE handle_ = nullptr;
  OVERLAPPED state_{};
  Done done_;
  Lifetime lifetime_;
};

// A pipe has no reset, and neither direction can end alone. A control message ends with its line.
class PipeSocket final : public Socket {
 public:
  PipeSocket(SystemLoop& loop, Handle pipe) : loop_(loop), pipe_(std::move(pipe)) { read_ahead(); }
  PipeSocket(SystemLoop& loop, const Path& note, const Connected& done) : loop_(loop) {
    retry_.start(0s, [=, this] { open(note, done); });
  }

  Transfer read(MutableBytes into) override {
    if (input_.empty()) return {ended_ ? Transfer::kEnded : Transfer::kWouldBlock};
    const std::size_t size = input_.copy(reinterpret_cast<char*>(into.data()), into.size());
    input_.erase(0, size);
    read_ahead();
    return {Transfer::kDone, size};
  }
  Transfer write(ByteSpan bytes) override {
    if (ended_) return {Transfer::kFailed};
    if (writing_.is_busy()) return {Transfer::kWouldBlock};
    output_ = copy_of(bytes.first(std::min<std::size_t>(bytes.size(), kPipeSize)));
    const auto call = [this](OVERLAPPED* state) {
      return WriteFile(pipe_.get(), output_.data(), output_.size(), nullptr, state);
    };
    writing_.start(pipe_.get(), call, [this](bool /*worked*/, DWORD /*size*/) { tell(); });
    return {Transfer::kDone, output_.size()};
  }
  void when_readable(Task task) override { await(readable_, std::move(task)); }
  void when_writable(Task task) override { await(writable_, std::move(task)); }
  void when_broken(Task task) override { await(broken_, std::move(task)); }

  bool was_reset() const override { return false; }
  Delivery delivery() const override {
    return writing_.is_busy() ? Delivery::kPending : Delivery::kDone;
  }
  void shut_down_writing() override {}
  void reset_on_close(bool /*on*/) override {}
  void limit_unsent(std::size_t /*bytes*/) override {}
  void keep_alive(std::chrono::seconds /*idle*/) override {}
  Progress progress() const override { return {}; }
  std::optional<Endpoint> remote() const override { return std::nullopt; }
  std::optional<UserId> user() const override { return own_user(); }

 private:
  void open(const Path& note, const Connected& done) {
    std::string name;
    try {
      name = text_of(read_file(note).value_or(Bytes()));
    } catch (const Error&) {
      return done(error_of(ERROR_ACCESS_DENIED));
    }
    if (!name.starts_with(kPrefix)) return done(error_of(ERROR_FILE_NOT_FOUND));
    // Whoever holds the other end may learn who we are, and may not act as us.
    constexpr DWORD kFlags = FILE_FLAG_OVERLAPPED | SECURITY_SQOS_PRESENT | SECURITY_IDENTIFICATION;
    pipe_ = owned(CreateFileW(wide(name).c_str(), GENERIC_READ | GENERIC_WRITE, 0, nullptr,
                              OPEN_EXISTING, kFlags, nullptr));
    if (!pipe_ && GetLastError() == ERROR_PIPE_BUSY)
      return retry_.start(pauses_.next(), [=, this] { open(note, done); });
    if (!pipe_) return done(last_error());
    if (!is_own(pipe_.get())) return done(error_of(ERROR_FILE_NOT_FOUND));
    read_ahead();
    done({});
  }

  void read_ahead() {
    if (ended_ || reading_.is_busy() || input_.size() >= kMostAhead) return;
    const auto call = [this](OVERLAPPED* state) {
      return ReadFile(pipe_.get(), block_.data(), block_.size(), nullptr, state);
    };
    reading_.start(pipe_.get(), call, [this](bool worked, DWORD size) {
      ended_ = !worked;
      input_.append(block_.data(), size);
      read_ahead();
      tell();
    });
  }

  void await(Task& waiting, Task task) {
    waiting = std::move(task);
    loop_.defer(lifetime_.guard([this] { tell(); }));
  }

  void tell() {
    const auto alive = lifetime_.watch();
    const auto run = [](Task& waiting) {
      if (const Task task = std::exchange(waiting, nullptr)) task();
    };
    if (ended_ || !input_.empty()) run(readable_);
    if (!alive.expired() && (ended_ || !writing_.is_busy())) run(writable_);
    if (!alive.expired() && ended_) run(broken_);
  }

  SystemLoop& loop_;
  PollPauses pauses_;
  Timer retry_{loop_};
  Handle pipe_;
  std::array<char, 4096> block_{};
  std::string input_;
  Bytes output_;
  Overlapped reading_{loop_};
  Overlapped writing_{loop_};
  bool ended_ = false;
  Task readable_;
  Task writable_;
  Task broken_;
  Lifetime lifetime_;
};

class PipeDialling final : public Dialling {
 public:
  PipeDialling(SystemLoop& loop, Path note) : loop_(loop), note_(std::move(note)) {}
  std::unique_ptr<Socket> finish(Socket::Connected done) override {
    return std::make_unique<PipeSocket>(loop_, note_, done);
  }

 private:
  SystemLoop& loop_;
  Path note_;
};

class PipePort final : public Listener::Port {
 public:
  PipePort(SystemLoop& loop, Path note, Listener::Accepted accepted)
      : loop_(loop), note_(std::move(note)), waiting_(make_pipe(FILE_FLAG_FIRST_PIPE_INSTANCE)) {
    if (const std::error_code cause = last_error(); !waiting_)
      throw Error(fmt::format("cannot listen on {}: {}", note_.string(), cause.message()));
    accepted_ = std::move(accepted);
    replace_file(note_, bytes_of(name_));
    wait();
  }
  ~PipePort() override { DeleteFileW(note_.c_str()); }

  Endpoint endpoint() const override { return {}; }

 private:
  Handle make_pipe(DWORD flags) const {
    return owned(CreateNamedPipeW(wide(name_).c_str(),
                                  PIPE_ACCESS_DUPLEX | FILE_FLAG_OVERLAPPED | flags,
                                  PIPE_TYPE_BYTE | PIPE_REJECT_REMOTE_CLIENTS,
                                  PIPE_UNLIMITED_INSTANCES, kPipeSize, kPipeSize, 0, owner_only()));
  }

  // It fails if the caller has gone already, and reading then shows that.
  void wait() {
    const auto call = [this](OVERLAPPED* state) { return ConnectNamedPipe(waiting_.get(), state); };
    connecting_.start(waiting_.get(), call, [this](bool /*worked*/, DWORD /*size*/) { accept(); });
  }

  // The next is made first, so that the name is never free.
  void accept() {
    Handle next = make_pipe(0);
    if (!next) return pause_.start(pauses_.next(), [this] { accept(); });
    pauses_ = {};
    auto socket = std::make_unique<PipeSocket>(loop_, std::exchange(waiting_, std::move(next)));
    wait();
    accepted_(std::move(socket));
  }

  SystemLoop& loop_;
  const Path note_;
  const std::string name_ = fmt::format("{}{:016x}{:016x}", kPrefix, Random()(), Random()());
  Handle waiting_;
  Overlapped connecting_{loop_};
  PollPauses pauses_;
  Timer pause_{loop_};
  Callback<std::unique_ptr<Socket>> accepted_;
};

}  // namespace

std::unique_ptr<Dialling> dial_pipe(SystemLoop& loop, const Path& note) {
  return std::make_unique<PipeDialling>(loop, note);
}

std::unique_ptr<Listener::Port> listen_on_pipe(SystemLoop& loop, const Path& note,
                                               Listener::Accepted accepted) {
  if (note.filename() != control_socket({})) refuse_linux_only("unix:PATH");
  return std::make_unique<PipePort>(loop, note, std::move(accepted));
}

}  // namespace lh
