#pragma once

#include "config/setting.h"
#include "system/system_loop.h"

// What `browse` needs of a system. Windows' side is in src/windows.
namespace lh {

// The Chromium or Firefox that `chosen` names, or else the first that is found. Throws UsageError.
Path find_browser(const Setting* chosen);

// A throwaway browser. On Linux it is confined to a namespace. On Windows, and where the user
// allows it, only its settings hold it in, and a warning says so.
class Browser {
 public:
  struct Pages {
    // The site that it trusts as it would HTTPS.
    std::string url;
    // A whole page to show in its place, if any.
    std::string notice;
  };

  // The process must have one thread. Throws Error.
  Browser(SystemLoop& loop, Path program, bool may_be_unconfined);
  Browser(const Browser&) = delete;
  Browser& operator=(const Browser&) = delete;
  ~Browser();

  bool is_confined() const;
  // On a free port that the browser can reach, and no other user. Throws Error.
  std::unique_ptr<Listener::Port> listen(const Listener::Accepted& accepted) const;
  // Runs the loop until the browser is closed, or this process is told to end, and then erases its
  // profile. All that it sends goes to `proxy`. Throws Error if it fails.
  void run(const Endpoint& proxy, const Pages& pages, bool shows_its_errors) const;

 private:
  struct Confinement;
  SystemLoop& loop_;
  const Path program_;
  std::unique_ptr<Confinement> confinement_;
};

// In a window, for a user who has no terminal.
void show_failure(const std::string& message);

// This program, run again with no input or output. It ends only by itself.
class DetachedCommand {
 public:
  // Throws Error.
  explicit DetachedCommand(std::vector<std::string> words);
  DetachedCommand(const DetachedCommand&) = delete;
  DetachedCommand& operator=(const DetachedCommand&) = delete;
  ~DetachedCommand();

  // Nothing while it runs.
  std::optional<int> exit_status() const;

 private:
  struct Running;
  std::unique_ptr<Running> running_;
};

}  // namespace lh
