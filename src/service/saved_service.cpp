#include "service/saved_service.h"

#include <sys/stat.h>

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

// The last seats answer a moment after the quorum, and one write serves for all.
constexpr Duration kGather = 500ms;
// A program may add its services one by one, after its host has started.
constexpr Duration kClaimWithin = 1min;

Path file_of(const Path& state, const std::string& name) { return state / "points" / name; }

std::optional<Digest> folder_mark(const Path& state, const Secret& host_id) {
  try {
    const auto boot = state.empty() ? std::nullopt : read_file("/proc/sys/kernel/random/boot_id");
    if (!boot) return std::nullopt;
    // A snapshot that is mounted beside its original differs only in its device.
    struct stat facts {};
    stat(state.c_str(), &facts);
    return hash("folder mark", {*boot, host_id.bytes, wire::encode<std::uint64_t>(facts.st_dev)});
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

SavedServices::SavedServices(Scheduler& scheduler, const Path& state, const Secret& host_id)
    : scheduler_(scheduler), state_(state), mark_(folder_mark(state, host_id)) {
  if (mark_) sweep_.start(kClaimWithin, [this] { erase_unclaimed(); });
}

void SavedServices::erase_unclaimed() {
  const auto names = std::make_shared<std::vector<std::string>>();
  const Task list = [folder = file_of(state_, ""), names] {
    std::error_code missing;
    for (const Path& file : std::filesystem::directory_iterator(folder, missing))
      names->push_back(file.filename().string());
  };
  run_on_disk(scheduler_, list, lifetime_.guard([this, names](const auto& /*failure*/) {
    for (const std::string& name : *names) {
      if (!wanted_.contains(name)) erase(name);
    }
  }));
}

std::optional<SavedService> SavedServices::read(const std::string& name) {
  if (!mark_) return std::nullopt;
  wanted_.try_emplace(name);
  try {
    auto saved = wire::restore<SavedService>(file_of(state_, name));
    if (!saved || saved->folder == mark_) return saved;
  } catch (const Error& error) {
    log::info("{}; that service starts afresh", error.what());
  }
  erase(name);
  return std::nullopt;
}

void SavedServices::save(const std::string& name, SavedService service) {
  service.folder = mark_.value_or(Digest());
  want(name, wire::stored_form(service));
}

void SavedServices::want(const std::string& name, Bytes content) {
  const Digest digest = hash("saved service", {content});
  if (!mark_ || std::exchange(wanted_[name], digest) == digest) return;
  unwritten_[name] = std::move(content);
  write_soon();
}

void SavedServices::hold(bool held) {
  held_ = held;
  write_soon();
}

void SavedServices::write_soon() {
  if (held_ || writer_ || unwritten_.empty()) return;
  writer_.emplace(scheduler_).start(kGather, [this] { write_next(); });
}

void SavedServices::write_next() {
  if (unwritten_.empty()) return writer_.reset();
  auto next = unwritten_.extract(unwritten_.begin());
  const Task write = [file = file_of(state_, next.key()), content = std::move(next.mapped())] {
    if (content.empty()) return remove_file(file);
    make_private_folder(file.parent_path());
    replace_file(file, content);
  };
  run_on_disk(scheduler_, write, lifetime_.guard([this](const std::optional<std::string>& failure) {
    if (failure) log::info("{}; that service's next start will be slower", *failure);
    write_next();
  }));
}

}  // namespace lh
