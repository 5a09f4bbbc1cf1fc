// Checks, on the user's own Windows, what Lanternhouse takes that system to do. It uses only
// loopback and a temporary folder.
#include "windows/program/selftest.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "control/ask.h"
#include "control/control.h"
#include "door/addresses.h"
#include "system/state_folder.h"
#include "system/this_process.h"
#include "windows/program.h"
#include "windows/users.h"

namespace lh {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kHalfClosedFor = 330s;

void expect(bool holds, const std::string& otherwise) {
  if (!holds) throw Error(otherwise);
}

void await(SystemLoop& loop, const std::function<bool()>& holds, const std::string& otherwise) {
  for (const Time end = loop.now() + kPatience; !holds(); std::this_thread::sleep_for(1ms)) {
    expect(loop.now() < end, otherwise);
    loop.run_ready();
  }
}

struct Connection {
  Connection() {
    bool connected = false;
    writer = Socket::connect(loop, listener.endpoint(), [&](auto error) { connected = !error; });
    await(
        loop, [&] { return connected && reader; }, "no connection could be made on loopback");
  }

  // Until the reader's system takes no more.
  std::size_t fill() {
    const Bytes block(64 << 10);
    std::size_t sent = 0;
    for (int refusals = 0; refusals < 20; std::this_thread::sleep_for(1ms)) {
      const Transfer put = writer->write(block);
      sent += put.size;
      refusals = put.status == Transfer::kDone ? 0 : refusals + 1;
    }
    return sent;
  }

  // How it ended, and after how many bytes.
  Transfer read_all() {
    Bytes block(64 << 10);
    Transfer all{Transfer::kDone};
    const auto has_ended = [&] {
      do {
        const Transfer got = reader->read(block);
        all = {got.status, all.size + got.size};
      } while (all.status == Transfer::kDone);
      return all.status != Transfer::kWouldBlock;
    };
    await(loop, has_ended, "the reader saw no end");
    return all;
  }

  void reset() {
    writer->reset_on_close(true);
    writer.reset();
  }

  SystemLoop loop;
  std::unique_ptr<Socket> writer;
  std::unique_ptr<Socket> reader;
  Listener listener{loop, any_loopback_port(), [this](auto socket) { reader = std::move(socket); }};
};

void check_clean_end(const Path& /*folder*/) {
  Connection pair;
  const std::size_t sent = pair.fill();
  pair.writer->shut_down_writing();
  const Transfer got = pair.read_all();
  expect(got.status == Transfer::kEnded, "it looked like a reset");
  expect(got.size == sent, fmt::format("{} of {} bytes came", got.size, sent));
  await(
      pair.loop, [&] { return pair.writer->delivery() == Delivery::kDone; },
      "the writer never learned that all had arrived");
}

void check_reset(const Path& /*folder*/) {
  Connection pair;
  pair.writer->write(bytes_of("a part"));
  pair.reset();
  expect(pair.read_all().status == Transfer::kFailed, "it looked like a clean end");
}

// The reader takes a quarter every 300 ms.
void check_bytes_before_reset(const Path& /*folder*/) {
  Connection pair;
  const std::size_t sent = pair.fill();
  const Time began = pair.loop.now();
  std::size_t got = 0;
  Bytes block(4 << 10);
  const auto may_reset = [&] {
    const bool is_due = !pair.writer->is_sending();
    const std::size_t wanted = sent * ((pair.loop.now() - began) / 300ms) / 4;
    for (std::size_t size = 1; size > 0 && got < wanted; got += size)
      size = pair.reader->read(block).size;
    return is_due;
  };
  await(pair.loop, may_reset, "the reset was held back for good");
  expect(got == sent, fmt::format("it left after {} of {} bytes were read", got, sent));
}

// Older releases of Windows end such a connection after two or five minutes.
void check_half_closed(const Path& /*folder*/) {
  Connection pair;
  pair.writer->write(bytes_of("a reply"));
  pair.writer->shut_down_writing();
  for (const Time end = pair.loop.now() + kHalfClosedFor; pair.loop.now() < end;)
    std::this_thread::sleep_for(1s);
  expect(pair.reader->write(bytes_of("?")).size == 1, "it could no longer send");
  const Transfer got = pair.read_all();
  expect(got.status == Transfer::kEnded && got.size == 7, "it lost what it had not read");
  ByteArray<1> byte{};
  await(
      pair.loop, [&] { return pair.writer->read(byte).size == 1; }, "what it sent did not arrive");
}

void check_unread_reset(const Path& /*folder*/) {
  Connection pair;
  bool heard = false;
  pair.reader->when_broken([&] { heard = true; });
  pair.fill();
  pair.reset();
  await(
      pair.loop, [&] { return heard && pair.reader->was_reset(); }, "it was not");
}

void check_delivery(const Path& /*folder*/) {
  Connection pair;
  pair.fill();
  expect(pair.writer->delivery() == Delivery::kPending, "Windows does not say what is on its way");
  // Windows meanwhile probes the closed window, and may count those bytes as sent.
  std::this_thread::sleep_for(3s);
  expect(pair.writer->delivery() == Delivery::kPending, "they did once the reader had paused");
}

void check_caller(const Path& /*folder*/) {
  Connection pair;
  // Wine knows who holds a socket only once they have used it.
  pair.writer->write(bytes_of("hello"));
  expect(pair.reader->user() == own_user(), "Windows did not name this user");
  pair.reset();
  await(
      pair.loop, [&] { return pair.reader->user() == kGoneUser; }, "one who had gone kept a name");
}

void check_state(const Path& folder) {
  const Path file = folder / "Иван 文 🏮" / "key";
  make_private_folder(file.parent_path());
  expect(create_file(file, bytes_of("old")) && !create_file(file, {}), "a key was overwritten");
  replace_file(file, bytes_of("a\nb\x1a"));
  expect(read_file(file.string()) == copy_of(bytes_of("a\nb\x1a")), "a file changed");
  expect(!is_open_to_others(file) && !is_open_to_others(file.parent_path()),
         "other users may open it");
  const FolderLock lock(folder, 0s);
  expect(!FolderLock::try_to_take(folder), "two could lock one folder");
}

void check_control(const Path& folder) {
  SystemLoop loop;
  ControlServer server(loop, control_socket(folder));
  const Json whole{{"text", std::string(1 << 20, 'x')}};
  server.handle("ping", {},
                [&](const Json& /*request*/, const Reply& reply) { reply.send(whole); });
  expect(Question(loop, folder, {{"command", "ping"}}, kPatience).await(loop) == whole,
         "its owner got no answer");
  const std::wstring name = wide(text_of(read_file(control_socket(folder)).value()));
  const Handle pipe =
      owned(CreateFileW(name.c_str(), GENERIC_READ, 0, nullptr, OPEN_EXISTING, 0, nullptr));
  expect(pipe && !admits_others(pipe.get()), "other users may open it");
}

void check_children(const Path& /*folder*/) {
  HANDLE from = nullptr;
  HANDLE to = nullptr;
  expect(CreatePipe(&from, &to, nullptr, 0) != 0, "there was no pipe");
  Handle theirs(from);
  const Handle ours(to);
  const auto is_read = [&] {
    DWORD size = 0;
    return WriteFile(ours.get(), "\n", 1, &size, nullptr) != 0;
  };
  // It runs until its input ends.
  const auto shell = find_program("cmd");
  expect(shell.has_value(), "cmd.exe is not in PATH");
  std::optional<Program> child;
  child.emplace(Program::Options{std::vector{shell->string()}, whole_environment(), theirs.get()});
  theirs.reset();
  expect(!child->exit_status(500ms) && is_read(), "it did not run");
  child.reset();
  SystemLoop loop;
  await(
      loop, [&] { return !is_read(); }, "it ran on");
}

struct Check {
  std::string_view promise;
  void (*run)(const Path& folder);
  bool is_long = false;
};
constexpr auto kChecks = std::to_array<Check>({
    {"a clean end brings every byte", check_clean_end},
    {"a reset is no clean end", check_reset},
    {"a reset waits for a reader who is behind", check_bytes_before_reset},
    {"a reset is noticed with bytes unread", check_unread_reset},
    {"bytes on their way do not count as delivered", check_delivery},
    {"a caller's user is known", check_caller},
    {"state is whole, private and locked, in any script", check_state},
    {"the control pipe is its owner's alone", check_control},
    {"a browser or transport ends with Lanternhouse", check_children},
    {"a reader may pause for minutes after the end has been sent", check_half_closed, true},
});

int run_checks(const Arguments& arguments) {
  const Path folder = std::filesystem::temp_directory_path() /
                      fmt::format("lanternhouse-selftest-{}", GetCurrentProcessId());
  make_private_folder(folder);
  int status = 0;
  for (const Check& check : kChecks) {
    if (check.is_long && !arguments.flag("long")) continue;
    try {
      check.run(folder);
      print_line(fmt::format("ok      {}", check.promise));
    } catch (const std::exception& error) {
      print_line(fmt::format("FAILED  {}: {}", check.promise, error.what()));
      status = 1;
    }
  }
  std::error_code ignored;
  remove_all(folder, ignored);
  return status;
}

}  // namespace

Command selftest_command() {
  return {.name = "selftest",
          .summary =
              "Check that this Windows does what Lanternhouse relies on.\n"
              "It contacts nobody. This program has been tested only under wine, on Linux.",
          .example = "lanternhouse selftest",
          .options = {{"long", "", "Add a check that takes six minutes", Option::kSwitch}},
          .run = run_checks};
}

}  // namespace lh
