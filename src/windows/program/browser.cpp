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

// A policy outranks every setting of ours. Those whose names begin so can send the browser round
// its proxy, give it another profile, or report what it does.
constexpr std::array kOverridingPolicies{"proxy",       "extension",   "cloud",
                                         "userdatadir", "preferences", "dnsoverhttps",
                                         "webrtc",      "auth",        "contentanalysis"};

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

std::optional<std::string> policy_over(const Path& program) {
  std::vector<std::wstring> vendors{L"Google\\Chrome", L"Chromium"};
  if (kind_of_browser(program) == BrowserKind::kFirefox) {
    vendors = {L"Mozilla\\Firefox"};
    const Path file = program.parent_path() / "distribution" / "policies.json";
    if (std::error_code unknown; exists(file, unknown)) return file.string();
  }
  for (const std::wstring& vendor : vendors) {
    for (HKEY root : {HKEY_LOCAL_MACHINE, HKEY_CURRENT_USER}) {
      for (const std::string& name : names_in(root, L"Software\\Policies\\" + vendor)) {
        const auto begins = [&](const char* start) { return lower_case(name).starts_with(start); };
        if (std::ranges::any_of(kOverridingPolicies, begins)) return name;
      }
    }
  }
  return std::nullopt;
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
        remove_all(other, ignored);
    }
  }
  Profile(const Profile&) = delete;
  Profile& operator=(const Profile&) = delete;
  ~Profile() {
    lock_.reset();
    std::error_code error;
    remove_all(folder_, error);
    if (error)
      log::warning("the browser's profile is left in {}; delete it", narrow(folder_.native()));
  }

  const Path& folder() const { return folder_; }

 private:
  static constexpr std::string_view kPrefix = "lanternhouse-browser-";

  const Path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("{}{:016x}", kPrefix, Random()());
  std::optional<FolderLock> lock_{std::in_place, folder_, 0s};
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
  const Profile profile;
  const Path settings = profile.folder() / "profile";
  // A browser's first process might otherwise start another and end, and the profile with it.
  std::vector<std::string> flags{"--incognito", "--do-not-de-elevate"};
  if (kind_of_browser(program_) == BrowserKind::kFirefox) flags = {"--wait-for-browser"};
  Program::Options options{.command = prepare_browser({program_, settings, settings, proxy,
                                                       pages.url, pages.first, false, flags}),
                           .environment = whole_environment(),
                           .errors = shows_its_errors ? GetStdHandle(STD_ERROR_HANDLE) : nullptr};
  for (const char* name : {"TEMP=", "TMP="})
    options.environment.push_back(name + profile.folder().string());
  options.environment.emplace_back("MOZ_CRASHREPORTER_DISABLE=1");
  std::optional<Program> browser;
  try {
    browser.emplace(options);
  } catch (const Error& error) {
    throw Error(fmt::format("{} {}", program_.string(), error.what()));
  }
  PollPauses pauses;
  Timer next_look(loop_);
  const Task look = [&] {
    browser->exit_status() ? loop_.stop() : next_look.start(pauses.next(), look);
  };
  next_look.start(pauses.next(), look);
  loop_.run();
  if (const DWORD status = browser->exit_status().value_or(0); status != 0)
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
