#include "daemon/lender.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/log.h"
#include "control/answer.h"
#include "crypto/client_key_text.h"
#include "daemon/predecessors.h"
#include "daemon/replacement.h"

namespace lh {
namespace {

// For requests that are on their way here.
constexpr Duration kLastRequests = 1s;
// The loop looks at its sockets at least once in this time, or else runs no timer.
constexpr Duration kBacklogGap = 20ms;

bool leads_to(const Path& path, int open_folder) {
  struct stat named {};
  struct stat held {};
  return stat(path.c_str(), &named) == 0 && fstat(open_folder, &held) == 0 &&
         named.st_dev == held.st_dev && named.st_ino == held.st_ino;
}

// Zero if there is none.
ino_t control_file_in(int open_folder) {
  struct stat facts {};
  return fstatat(open_folder, control_socket({}).c_str(), &facts, 0) == 0 ? facts.st_ino : 0;
}

std::optional<std::string> name_at(const Host& host, const std::string& address) {
  const auto parsed = parse_address(address);
  const auto* key = std::get_if<ServiceKey>(&parsed);
  return key != nullptr ? host.name_of(*key) : std::nullopt;
}

std::string last_words_on(Socket& socket) {
  ByteArray<4096> block{};
  const Transfer got = socket.read(block);
  if (got.size > 0) return std::string(text_of(ByteSpan(block).first(got.size)));
  return fmt::format("it gave no reason, as when it is killed or frozen for {} s; see their log",
                     kLongestFreeze / 1s);
}

}  // namespace

Lender::Lender(Daemon& daemon, Host& host, Role role)
    : daemon_(daemon), host_(host), role_(std::move(role)) {
  ControlServer& control = daemon.control();
  control.handle("replace", {"pid"}, std::bind_front(&Lender::lend, this));
  control.handle("leave", {}, [this](const Json& /*request*/, const Reply& reply) {
    leave(reply);
    reply.send({{"leaving", true}});
  });
  control.handle("restart", {"if-needed"}, std::bind_front(&Lender::restart, this));
}

void Lender::refuse_changes(const std::string& why) {
  daemon_.control().allow_only({"status", "list", "leave"}, failure(kBeingReplaced, why));
}

void Lender::lend(const Json& request, const Reply& reply) {
  const int pid = request.at("pid").get<int>();
  answer_successors(reply);
  borrower_ = pid;
  control_file_ = control_file_in(daemon_.lock());
  log::info("process {} is starting in this host's place", *borrower_);
  refuse_changes(fmt::format("process {} is starting in this host's place", *borrower_));
  // While the authorities are down, the other has no better time than the one that is stored.
  host_.origin().roster().write_soon();
  // What it has begun to write is on the disk before the other reads it.
  daemon_.loop().on_disk_thread([] {}, loan_.guard([this, reply] {
    reply.enclose(daemon_.lock());
    reply.enclose(role_.metrics());
    Json terms = role_.terms();
    terms["pid"] = getpid();
    reply.send(terms);
  }));
  daemon_.loop().hold_disk(true);
  host_.loop_commons()->caught_up_at = daemon_.loop().now();
  host_.loop_commons()->lent = true;
  watch_backlog();
  reply.on_hangup(loan_.guard([this, reply] { take_back(reply); }));
}

void Lender::answer_successors(const Reply& borrower) {
  successors_ =
      std::make_unique<ControlServer>(daemon_.loop(), socket_for_successors(daemon_.state()));
  // After a freeze, the sender of what waits here may have ended.
  successors_->hear_out();
  successors_->handle("occupied", {}, [this](const Json& /*request*/, const Reply& reply) {
    const Time since = daemon_.loop().now() - 2 * kOccupiedGap;
    reply.send({{"occupied", host_.loop_commons()->places_occupied(since)}});
  });
  const auto handle = [&](const char* command, std::vector<std::string> fields, auto act) {
    successors_->handle(command, std::move(fields),
                        [=, this](const Json& news, const Reply& reply) {
                          if (!is_replaced())
                            throw UsageError("no process has taken this host's place");
                          // That request comes by another connection, and may be unread yet.
                          leave(borrower);
                          act(news);
                          // Nobody else would wake it.
                          if (news.at("command") == "sleep") {
                            reply.on_hangup([this] {
                              if (daemon_.is_asleep()) daemon_.loop().stop();
                            });
                          }
                          reply.send(Json::object());
                        });
  };
  handle("serving", {"address", "keys", "generation", "private"}, [this](const Json& later) {
    const auto name = name_at(host_, later.at("address"));
    if (!name || !supersedes(later, access_to(host_, *name))) return;
    log::info(
        "a newer process has later keys for a service, or has made it private, so that ends here");
    on_superseded(*name);
  });
  handle("clients", {"address", "keys"}, [this](const Json& news) {
    const auto name = name_at(host_, news.at("address"));
    if (!name) return;
    ClientKeys keys;
    for (const std::string text : news.at("keys")) {
      if (const auto key = parse_client_key(text)) keys.push_back(*key);
    }
    AclStore& clients = *host_.clients_of(*name);
    clients.record()->narrow(keys);
    clients.review();
  });
  handle("removed", {"address"}, [this](const Json& news) {
    const auto name = name_at(host_, news.at("address"));
    if (!name) return;
    log::info("a newer process has removed a service, so that ends here");
    on_superseded(*name);
  });
  for (const char* command : {"sleep", "wake", "network-changed"})
    handle(command, {}, [this, command](const Json& /*news*/) { on_network_request(command); });
}

// It asks nothing of a successor, so one that hangs or dies holds up no stream.
void Lender::watch_backlog() {
  const Time began = daemon_.loop().now();
  backlog_watch_.start(kBacklogGap, [this, began, steps = successors_->steps()] {
    if (successors_->has_caught_up(steps)) host_.loop_commons()->caught_up_at = began;
    watch_backlog();
  });
}

bool Lender::is_replaced() const {
  return daemon_.lock() < 0 || control_file_in(daemon_.lock()) != control_file_;
}

void Lender::take_back(const Reply& borrower) {
  // This one was frozen, and its `leave` is unread. The folder may have a third owner by now.
  if (is_replaced()) return leave(borrower);
  log::warning("process {} ended before it took this host's place, so this one goes on",
               *borrower_);
  loan_.renew();
  borrower_.reset();
  daemon_.loop().hold_disk(false);
  host_.loop_commons()->lent = false;
  backlog_watch_.stop();
  successors_.reset();
  daemon_.control().allow_all();
}

void Lender::leave(const Reply& borrower) {
  if (daemon_.lock() < 0) return;
  if (!borrower_) throw UsageError("no process is starting in this host's place");
  const int pid = *std::exchange(borrower_, std::nullopt);
  loan_.renew();
  log::info("process {} has taken this host's place; finishing its streams", pid);
  const std::string why = fmt::format("process {} has taken this host's place", pid);
  refuse_changes(why);
  // These two may be repeated, so their commands ask the successor to finish them.
  daemon_.control().end_waiting(
      [](const std::string& command) { return command == "revoke" || command == "allow"; },
      failure(kBeingReplaced, why));
  last_requests_.start(kLastRequests,
                       [this, borrower] { daemon_.control().close_all_but(borrower); });
  on_replaced();
  daemon_.give_way_to(pid);
  start_limit_.stop();
  started_.reset();
  if (restarting_) restarting_->send({{"restarted", true}, {"pid", pid}});
}

void Lender::restart(const Json& request, const Reply& reply) {
  if (restarting_) return reply.fail(kBeingReplaced, "the host is restarting already");
  if (daemon_.is_stopping()) throw Error("the host is stopping");
  const bool needed = role_.needs_restart() || program_.has_changed();
  if (request.value("if-needed", false) && !needed) return daemon_.answer_reload(reply);
  if (getpid() == 1) {
    throw Error("this host is its container's first process, whose end would end the new one too");
  }
  // The new process would find that one's lock free, and serve the same backends under new keys.
  if (const Path state = role_.next_state(); !leads_to(state, daemon_.lock())) {
    throw Error(
        fmt::format("{} is not this host's state folder, and a restart cannot change that; stop "
                    "the host, move the folder there, and start it",
                    state.string()));
  }
  auto [process, socket] = program_.start_again("--replace", "--forget-route");
  started_ = daemon_.loop().adopt(socket.release());
  restarting_ = reply;
  started_->when_broken([this] { fail_restart(last_words_on(*started_)); });
  limit_start(process);
}

void Lender::limit_start(const Process& process) {
  start_limit_.start(kLongestFreeze, [this, process] {
    if (borrower_) return limit_start(process);
    process.signal(SIGKILL);
    fail_restart(fmt::format("it had not asked for the state folder after {} s, and was killed",
                             kLongestFreeze / 1s));
  });
}

void Lender::fail_restart(const std::string& why) {
  std::exchange(restarting_, std::nullopt)
      ->fail("failed", "the new process did not start, and the old one goes on: " + why);
  start_limit_.stop();
  started_.reset();
}

}  // namespace lh
