// "Start Lanternhouse.exe", which has no console: it opens the start page.
#include "base/error.h"
#include "system/this_process.h"
#include "windows/program.h"

namespace {

void start() {
  const lh::Path program = lh::own_executable().parent_path() / "lanternhouse.exe";
  // Windows runs a program that is opened inside a .zip without the files beside it.
  if (!exists(program))
    throw lh::Error(
        "is missing. Right-click the .zip, choose Extract All, and start it from there");
  const lh::Program browse(
      {.command = std::vector<std::string>{program.string(), "browse", "--dialogs"},
       .environment = lh::whole_environment(),
       .is_detached = true});
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): only for lack of memory.
int main() try {
  start();
  return 0;
} catch (const std::runtime_error& error) {
  const std::string message = std::string("lanternhouse.exe ") + error.what() + ".";
  MessageBoxW(nullptr, lh::wide(message).c_str(), L"Lanternhouse", MB_ICONERROR);
  return 1;
}
