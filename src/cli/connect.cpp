#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <csignal>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "door/addresses.h"
#include "door/forward.h"
#include "system/system_loop.h"

namespace lh {
namespace {

// Standard input and output are shared with other processes, so they must stay blocking: each is
// used only when it is ready. They cannot carry a reset, which the exit status stands in for.
class StandardPipe final : public Pipe {
 public:
  // `input` is kept up to date with what has become of all that was read.
  StandardPipe(SystemLoop& loop, Fate& input)
      : input_(input),
        in_(loop.adopt(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0))),
        out_(loop.adopt(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0))),
        in_soon_(loop),
        out_soon_(loop) {}

  Transfer read(MutableBytes into) override {
    if (failed_) return {Transfer::kFailed};
    if (!ready(STDIN_FILENO, POLLIN)) return {Transfer::kWouldBlock};
    const ssize_t size = ::read(STDIN_FILENO, into.data(), into.size());
    if (size <= 0) return {size == 0 ? Transfer::kEnded : Transfer::kFailed};
    taken_ += static_cast<std::size_t>(size);
    input_ = Fate::kLost;
    return {Transfer::kDone, static_cast<std::size_t>(size)};
  }

  Transfer write(ByteSpan bytes) override {
    std::size_t done = 0;
    while (done < bytes.size() && ready(STDOUT_FILENO, POLLOUT)) {
      const std::size_t most = std::min<std::size_t>(bytes.size() - done, PIPE_BUF);
      const ssize_t size = ::write(STDOUT_FILENO, &bytes[done], most);
      failed_ = size <= 0;
      if (failed_) {
        // Input may never come, and its reader is to hear of this.
        if (reader_) in_soon_.start(0s, reader_);
        return {Transfer::kFailed};
      }
      done += static_cast<std::size_t>(size);
    }
    return {done > 0 ? Transfer::kDone : Transfer::kWouldBlock, done};
  }

  // A file is always ready, and the loop cannot wait on one.
  void when_readable(Task task) override {
    reader_ = task;
    if (ready(STDIN_FILENO, POLLIN)) return in_soon_.start(0s, std::move(task));
    in_->when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    if (ready(STDOUT_FILENO, POLLOUT)) return out_soon_.start(0s, std::move(task));
    out_->when_writable(std::move(task));
  }

  void shut_down_writing() override {
    // That ends the socket for all who share it, so it is only for one that input keeps open.
    if (one_socket_) in_->shut_down_writing();
    out_.reset();
    close(STDOUT_FILENO);
  }
  Delivery delivery() const override { return one_socket_ ? in_->delivery() : Delivery::kDone; }
  void take_receipt(const Confirmed& confirmed) override { input_ = fate_of(confirmed, taken_); }
  void when_reset(Task /*task*/) override {}
  void finish() override {}

 private:
  static bool ready(int descriptor, std::int16_t event) {
    pollfd state{descriptor, event, 0};
    return poll(&state, 1, 0) == 1;
  }

  static bool is_one_socket() {
    struct stat in {};
    struct stat out {};
    return fstat(STDIN_FILENO, &in) == 0 && fstat(STDOUT_FILENO, &out) == 0 &&
           S_ISSOCK(in.st_mode) && in.st_dev == out.st_dev && in.st_ino == out.st_ino;
  }

  Fate& input_;
  std::uint64_t taken_ = 0;
  const bool one_socket_ = is_one_socket();
  bool failed_ = false;
  std::unique_ptr<Socket> in_;
  std::unique_ptr<Socket> out_;
  Task reader_;
  Timer in_soon_;
  Timer out_soon_;
};

// A signal kills it, which resets the stream.
int carry_standard_streams(SystemLoop& loop, const Path& state,
                           const wire::DoorRequest& destination) {
  Fate input = Fate::kRead;
  Door door(loop, state, Door::Kind::kStreams);
  door.require_client();
  door.on_ended = [&](const std::optional<std::string>& why) {
    if (why) throw Error(*why);
    loop.stop();
  };
  door.admit(std::make_unique<StandardPipe>(loop, input), destination);
  loop.run();
  if (input == Fate::kInDoubt) log::warning("{}", kUnseenReading);
  return exit_status_of(input);
}

int run_connect(const Arguments& arguments) {
  const wire::DoorRequest destination = read_destination(arguments["address"]);
  const Path state = arguments["state"].path();
  const Setting* listen = arguments.find("listen");
  if (listen == nullptr) {
    // The loop's own files would take their numbers.
    if (fcntl(STDIN_FILENO, F_GETFD) < 0) throw Error("standard input is closed");
    if (fcntl(STDOUT_FILENO, F_GETFD) < 0) throw Error("standard output is closed");
  }
  SystemLoop loop;
  if (listen == nullptr) return carry_standard_streams(loop, state, destination);
  const Forward forward(loop, state, application_endpoint(*listen), destination);
  for (const int number : {SIGTERM, SIGINT}) loop.on_signal(number, [&] { loop.stop(); });
  print_line("listening on " + forward.endpoint().to_string());
  loop.run();
  return 0;
}

}  // namespace

Command connect_command() {
  return {.name = "connect",
          .summary =
              "Join standard input and output, or a local port, to a service.\n"
              "It goes through a running client, and exits 0 only if the stream ended cleanly\n"
              "and all input was read. It exits 121 if the reading cannot be seen.",
          .example =
              "ssh -o 'ProxyCommand lanternhouse connect %h:%p' editor@ADDRESS\n"
              "lanternhouse connect ADDRESS:5432 --listen 127.0.0.1:15432",
          .options = {{.name = "address",
                       .placeholder = "ADDRESS:PORT",
                       .help = "The service's address or name, and its port",
                       .kind = Option::kOperand,
                       .required = true},
                      {"listen", "HOST:PORT", "Forward each connection to this local port"},
                      state_option("client")},
          .run = run_connect};
}

}  // namespace lh
