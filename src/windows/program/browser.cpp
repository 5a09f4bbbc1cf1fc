#include "sandbox/browser.h"

#include <fmt/core.h>

#include <csignal>

#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "base/random.h"
#include "crypto/text.h"
#include "door/addresses.h"
#include "sandbox/browser_settings.h"
#include "system/state_folder.h"
#include "system/this_process.h"
#include "windows/program.h"

namespace lh {
namespace {

// Firefox comes first, since it tells sites less about the machine. Edge is left out: it signs in
// to the Windows account by itself, and reports through the system.
constexpr std::array kUsualPlaces{"Mozilla Firefox/firefox.exe",
                                  "Google/Chrome/Application/chrome.exe",
                                  "Chromium/Application/chrome.exe"};

// A policy outranks every setting of ours, and each release of a browser adds some that send it
// round its proxy or report what it does. So all are refused but these, in small letters, which
// virus scanners and tweaking programs set on home computers.
constexpr std::array kHarmlessPolicies{
    "backgroundmodeenabled",           "bookmarkbarenabled", "certificates",
    "defaultbrowsersettingenabled",    "disableappupdate",   "disabledefaultbrowseragent",
    "disablefirefoxstudies",           "disabletelemetry",   "dontcheckdefaultbrowser",
    "hardwareaccelerationmodeenabled", "showhomebutton"};

std::vector<std::string> names_in(HKEY root, const std::wstring& path) {
  std::vector<std::string> names;
  HKEY key = nullptr;
  if (RegOpenKeyExW(root, path.c_str(), 0, KEY_READ, &key) != ERROR_SUCCESS) return names;
  std::array<wchar_t, 16384> name{};
  for (DWORD place = 0; RegEnumKeyW(key, place, name.data(), name.size()) == ERROR_SUCCESS; ++place)
    names.push_back(narrow(name.data()));
  for (DWORD place = 0, size = name.size();
       RegEnumValueW(key, place, name.data(), &size, nullptr, nullptr, nullptr, nullptr) ==
       ERROR_SUCCESS;
       ++place, size = name.size())
    names.push_back(narrow(name.data()));
  RegCloseKey(key);
  return names;
}

// Such a file starts Firefox's AutoConfig, or locks a setting by itself.
std::optional<Path> added_preferences(const Path& installed) {
  std::error_code none;
  for (const char* folder :
       {"defaults/pref", "defaults/preferences", "browser/defaults/preferences"}) {
    for (const Path& file : std::filesystem::directory_iterator(installed / folder, none)) {
      const std::string name = lower_case(file.filename().string());
      if (name.ends_with(".js") && name != "channel-prefs.js") return file;
    }
  }
  return std::nullopt;
}

std::optional<std::string> policy_over(const Path& program) {
  std::vector<std::wstring> vendors{L"Google\\Chrome", L"Chromium"};
  if (kind_of_browser(program) == BrowserKind::kFirefox) {
    vendors = {L"Mozilla\\Firefox"};
    const Path file = program.parent_path() / "distribution" / "policies.json";
    if (std::error_code unknown; exists(file, unknown)) return file.string();
    if (const auto own = added_preferences(program.parent_path())) return own->string();
  }
  for (const std::wstring& vendor : vendors) {
    for (HKEY root : {HKEY_LOCAL_MACHINE, HKEY_CURRENT_USER}) {
      for (const std::string& name : names_in(root, L"Software\\Policies\\" + vendor)) {
        // A key's default value has no name.
        if (!name.empty() && std::ranges::count(kHarmlessPolicies, lower_case(name)) == 0)
          return name;
      }
    }
  }
  return std::nullopt;
}

// Windows deletes no file that is read-only or open, and `remove_all` stops at the first. This goes
// on. False if something is left.
bool erase(const Path& path) {
  const DWORD attributes = GetFileAttributesW(path.c_str());
  const bool is_folder = (attributes & FILE_ATTRIBUTE_DIRECTORY) != 0;
  // A link's target is not ours.
  if (is_folder && (attributes & FILE_ATTRIBUTE_REPARSE_POINT) == 0) {
    std::error_code unreadable;
    for (const Path& each : std::filesystem::directory_iterator(path, unreadable)) erase(each);
  }
  SetFileAttributesW(path.c_str(), FILE_ATTRIBUTE_NORMAL);
  return (is_folder ? RemoveDirectoryW : DeleteFileW)(path.c_str()) != 0;
}

// A browser's folder. It is on a disk, so the browser is in its private mode too. It is removed
// with this object, or else by the next.
class Profile {
 public:
  Profile() {
    std::error_code ignored;
    for (const Path& other : std::filesystem::directory_iterator(folder_.parent_path(), ignored)) {
      // A folder is locked before anything is put in it.
      if (other.filename().string().starts_with(kPrefix) && exists(other / "profile", ignored) &&
          !is_open_to_others(other) && FolderLock::try_to_take(other).has_value())
        erase(other);
    }
  }
  Profile(const Profile&) = delete;
  Profile& operator=(const Profile&) = delete;
  ~Profile() {
    lock_.reset();
    if (!erase(folder_))
      log::warning("the browser's profile is left in {}; delete it", narrow(folder_.native()));
  }

  const Path& folder() const { return folder_; }

 private:
  static constexpr std::string_view kPrefix = "lanternhouse-browser-";

  const Path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("{}{:016x}", kPrefix, Random()());
  std::optional<FolderLock> lock_{std::in_place, folder_, 0s};
};

// A program that uses user32.dll hears of a sign-out or shutdown only through a window, and may be
// ended as soon as it has answered.
class SessionEnd {
 public:
  explicit SessionEnd(Task task) : task_(std::move(task)) {
    const WNDCLASSW kind{.lpfnWndProc = hear, .lpszClassName = L"Lanternhouse"};
    RegisterClassW(&kind);
    window_ =
        CreateWindowW(kind.lpszClassName, L"", 0, 0, 0, 0, 0, nullptr, nullptr, nullptr, nullptr);
    SetWindowLongPtrW(window_, GWLP_USERDATA, reinterpret_cast<LONG_PTR>(&task_));
  }
  SessionEnd(const SessionEnd&) = delete;
  SessionEnd& operator=(const SessionEnd&) = delete;
  ~SessionEnd() { DestroyWindow(window_); }

  // Runs the task, if the session is ending.
  void look() const {
    for (MSG message{}; PeekMessageW(&message, window_, 0, 0, PM_REMOVE) != 0;)
      DispatchMessageW(&message);
  }

 private:
  static LRESULT CALLBACK hear(HWND window, UINT message, WPARAM is_ending, LPARAM more) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how a window keeps a pointer.
    const auto* task = reinterpret_cast<Task*>(GetWindowLongPtrW(window, GWLP_USERDATA));
    if (message == WM_ENDSESSION && is_ending != 0 && task != nullptr) (*task)();
    return DefWindowProcW(window, message, is_ending, more);
  }

  Task task_;
  HWND window_ = nullptr;
};

}  // namespace

Path find_browser(const Setting* chosen) {
  if (chosen != nullptr) {
    const auto program = find_program(chosen->text());
    if (!program) chosen->fail("there is no such program");
    if (!kind_of_browser(*program)) chosen->fail("only Chromium and Firefox can be set up safely");
    return *program;
  }
  for (const char* place : kUsualPlaces) {
    for (const char* variable : {"ProgramFiles", "ProgramFiles(x86)", "LOCALAPPDATA"}) {
      Path program = Path(environment_variable(variable).value_or("")) / place;
      if (std::error_code unknown; program.is_absolute() && exists(program, unknown))
        return program.make_preferred();
    }
  }
  throw UsageError("found neither Firefox nor Chrome; install one, or name it with --browser");
}

struct Browser::Confinement {};

Browser::Browser(SystemLoop& loop, Path program, bool /*may_be_unconfined*/)
    : loop_(loop), program_(std::move(program)) {
  if (const auto policy = policy_over(program_)) {
    throw Error(fmt::format(
        "whoever manages this computer has set a policy for {} ({}), which could show them where "
        "you go; use a computer of your own",
        program_.filename().string(), *policy));
  }
  log::warning(
      "on Windows the browser is not confined: only its settings hold it in, and a flaw in it, or "
      "a file that you download and open, could show a site where you are");
}

Browser::~Browser() = default;

bool Browser::is_confined() const { return false; }

std::unique_ptr<Listener::Port> Browser::listen(const Listener::Accepted& accepted) const {
  return listen_for_owner(loop_, accepted);
}

void Browser::run(const Endpoint& proxy, const Pages& pages, bool shows_its_errors) const {
  for (const int number : {SIGTERM, SIGINT}) loop_.on_signal(number, [this] { loop_.stop(); });
  std::optional<Profile> profile(std::in_place);
  const Path settings = profile->folder() / "profile";
  // A browser's first process might otherwise start another and end, and the profile with it.
  std::vector<std::string> flags{"--incognito", "--do-not-de-elevate"};
  if (kind_of_browser(program_) == BrowserKind::kFirefox) flags = {"--wait-for-browser"};
  Program::Options options{.command = prepare_browser({program_, settings, settings, proxy,
                                                       pages.url, pages.notice, false, flags}),
                           .environment = whole_environment(),
                           .errors = shows_its_errors ? GetStdHandle(STD_ERROR_HANDLE) : nullptr};
  for (const char* name : {"TEMP=", "TMP="})
    options.environment.push_back(name + profile->folder().string());
  options.environment.emplace_back("MOZ_CRASHREPORTER_DISABLE=1");
  std::optional<Program> browser;
  try {
    browser.emplace(options);
  } catch (const Error& error) {
    throw Error(fmt::format("{} {}", program_.string(), error.what()));
  }
  PollPauses pauses;
  Timer next_look(loop_);
  const SessionEnd session_end([&] {
    browser.reset();
    profile.reset();
  });
  const Task look = [&] {
    session_end.look();
    !browser || browser->exit_status() ? loop_.stop() : next_look.start(pauses.next(), look);
  };
  next_look.start(pauses.next(), look);
  loop_.run();
  if (const DWORD status = browser ? browser->exit_status().value_or(0) : 0; status != 0)
    throw Error(fmt::format("{} ended with status {}", program_.string(), status));
}

void show_failure(const std::string& message) {
  MessageBoxW(nullptr, wide(message).c_str(), L"Lanternhouse", MB_ICONERROR);
}

struct DetachedCommand::Running : Program {
  using Program::Program;
};

DetachedCommand::DetachedCommand(std::vector<std::string> words) {
  words.insert(words.begin(), own_executable().string());
  running_ = std::make_unique<Running>(Program::Options{.command = std::move(words),
                                                        .environment = whole_environment(),
                                                        .errors = GetStdHandle(STD_ERROR_HANDLE),
                                                        .is_detached = true});
}

DetachedCommand::~DetachedCommand() = default;

std::optional<int> DetachedCommand::exit_status() const { return running_->exit_status(); }

}  // namespace lh
