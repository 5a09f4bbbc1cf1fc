#include "daemon/lender.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/log.h"
#include "control/answer.h"

namespace lh {
namespace {

// For the new process to open its control socket, and for requests that are on their way here.
constexpr Duration kLastRequests = 1s;

bool leads_to(const Path& path, int open_folder) {
  struct stat named {};
  struct stat held {};
  return stat(path.c_str(), &named) == 0 && fstat(open_folder, &held) == 0 &&
         named.st_dev == held.st_dev && named.st_ino == held.st_ino;
}

}  // namespace

Lender::Lender(Daemon& daemon, Role role) : daemon_(daemon), role_(std::move(role)) {
  ControlServer& control = daemon.control();
  control.handle("replace", {"pid"}, std::bind_front(&Lender::lend, this));
  control.handle("leave", {},
                 [this](const Json& /*request*/, const Reply& reply) { leave(reply); });
  control.handle("restart", {"if-needed"}, std::bind_front(&Lender::restart, this));
}

void Lender::refuse_changes(const std::string& why) {
  daemon_.control().allow_only({"status", "list", "leave"}, failure(kBeingReplaced, why));
}

void Lender::lend(const Json& request, const Reply& reply) {
  borrower_ = request.at("pid").get<int>();
  log::info("process {} is starting in this host's place", *borrower_);
  refuse_changes(fmt::format("process {} is starting in this host's place", *borrower_));
  // What it has begun to write is on the disk before the other reads it.
  daemon_.loop().on_disk_thread([] {}, loan_.guard([this, reply] {
    reply.enclose(daemon_.lock());
    reply.enclose(role_.metrics());
    Json terms = role_.terms();
    terms["pid"] = getpid();
    reply.send(terms);
  }));
  daemon_.loop().hold_disk(true);
  reply.on_hangup(loan_.guard([this] { take_back(); }));
}

void Lender::take_back() {
  log::warning("process {} ended before it took this host's place, so this one goes on",
               *borrower_);
  loan_.renew();
  borrower_.reset();
  daemon_.loop().hold_disk(false);
  daemon_.control().allow_all();
}

void Lender::leave(const Reply& reply) {
  if (!borrower_) throw UsageError("no process is starting in this host's place");
  const int pid = *std::exchange(borrower_, std::nullopt);
  loan_.renew();
  log::info("process {} has taken this host's place; finishing its streams", pid);
  refuse_changes(fmt::format("process {} has taken this host's place", pid));
  last_requests_.start(kLastRequests, [this] { daemon_.control().close(); });
  on_replaced();
  daemon_.give_way_to(pid);
  reply.send({{"leaving", true}});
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
  started_ = daemon_.loop().adopt(program_.start_again("--replace", "--forget-route").release());
  restarting_ = reply;
  started_->when_broken([this] {
    std::exchange(restarting_, std::nullopt)
        ->fail("failed", "the new process did not start, and the old one goes on; see their log");
    started_.reset();
  });
}

}  // namespace lh
