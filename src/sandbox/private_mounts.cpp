#include "sandbox/private_mounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "base/log.h"
#include "crypto/text.h"
#include "sandbox/child.h"
#include "sandbox/ssh_settings.h"

// What changes a mount here runs in a child with one thread, which ends at its first failure.
namespace lh {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = 100ms;
constexpr Duration kPauseAfterFailure = 5s;
// Servers put it in their greetings.
constexpr std::string_view kHostName = "localhost";
constexpr std::string_view kNoDomain = "(none)";

// Some of its other sources of names are daemons whose sockets are not in /run.
std::string name_sources() {
  std::ifstream file("/etc/nsswitch.conf");
  std::string text;
  for (std::string line; std::getline(file, line);) {
    if (!trimmed(line).starts_with("hosts")) text += line + "\n";
  }
  return text + "hosts: files dns\n";
}

bool is_hidden(const Path& path) { return path.string().starts_with("/run/"); }

// A daemon or the program may have put a link there, to be shown something else.
FileDescriptor open_without_links(int folder, const Path& path) {
  const open_how how{.flags = O_PATH, .resolve = RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, folder, path.c_str(), &how, sizeof how)));
}

// The program can write ssh's settings, so nothing may be copied in that it could not read there.
FileDescriptor open_if_shown(const Path& canonical) {
  const Path top = canonical.relative_path().empty() ? Path() : *canonical.relative_path().begin();
  if (top == "run" || top == "proc" || top == "sys") return FileDescriptor();
  return open_without_links(AT_FDCWD, canonical);
}

// Files of the machine, and what the program reads in their place.
std::map<Path, std::string> substitutes() {
  std::map<Path, std::string> files{
      {"/etc/hostname", fmt::format("{}\n", kHostName)},
      {"/etc/hosts", "127.0.0.1 localhost\n::1 localhost ip6-localhost ip6-loopback\n"},
      {"/etc/nsswitch.conf", name_sources()},
      // A name can wait 20 s for the client and 60 s for its list, and this makes 90 s. A longer
      // timeout would also hold up each question that was dropped in a burst.
      {"/etc/resolv.conf",
       "nameserver 127.0.0.1\nnameserver 127.0.0.1\nnameserver 127.0.0.1\noptions timeout:6 "
       "attempts:5\n"}};
  if (geteuid() == 0) return files;
  // For other users root's files seem to be nobody's inside, and ssh refuses to include such a one.
  files.merge(included_ssh_settings(open_if_shown));
  return files;
}

Path substitute_for(const Path& file) {
  return "/run/lanternhouse-" + file.relative_path().string();
}

FileDescriptor copy_of_mounts(const FileDescriptor& source) {
  return FileDescriptor(
      open_tree(source.get(), "", OPEN_TREE_CLONE | AT_RECURSIVE | AT_EMPTY_PATH));
}

// If `target` is a link, this covers the link itself.
bool attach(const FileDescriptor& mounts, const Path& target) {
  return move_mount(mounts.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) == 0;
}

// A user namespace may mount /proc or /sys only if it keeps access times as the machine's does.
std::uint64_t flags_to_replace(const char* folder) {
  struct statvfs info {};
  statvfs(folder, &info);
  std::uint64_t flags = MS_NOSUID | MS_NODEV | MS_NOEXEC;
  if ((info.f_flag & ST_NOATIME) != 0) flags |= MS_NOATIME;
  if ((info.f_flag & ST_NODIRATIME) != 0) flags |= MS_NODIRATIME;
  if ((info.f_flag & (ST_NOATIME | ST_RELATIME)) == 0) flags |= MS_STRICTATIME;
  return flags;
}

void make_file(const Path& file, const std::string& text) {
  std::error_code ignored;
  create_directories(file.parent_path(), ignored);
  require_in_child((std::ofstream(file) << text << std::flush).good(), "write " + file.string());
}

// Covers `top` with an empty folder, in which only `parts` of it are still seen.
void hide_all_but(const Path& top, const std::vector<Path>& parts) {
  std::map<Path, FileDescriptor> kept;
  for (const Path& part : parts) {
    kept[top / part] = copy_of_mounts(open_without_links(AT_FDCWD, top / part));
  }
  const std::string what = "hide " + top.string();
  require_in_child(mount("tmpfs", top.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, "mode=555") == 0,
                   what);
  for (const auto& [path, mounts] : kept) {
    struct stat info {};
    if (fstat(mounts.get(), &info) != 0) continue;
    std::error_code ignored;
    S_ISDIR(info.st_mode) ? static_cast<void>(create_directories(path, ignored))
                          : make_file(path, "");
    require_in_child(attach(mounts, path), what);
  }
}

// The machine's own show its addresses, and lead to the /run of each process outside. The kernel
// gives no new one where a mount covers a part of the old, as in many containers.
void replace_proc_and_sys() {
  if (mount("proc", "/proc", "proc", flags_to_replace("/proc"), "hidepid=ptraceable") != 0) {
    log::warning("no /proc can be mounted here, so the program has no /proc/self or /dev/fd");
    hide_all_but("/proc", {"cpuinfo", "meminfo", "sys"});
  }
  // Programs read their limits there.
  const FileDescriptor limits = copy_of_mounts(open_without_links(AT_FDCWD, "/sys/fs"));
  if (!limits && !fs::exists("/sys/class")) return;
  if (mount("sysfs", "/sys", "sysfs", flags_to_replace("/sys") | MS_RDONLY, nullptr) != 0) {
    return hide_all_but("/sys", {"fs", "devices/system/cpu"});
  }
  require_in_child(attach(limits, "/sys/fs"), "mount /sys/fs");
}

// Servers expect the folders that were made for them at boot.
void empty_run_folder() {
  std::vector<std::pair<Path, struct stat>> folders;
  const auto note = [&](const Path& path) {
    struct stat info {};
    if (lstat(path.c_str(), &info) == 0 && S_ISDIR(info.st_mode)) folders.emplace_back(path, info);
  };
  for (const auto& entry : fs::directory_iterator("/run")) note(entry.path());
  note(fmt::format("/run/user/{}", geteuid()));
  require_in_child(mount("tmpfs", "/run", "tmpfs", MS_NOSUID | MS_NODEV, "mode=755") == 0,
                   "mount /run");
  for (const auto& [path, info] : folders) {
    require_in_child(mkdir(path.c_str(), 0) == 0 && chmod(path.c_str(), info.st_mode) == 0,
                     "make " + path.string());
    // Only root has other users here.
    std::ignore = chown(path.c_str(), info.st_uid, info.st_gid);
  }
}

// Returns where `path` leads, and notes each hidden link on the way with where that leads.
Path follow_links(const Path& path, std::map<Path, Path>& links) {
  Path at;
  for (const Path& part : path) {
    const Path next = at / part;
    at = canonical(next);
    if (is_symlink(next) && is_hidden(next)) links[next] = at;
  }
  return at;
}

}  // namespace

PrivateMounts::PrivateMounts(SystemLoop& loop, const Enclosure& enclosure, std::vector<Path> kept)
    : enclosure_(enclosure),
      root_(enclosure.open_folder("/")),
      machines_run_(enclosure.open_folder("/run")),
      next_look_(loop) {
  if (const Path log = "/run/systemd/journal"; exists(log)) kept.push_back(log);
  std::map<Path, Path> links;
  for (Path& path : kept) path = follow_links(path, links);
  std::erase_if(kept, std::not_fn(is_hidden));
  // A folder comes before what is in it, which then needs no mount.
  std::ranges::sort(kept);
  std::map<Path, bool> is_folder;
  for (const Path& path : kept) {
    bindings_.push_back({&machines_run_, path.lexically_relative("/run"), path});
    is_folder[path] = is_directory(path);
  }
  const auto files = substitutes();
  for (const auto& [path, text] : files) {
    bindings_.push_back({&root_, substitute_for(path).relative_path(), path});
  }
  enclosure.administer([&] {
    umask(022);
    require_in_child(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0,
                     "part the mounts");
    replace_proc_and_sys();
    empty_run_folder();
    std::error_code ignored;
    for (const auto& [path, folder] : is_folder) {
      folder ? static_cast<void>(create_directories(path, ignored)) : make_file(path, "");
    }
    for (const auto& [link, target] : links) {
      create_directories(link.parent_path(), ignored);
      create_symlink(target, link, ignored);
    }
    for (const auto& [path, text] : files) make_file(substitute_for(path), text);
    for (const Binding& binding : bindings_) {
      if (is_stale(binding)) bind(binding);
    }
    require_in_child(sethostname(kHostName.data(), kHostName.size()) == 0 &&
                         setdomainname(kNoDomain.data(), kNoDomain.size()) == 0,
                     "set the host name");
  });
  renew();
}

// While either end is missing there is nothing to show, or nothing to hide.
bool PrivateMounts::is_stale(const Binding& binding) const {
  struct stat source {};
  struct stat target {};
  const auto look = [](const FileDescriptor& folder, const Path& path, struct stat& found) {
    return fstatat(folder.get(), path.c_str(), &found, AT_SYMLINK_NOFOLLOW) == 0;
  };
  return look(*binding.folder, binding.source, source) &&
         look(root_, binding.target.relative_path(), target) &&
         (source.st_dev != target.st_dev || source.st_ino != target.st_ino);
}

void PrivateMounts::bind(const Binding& binding) const {
  const std::string what = "mount " + binding.target.string();
  const FileDescriptor source = open_without_links(binding.folder->get(), binding.source);
  require_in_child(bool(source), what);
  const FileDescriptor mounts = copy_of_mounts(source);
  const FileDescriptor folder = open_without_links(AT_FDCWD, binding.target.parent_path());
  require_in_child(mounts && folder && fchdir(folder.get()) == 0, what);
  const Path name = binding.target.filename();
  // Nothing can be mounted over what has been deleted.
  if (binding.folder == &machines_run_) umount2(name.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  require_in_child(attach(mounts, name), what);
}

void PrivateMounts::renew() {
  Duration pause = kLookEvery;
  for (const Binding& binding : bindings_) {
    try {
      if (is_stale(binding)) enclosure_.administer([&] { bind(binding); });
    } catch (const Error&) {
      log::warning("{} has changed, and cannot be renewed inside", binding.target.string());
      pause = kPauseAfterFailure;
    }
  }
  next_look_.start(pause, [this] { renew(); });
}

}  // namespace lh
