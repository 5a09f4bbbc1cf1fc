#include <netinet/in.h>
// After netinet/in.h, whose definitions it would otherwise repeat.
#include <linux/netfilter_ipv4.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "cli/commands.h"
#include "crypto/text.h"
#include "daemon/daemon.h"
#include "daemon/serve_config.h"
#include "door/addresses.h"
#include "door/borrowed_numbers.h"
#include "door/door.h"
#include "linux/process.h"
#include "linux/system_socket.h"
#include "sandbox/child.h"
#include "sandbox/furnishing.h"
#include "sandbox/name_server.h"
#include "sandbox/private_mounts.h"
#include "sandbox/program_streams.h"
#include "sandbox/published_port.h"
#include "sandbox/terminal_return.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr Duration kSlowestLook = 50ms;
// For receipts, when the client has all the bytes and will deliver them without us.
constexpr Duration kLongestWaitForReading = 1h;

enum class Lingered : std::uint8_t { kToTheEnd, kLeftUnread, kCutShort };

using Publications = std::vector<std::pair<std::uint16_t, SocketAddress>>;

Publications read_publications(const Arguments& arguments) {
  Publications all;
  for (const Setting& given : arguments.all("publish")) {
    const auto [port, outside] = given.pair("PORT=unix:PATH or PORT=127.0.0.1:PORT");
    const SocketAddress address = read_socket(outside);
    const auto* endpoint = std::get_if<Endpoint>(&address);
    if (endpoint != nullptr && !endpoint->is_loopback()) {
      given.fail("must be a loopback address, or other machines could reach the program");
    }
    if (endpoint != nullptr && !endpoint->is_v4()) {
      given.fail("must be in 127.0.0.0/8, since over ::1 all visitors would have one address");
    }
    all.emplace_back(port.number(1, 65535), address);
  }
  return all;
}

std::optional<std::string> read_user(const Arguments& arguments) {
  const Setting* given = arguments.find("user");
  if (given == nullptr) return std::nullopt;
  if (geteuid() != 0) given->fail("only root can run a program as another user");
  given->user();
  return std::string(trimmed(given->text()));
}

std::vector<Path> read_kept(const Arguments& arguments) {
  std::vector<Path> kept;
  for (const Setting& given : arguments.all("keep")) {
    if (!exists(given.path())) given.fail("there is no such file or folder");
    if (canonical(given.path()) == "/run") given.fail("name a socket or folder inside /run");
    kept.push_back(absolute(given.path()));
  }
  return kept;
}

// Where the program meant to go, before it was redirected.
Endpoint meant_by(const Socket& socket) {
  sockaddr_in raw{};
  socklen_t size = sizeof raw;
  getsockopt(descriptor_of(socket), SOL_IP, SO_ORIGINAL_DST, &raw, &size);
  Endpoint meant{any_loopback_port().ip, ntohs(raw.sin_port)};
  store(MutableBytes(meant.ip).last(4), ntohl(raw.sin_addr.s_addr));
  return meant;
}

// A terminal sends its own signals to the program too.
void pass_on_signals(SystemLoop& loop, const std::optional<Child>& program, bool& told_to_stop) {
  const auto ended = std::make_shared<bool>();
  sigset_t passed;
  sigemptyset(&passed);
  for (const int number : {SIGTERM, SIGHUP, SIGUSR1, SIGUSR2, SIGINT, SIGQUIT}) {
    sigaddset(&passed, number);
    loop.on_signal(number, [&, ended, number, ignored = is_ignored(number)] {
      if (!program || *ended) {
        if (!ignored) loop.stop();
        return;
      }
      told_to_stop |= number == SIGTERM;
      const bool typed = (number == SIGINT || number == SIGQUIT) && loop.signal_is_kernels() &&
                         program->shares_our_group();
      if (!typed) program->signal(number);
    });
  }
  // Only once, since other children may end while its last bytes are delivered.
  loop.on_signal(SIGCHLD, [&, ended, passed] {
    if (!program || *ended) return;
    if (!program->exit_status()) return program->stop_with_it();
    *ended = true;
    // Or the Ctrl-C that ended the program would end that delivery too.
    const timespec no_wait{};
    for (int number = 0; (number = sigtimedwait(&passed, nullptr, &no_wait)) > 0;) {
      told_to_stop |= number == SIGTERM;
    }
    loop.stop();
  });
}

// As a kernel goes on sending for a program that has ended, however slow the reader. A signal ends
// the wait, and a program that failed waits for services only so long.
Lingered linger(SystemLoop& loop, Door& door, ProgramStreams& streams,
                std::list<PublishedPort>& published, bool failed) {
  streams.program_ended();
  const Time limit = failed ? loop.now() + kLongestQuiet : Time::max();
  Time next_check = loop.now();
  std::optional<Time> passed_on_at;
  bool gave_up = false;
  bool is_left_unread = false;
  bool cut_off = false;
  Outflow sending = Outflow::kAwaitsReader;
  Time last_busy = loop.now();
  PollPauses pauses;
  Timer timer(loop);
  Task look = [&] {
    sending = door.wind_up();
    gave_up = sending == Outflow::kAwaitsReader && loop.now() > limit;
    if (sending == Outflow::kAwaitsReader && loop.now() >= next_check) {
      next_check = loop.now() + 1s;
      passed_on_at = door.has_passed_all_on() ? std::optional(passed_on_at.value_or(loop.now()))
                                              : std::nullopt;
      is_left_unread = passed_on_at && loop.now() > *passed_on_at + kLongestWaitForReading;
    }
    if (gave_up || is_left_unread) sending = Outflow::kDelivered;
    for (PublishedPort& port : published) sending = std::max(sending, port.wind_up());
    if (sending == Outflow::kAwaitsReader) {
      last_busy = loop.now();
    } else if (sending == Outflow::kDelivered || cut_off) {
      return loop.stop();
    } else if (loop.now() > last_busy + kLongestQuiet) {
      cut_off = true;
      streams.cut_off();
    }
    timer.start(std::min(pauses.next(), kSlowestLook), look);
  };
  // The first wait lets the last connections be accepted.
  timer.start(pauses.next(), look);
  loop.run();
  if (cut_off || sending == Outflow::kAwaitsWriter) {
    log::warning("connections that outlived the program were reset");
  }
  if (gave_up || sending == Outflow::kAwaitsReader) return Lingered::kCutShort;
  return is_left_unread ? Lingered::kLeftUnread : Lingered::kToTheEnd;
}

// The exit status, given the program's.
int conclude(int status, Lingered lingered, const ProgramStreams& streams,
             std::list<PublishedPort>& published, const Path& state) {
  ProgramStreams::Verdict sent = streams.verdict();
  if (lingered == Lingered::kLeftUnread) {
    sent = streams.verdict_of_ended();
    sent.doubts.insert("after an hour a service has not read all that was sent, though it may yet");
  }
  for (PublishedPort& port : published) {
    const Fate fate = port.hand_over(state);
    if (fate == Fate::kLost) ++sent.losses;
    if (fate == Fate::kInDoubt)
      sent.doubts.insert("the client will send a slow visitor the rest of its answer");
  }
  if (lingered == Lingered::kCutShort || sent.losses > 0) {
    log::warning("the program has ended, and not all that it sent was delivered");
    return status == 0 ? exit_status_of(Fate::kLost) : status;
  }
  for (const std::string_view why : sent.doubts) log::warning("{}", why);
  if (status != 0 || sent.doubts.empty()) return status;
  const int in_doubt = exit_status_of(Fate::kInDoubt);
  log::warning("the program succeeded; exit status {} stands only for that doubt", in_doubt);
  return in_doubt;
}

int run_program(const Arguments& arguments) {
  Child::Options options{.kind = Child::Kind::kForeground};
  for (const Setting& word : arguments.all("program")) options.command.push_back(word.text());
  const Publications publications = read_publications(arguments);
  const std::optional<std::string> user = read_user(arguments);
  const std::vector<Path> kept = read_kept(arguments);
  rlimit inherited{};
  getrlimit(RLIMIT_NOFILE, &inherited);
  raise_open_file_limit();

  SystemLoop loop;
  // It must outlive the door, which holds its pipes.
  std::optional<ProgramStreams> streams;
  Door door(loop, arguments["state"].path(), Door::Kind::kStreams);
  door.require_client();
  door.on_ended = warn_unless_clean;

  const auto enclosure = Enclosure::make(Enclosure::Kind::kMachine);
  if (!enclosure) {
    throw Error("this system allows no namespaces, so the program cannot be confined");
  }
  streams.emplace(loop, *enclosure);
  BorrowedNumbers numbers(loop, arguments["state"].path());
  AddressBook book([&] { return numbers.next(); });
  RemoteResolver names(loop, arguments["state"].path());
  NameServer name_server(loop, enclosure->open_socket(AF_INET, SOCK_DGRAM), book, names);
  numbers.on_more = [&] { name_server.answer_waiting(); };
  numbers.on_none = [&] { name_server.fail_waiting(); };
  const auto listener = enclosure->listen(loop, [&](std::unique_ptr<Socket> socket) {
    const Endpoint meant = meant_by(*socket);
    const ServiceKey* service = book.service_at(load<std::uint32_t>(ByteSpan(meant.ip).last(4)));
    const UserId user = user_inside(*socket);
    auto pipe = streams->watch(std::move(socket), meant);
    if (service != nullptr)
      door.admit(std::move(pipe), {format_address(*service), meant.port, user});
  });
  lay_routes(*enclosure, name_server.port(), listener->endpoint().port);
  PrivateMounts mounts(loop, *enclosure, kept);
  std::list<PublishedPort> published;
  for (const auto& [port, outside] : publications) {
    published.emplace_back(loop, *enclosure, port, outside).is_any_attended = [&published] {
      return std::ranges::any_of(published, &PublishedPort::is_attended);
    };
  }

  TerminalReturn terminal(loop);
  options.enclosure = enclosure.get();
  options.prepare = [&] {
    setrlimit(RLIMIT_NOFILE, &inherited);
    forget_machine();
    terminal.intercept();
    drop_privileges(user);
  };
  std::optional<Child> program;
  bool told_to_stop = false;
  pass_on_signals(loop, program, told_to_stop);
  program.emplace(std::move(options));
  loop.run();
  program->take_back_terminal();
  // The program may have been only a wrapper. Otherwise what it left behind may finish sending.
  if (told_to_stop) enclosure->end_programs();
  // A server that is told to stop has not failed because of what was logged long ago.
  if (told_to_stop) streams->soften_past();
  const int status = program->exit_status().value_or(1);
  const Lingered lingered = linger(loop, door, *streams, published, status != 0);
  return conclude(status, lingered, *streams, published, arguments["state"].path());
}

}  // namespace

Command run_program_command() {
  return {.name = "run",
          .summary =
              "Run a program in a network that has .lantern addresses and nothing else.\n"
              "It goes through a running client, needs no proxy setting, and exits as the program "
              "does.\nIn place of 0 it exits 1 if something that was sent is lost, and 121 if it "
              "cannot tell.",
          .example =
              "lanternhouse run -- ssh editor@ADDRESS\n"
              "lanternhouse run --publish 25=127.0.0.1:2525 -- postfix start-fg",
          .options = {{"program", "PROGRAM", "The program and its arguments, after --",
                       Option::kOperands, "", true},
                      {"publish", "PORT=BACKEND",
                       "Let a host reach its PORT at 127.0.0.1:PORT or unix:PATH", Option::kList},
                      {"user", "NAME", "Run it as this user (only for root)"},
                      {"keep", "PATH", "A socket or folder in /run that it may see", Option::kList},
                      state_option("client")},
          .run = run_program,
          .flags_come_first = true};
}

}  // namespace lh
