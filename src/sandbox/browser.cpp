#include "sandbox/browser.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/error.h"
#include "base/log.h"
#include "door/addresses.h"
#include "sandbox/browser_settings.h"
#include "sandbox/child.h"
#include "sandbox/enclosure.h"
#include "system/descriptors.h"
#include "system/state_folder.h"

namespace lh {
namespace {

// Firefox comes first, since it tells sites less about the machine.
constexpr std::array kUsualNames{"firefox-esr", "firefox", "chromium", "chromium-browser"};

std::string variable(const char* name, std::string_view otherwise = {}) {
  const char* value = secure_getenv(name);
  return std::string(value != nullptr && *value != 0 ? value : otherwise);
}

std::optional<Path> in_path(const std::string& name) {
  std::istringstream folders(name.find('/') != std::string::npos ? "." : variable("PATH"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    Path program = Path(folder) / name;
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  return std::nullopt;
}

constexpr std::string_view kFolderPrefix = "lanternhouse-";

Path make_profile_folder() {
  const Path memory = std::filesystem::absolute(variable("XDG_RUNTIME_DIR", "/dev/shm"));
  std::string name = memory / fmt::format("{}XXXXXX", kFolderPrefix);
  if (mkdtemp(name.data()) == nullptr) {
    throw Error(fmt::format("cannot make a profile in {}: {}", memory.string(),
                            std::generic_category().message(errno)));
  }
  // An absolute link on the way would lead out of the enclosure's mounts.
  return std::filesystem::canonical(name);
}

// A folder is locked before anything is put in it.
void remove_abandoned_profiles(const Path& memory) {
  std::error_code ignored;
  for (const Path& folder : std::filesystem::directory_iterator(memory, ignored)) {
    struct stat info {};
    const bool own = lstat(folder.c_str(), &info) == 0 && S_ISDIR(info.st_mode) &&
                     info.st_uid == geteuid() &&
                     folder.filename().string().starts_with(kFolderPrefix);
    if (!own || !is_directory(folder / "profile", ignored)) continue;
    try {
      const FolderLock unused(folder, 0s);
      remove_all(folder, ignored);
    } catch (const Error&) {
      log::debug("another window's profile is in use");
    }
  }
}

// A browser's home folder, in memory, which is removed with this object. In an Enclosure it is a
// file system that nothing outside holds, so it goes even if this process is killed. Without one,
// the next Profile removes what such a process left.
class Profile {
 public:
  // `enclosure` may be null. Throws Error.
  explicit Profile(const Enclosure* enclosure);
  Profile(const Profile&) = delete;
  Profile& operator=(const Profile&) = delete;
  ~Profile();

  // Writes the settings, and says how to run the browser.
  Child::Options launch(BrowserSetup setup) const;

 private:
  const Enclosure* enclosure_;
  Path folder_;
  FolderLock lock_;
  // The folder as the browser sees it.
  FileDescriptor handle_;
};

Profile::Profile(const Enclosure* enclosure)
    : enclosure_(enclosure), folder_(make_profile_folder()), lock_(folder_, 0s) {
  remove_abandoned_profiles(folder_.parent_path());
  if (enclosure == nullptr) {
    handle_ = FileDescriptor(open(folder_.c_str(), O_PATH | O_CLOEXEC));
    return;
  }
  enclosure->administer([this] {
    require_in_child(
        mount("tmpfs", folder_.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, "mode=700") == 0,
        "mount " + folder_.string());
  });
  handle_ = enclosure->open_folder(folder_);
}

Profile::~Profile() {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

Child::Options Profile::launch(BrowserSetup setup) const {
  setup.profile = fmt::format("/proc/self/fd/{}/profile", handle_.get());
  setup.profile_inside = folder_ / "profile";
  // It refuses to start as root otherwise.
  if (kind_of_browser(setup.program) == BrowserKind::kChromium && geteuid() == 0) {
    log::warning("Chromium has no sandbox when root runs it; browse as an ordinary user");
    setup.flags.emplace_back("--no-sandbox");
  }
  Child::Options options{.command = prepare_browser(setup), .enclosure = enclosure_};
  // Browsers also write outside their profiles: crash reports, certificates and recent files.
  options.environment = {{"TZ", "UTC"},
                         {"LANGUAGE", "en_US"},
                         {"LC_ALL", "C.UTF-8"},
                         // Firefox looks up the machine's own name, whatever its settings.
                         {"RES_OPTIONS", "attempts:0"},
                         {"XAUTHORITY", variable("XAUTHORITY", variable("HOME") + "/.Xauthority")}};
  for (const char* name :
       {"HOME", "TMPDIR", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME"}) {
    options.environment[name] = folder_;
  }
  return options;
}

}  // namespace

Path find_browser(const Setting* chosen) {
  if (chosen == nullptr) {
    for (const char* name : kUsualNames) {
      if (const auto program = in_path(name)) return *program;
    }
    throw UsageError("found neither Chromium nor Firefox; install one, or name it with --browser");
  }
  const auto program = in_path(chosen->text());
  if (!program) chosen->fail("there is no such program");
  if (!kind_of_browser(*program)) {
    chosen->fail("only Chromium and Firefox can be set up safely");
  }
  return *program;
}

struct Browser::Confinement {
  const std::unique_ptr<Enclosure> enclosure = Enclosure::make(Enclosure::Kind::kNetwork);
};

Browser::Browser(SystemLoop& loop, Path program, bool may_be_unconfined)
    : loop_(loop), program_(std::move(program)), confinement_(std::make_unique<Confinement>()) {
  if (is_confined()) return;
  if (!may_be_unconfined) {
    throw Error(
        "this system allows no namespaces, so the browser cannot be confined, and a flaw in it "
        "could show a site where you are; allow user namespaces, or add --allow-unconfined");
  }
  log::warning("this system allows no namespaces, so only its settings hold the browser in");
}

Browser::~Browser() = default;

bool Browser::is_confined() const { return confinement_->enclosure != nullptr; }

std::unique_ptr<Listener::Port> Browser::listen(const Listener::Accepted& accepted) const {
  return is_confined() ? confinement_->enclosure->listen(loop_, accepted)
                       : listen_for_owner(loop_, accepted);
}

void Browser::run(const Endpoint& proxy, const Pages& pages, bool shows_its_errors) const {
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT})
    loop_.on_signal(number, [this] { loop_.stop(); });
  const Profile profile(confinement_->enclosure.get());
  Child::Options options = profile.launch({.program = program_,
                                           .proxy = proxy,
                                           .url = pages.url,
                                           .notice = pages.notice,
                                           .is_confined = is_confined()});
  if (!shows_its_errors) options.prepare = [] { discard_output(STDERR_FILENO); };
  std::optional<Child> browser;
  loop_.on_signal(SIGCHLD, [&] {
    if (browser->exit_status()) loop_.stop();
  });
  browser.emplace(std::move(options));
  loop_.run();
  if (const int status = browser->exit_status().value_or(0); status != 0) {
    throw Error(
        fmt::format("{} ended with status {}; it needs a display, and --log-level debug "
                    "shows what it says",
                    program_.string(), status));
  }
}

void show_failure(const std::string& message) {
  const Child dialog({.command = {"zenity", "--error", "--title=Lanternhouse", "--no-markup",
                                  "--width=400", "--text=" + message},
                      .kind = Child::Kind::kDetached});
}

struct DetachedCommand::Running : Child {
  using Child::Child;
};

DetachedCommand::DetachedCommand(std::vector<std::string> words) {
  // The link ends so once an upgrade has replaced the file.
  constexpr std::string_view kReplaced = " (deleted)";
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  if (program.ends_with(kReplaced)) program.resize(program.size() - kReplaced.size());
  if (access(program.c_str(), X_OK) != 0)
    throw Error("this program has been removed or moved; close this window, and start it again");
  words.insert(words.begin(), program);
  running_ = std::make_unique<Running>(
      Child::Options{.command = std::move(words), .kind = Child::Kind::kDetached});
}

DetachedCommand::~DetachedCommand() = default;

std::optional<int> DetachedCommand::exit_status() const { return running_->exit_status(); }

}  // namespace lh
