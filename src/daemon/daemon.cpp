#include "daemon/daemon.h"

#include <unistd.h>

#include <csignal>
#include <regex>
#include <utility>

#include "base/error.h"
#include "base/json_object.h"
#include "base/log.h"
#include "base/troubles.h"
#include "system/system_loop.h"

namespace lh {

namespace {

constexpr Duration kTrimGap = 20s;
constexpr Duration kAnnounceEvery = 500ms;
constexpr Duration kLookEvery = 5s;
// For its goodbyes, and its last writes.
constexpr Duration kStopAfterDrain = 30s;

// No file is named, since a client's may be named after services.
void warn_of_open_keys(const Path& state) {
  std::error_code ignored;
  for (const auto& key : std::filesystem::directory_iterator(state / "keys", ignored)) {
    if (!is_open_to_others(key)) continue;
    return log::warning("other users may be able to read a key; run: chmod -R go= {}",
                        state.string());
  }
}

// A trouble is still the same one while its seconds or minutes count on.
std::string without_times(const std::string& trouble) {
  static const std::regex kTime(R"(\d+ (s|min)\b)");
  return std::regex_replace(trouble, kTime, "");
}

}  // namespace

Daemon::Daemon(const Arguments& arguments, std::string role)
    : Daemon(arguments, std::move(role), std::nullopt) {
  take_place();
}

Daemon::Daemon(const Arguments& arguments, std::string role, std::optional<FolderLock> lock)
    : role_(std::move(role)),
      output_(STDOUT_FILENO),
      log_(STDERR_FILENO),
      state_(arguments["state"].path(), std::move(lock)),
      control_(loop_) {
  raise_open_file_limit();
  loop_.on_signal(SIGTERM, [this] { stop(); });
  loop_.on_signal(SIGINT, [this] { stop(); });
  loop_.on_signal(kHangUp, [this] { on_hang_up_(); });
  trim(kTrimGap);
  // Starts the disk's thread, which the limit on processes may not allow later.
  loop_.on_disk_thread([] {}, [] {});
  log::divert([this](std::string_view line) { log_.write(line); });
}

Daemon::~Daemon() { log::divert(nullptr); }

void Daemon::take_place() {
  control_.listen(control_socket(state_.path()));
  in_place_ = true;
}

void Daemon::take_over() {
  control_.take_over(control_socket(state_.path()));
  // The other says so too, for a unit that heeds only its main process. But it may be frozen.
  manager_.tell(fmt::format("MAINPID={}", getpid()));
  in_place_ = true;
}

void Daemon::give_way_to(int pid) {
  manager_.tell(fmt::format("MAINPID={}", pid));
  in_place_ = false;
  state_.unlock();
  begin_draining();
}

void Daemon::give_up(std::string why) {
  failure_ = std::move(why);
  begin_draining();
}

void Daemon::print(std::string_view line) { output_.write(fmt::format("{}\n", line)); }

void Daemon::watch_disk(Task also) {
  disk_.emplace(loop_, [write = state_.rewrite_version(), also = std::move(also)] {
    write();
    also();
  });
}

void Daemon::end_with_terminal() {
  on_hang_up_ = [this, ignored = is_ignored(kHangUp)] {
    if (!ignored) stop();
  };
}

Json Daemon::status() const { return completed(role_status_()); }

Json Daemon::health() const { return completed(role_health ? role_health() : role_status_()); }

Json Daemon::completed(Json of_role) const {
  Json answer = object_with_room(of_role.size() + 8);
  move_members(answer, {{"role", role_}, {"version", LH_VERSION}, {"pid", getpid()}});
  move_members(answer, std::move(of_role));
  answer["congestion_control"] = loop_.congestion_control();
  // The role's own troubles then follow from that.
  if (is_asleep()) {
    answer.update({{"healthy", false}, {"trouble", "it is asleep"}, {"asleep", true}});
  }
  if (disk_) add_trouble(answer, disk_->trouble());
  return answer;
}

// The allocator would keep the most that was ever in use, and bursts raise that for days.
void Daemon::trim(Duration delay) {
  trim_.start_deferrable(delay, [this] {
    release_free_memory();
    trim(kTrimGap);
  });
}

int Daemon::run(const std::function<Json()>& status) {
  role_status_ = status;
  control_.handle("status", {}, [this](const Json& /*request*/, const Reply& reply) {
    const Task answer = [this, reply] {
      const Json now = this->status();
      reply.send(now);
      // A change is one from what a listener may have seen, however soon it comes.
      if (control_.has_listeners()) announce_changes(now);
    };
    disk_ ? disk_->refresh(answer) : answer();
  });
  control_.handle("reload", {},
                  [this](const Json& /*request*/, const Reply& reply) { answer_reload(reply); });
  control_.on_listener = [this] { watch_for_changes(); };
  log_troubles();
  warn_of_open_keys(state_.path());
  log::info("Lanternhouse {} {} started", LH_VERSION, role_);
  // Its ports are open. Health must not hold up a boot, since it rests on other machines.
  if (in_place_) say_ready();
  try {
    loop_.run();
  } catch (...) {
    control_.close();
    throw;
  }
  control_.close();
  if (failure_) throw Error(*failure_);
  log::info("stopped");
  return 0;
}

void Daemon::answer_reload(const Reply& reply) const {
  try_reloading([this, reply](const auto& failure) {
    if (failure) return reply.fail("failed", *failure);
    if (const auto question = open_question())
      return reply.fail("undecided", "the files were reloaded, but " + *question);
    reply.send({{"reloaded", true}});
  });
}

void Daemon::try_reloading(const DiskDone& done) const {
  const DiskDone ended = [done](const std::optional<std::string>& failure) {
    if (failure) log::error("nothing was reloaded: {}", *failure);
    done(failure);
  };
  try {
    if (!reload)
      throw Error("only a host, relay or bridge rereads its file; restart this daemon instead");
    if (loop_.is_disk_held()) throw Error("another process is taking this host's place");
    reload(ended);
  } catch (const std::runtime_error& error) {
    ended(error.what());
  }
}

std::set<std::string> Daemon::trouble_in_status() const { return each_trouble(health()); }

void Daemon::log_troubles() {
  next_look_.start_deferrable(kLookEvery, [this] { log_troubles(); });
  std::map<std::string, std::optional<std::string>> now;
  for (const std::string& trouble : troubles()) {
    const std::string kind = without_times(trouble);
    auto& logged = now[kind];
    const auto before = troubles_.extract(kind);
    if (!before) continue;
    if (!before.mapped()) log::warning("{}", trouble);
    logged = before.mapped().value_or(trouble);
  }
  for (const auto& [kind, logged] : std::exchange(troubles_, now)) {
    if (logged) log::info("no longer so: {}", *logged);
  }
}

void Daemon::watch_for_changes() {
  if (next_announcement_.running()) return;
  next_announcement_.start(kAnnounceEvery, [this] {
    if (control_.has_listeners()) watch_for_changes();
    announce_now();
  });
}

void Daemon::announce_now() {
  control_.has_listeners() ? announce_changes(health()) : announced_.clear();
}

void Daemon::announce_removal(const std::string& name, const std::string& address) {
  announced_.erase(name);
  control_.announce({{"event", "removed"}, {"name", name}, {"address", address}});
}

// Events are the changes in `status`, so the two can never disagree.
void Daemon::announce_changes(const Json& now) {
  std::map<std::string, Json> events;
  events[""] = {{"event", now.value("healthy", false) ? "healthy" : "unhealthy"}};
  for (const Json& service : now.value("services", Json::array())) {
    events[service["name"]] = {
        {"event", service["reachable"] == true ? "reachable" : "unreachable"},
        {"name", service["name"]},
        {"address", service["address"]}};
  }
  for (const auto& [subject, event] : events) {
    if (announced_[subject] != event) control_.announce(event);
  }
  announced_ = std::move(events);
}

void Daemon::stop() {
  if (in_place_ && longest_drain) {
    const Duration needed = longest_drain() + kStopAfterDrain;
    manager_.tell(fmt::format("STOPPING=1\nEXTEND_TIMEOUT_USEC={}", needed / 1us));
  } else if (in_place_) {
    manager_.tell("STOPPING=1");
  }
  if (!drain || is_asleep() || ++stop_signals_ > 2) return loop_.stop();
  stop_signals_ == 1 ? begin_draining() : drain(true, [this] { loop_.stop(); });
}

void Daemon::begin_draining() {
  if (!std::exchange(draining_, true)) drain(false, [this] { loop_.stop(); });
}

}  // namespace lh
