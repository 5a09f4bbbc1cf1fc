#include "cli/furnishing.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <linux/capability.h>
#include <pwd.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "cli/child.h"
#include "cli/visiting.h"
#include "client/address_book.h"
#include "crypto/text.h"

// All that is not public here runs in a child with one thread, which ends at its first failure.
// NOLINTBEGIN(concurrency-mt-unsafe)
namespace lh {
namespace {

namespace fs = std::filesystem;

// A server may have its own copy of resolv.conf, as Postfix has, so any name server's address
// works.
constexpr std::string_view kRoutes = R"(
ip -batch - <<END
route add {names} dev lo src 127.0.0.1
route add local {visitors} dev lo
rule add ipproto udp dport 53 table 53
route add default dev lo src 127.0.0.1 table 53
END
nft -f - <<END
table ip lanternhouse {{
  chain output {{
    type nat hook output priority -100
    udp dport 53 redirect to :{name_port}
    ip daddr {names} meta l4proto tcp redirect to :{stream_port}
  }}
}}
END
echo 0 > /proc/sys/net/ipv4/ip_unprivileged_port_start
)";

constexpr std::string_view kHostName = "localhost";
// With these, root could leave the namespaces or uncover what they hide.
constexpr std::array kWaysOut{CAP_SYS_ADMIN, CAP_NET_ADMIN,       CAP_SYS_PTRACE, CAP_SYS_MODULE,
                              CAP_SYS_RAWIO, CAP_DAC_READ_SEARCH, CAP_BPF};

void require(bool done, const std::string& what) {
  if (!done) abandon_child("cannot " + what);
}

// A program that it runs inherits no others. `mask` is of the first 32 capabilities.
bool set_inheritable(std::uint32_t mask) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  sets[0].inheritable = mask;
  sets[1].inheritable = 0;
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

// A program that it runs otherwise has none, unless the user is root.
void hand_down_capability(unsigned capability) {
  require(set_inheritable(CAP_TO_MASK(capability)) &&
              prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0) == 0,
          "set up the network");
}

// Shows `source` at `target`, which is made if it is missing.
void show_at(const std::string& source, const Path& target) {
  std::error_code ignored;
  create_directories(fs::is_directory(source, ignored) ? target : target.parent_path(), ignored);
  if (!exists(target, ignored)) std::ofstream{target}.flush();
  require(mount(source.c_str(), target.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0,
          "mount " + target.string());
}

// It may be a link into /run.
void substitute(const Path& file, const std::string& text) {
  const Path own = "/run" / Path("lanternhouse-" + file.filename().string());
  require((std::ofstream(own) << text << std::flush).good() && chmod(own.c_str(), 0644) == 0,
          "write " + own.string());
  show_at(own, file);
}

// Some of its other sources of names are daemons whose sockets are not in /run.
std::string name_sources() {
  std::ifstream file("/etc/nsswitch.conf");
  std::string text;
  for (std::string line; std::getline(file, line);) {
    if (!trimmed(line).starts_with("hosts")) text += line + "\n";
  }
  return text + "hosts: files dns\n";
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
  require(mount("tmpfs", "/run", "tmpfs", MS_NOSUID | MS_NODEV, "mode=755") == 0, "mount /run");
  for (const auto& [path, info] : folders) {
    require(mkdir(path.c_str(), 0) == 0 && chmod(path.c_str(), info.st_mode) == 0,
            "make " + path.string());
    // Only root has other users here.
    std::ignore = chown(path.c_str(), info.st_uid, info.st_gid);
  }
}

}  // namespace

Endpoint visitor_address(std::uint32_t number) {
  constexpr std::uint32_t kFirst = 0x64400000;
  constexpr std::uint32_t kCount = 1U << 22U;
  Endpoint address = any_loopback_port();
  store(MutableBytes(address.ip).last(4), kFirst + (number % kCount));
  return address;
}

void lay_routes(const Enclosure& enclosure, std::uint16_t name_port, std::uint16_t stream_port) {
  const std::string script = fmt::format(
      kRoutes, fmt::arg("names", AddressBook::kNetwork), fmt::arg("visitors", kVisitorsNetwork),
      fmt::arg("name_port", name_port), fmt::arg("stream_port", stream_port));
  enclosure.administer([&] {
    hand_down_capability(CAP_NET_ADMIN);
    setenv("PATH", "/usr/sbin:/usr/bin:/sbin:/bin", 1);
    execl("/bin/sh", "sh", "-ec", script.c_str(), nullptr);
    abandon_child("cannot run /bin/sh");
  });
}

void hide_daemons(const Enclosure& enclosure, std::vector<Path> kept) {
  if (const Path log = "/run/systemd/journal"; exists(log)) kept.push_back(log);
  const Path resolv_conf = fs::weakly_canonical("/etc/resolv.conf");
  const bool has_resolv_conf = exists(resolv_conf);
  enclosure.administer([&] {
    umask(022);
    require(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0, "part the mounts");
    std::vector<std::pair<int, Path>> sources;
    for (const Path& path : kept) {
      sources.emplace_back(open(path.c_str(), O_PATH), path);
      require(sources.back().first >= 0, "open " + path.string());
    }
    empty_run_folder();
    for (const auto& [source, path] : sources)
      show_at(fmt::format("/proc/self/fd/{}", source), path);
    if (has_resolv_conf) substitute(resolv_conf, "nameserver 127.0.0.1\n");
    if (const Path file = "/etc/nsswitch.conf"; exists(file)) substitute(file, name_sources());
    // Servers put it in their greetings.
    require(sethostname(kHostName.data(), kHostName.size()) == 0, "set the host name");
  });
}

void drop_privileges(const std::optional<std::string>& user) {
  for (const int capability : kWaysOut) {
    // An older kernel lacks some.
    require(prctl(PR_CAPBSET_DROP, capability) == 0 || errno == EINVAL, "drop capabilities");
  }
  // Root gets these back with its next program, whatever the bounding set says.
  require(set_inheritable(0), "drop capabilities");
  if (!user) return;
  const passwd* entry = getpwnam(user->c_str());
  if (entry == nullptr) abandon_child("cannot find " + *user);
  require(initgroups(entry->pw_name, entry->pw_gid) == 0 && setgid(entry->pw_gid) == 0 &&
              setuid(entry->pw_uid) == 0,
          "become " + *user);
  setenv("HOME", entry->pw_dir, 1);
  for (const char* name : {"USER", "LOGNAME"}) setenv(name, entry->pw_name, 1);
}

}  // namespace lh
// NOLINTEND(concurrency-mt-unsafe)
