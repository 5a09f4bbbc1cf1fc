#include "cli/commands.h"

int main(int argc, char** argv) {
  // In the order that --help lists them.
  const std::vector<lh::Command> commands{
      lh::serve_command(),
      lh::client_command(),
      lh::status_command(),
      lh::publish_command(),
      lh::fetch_command(),
      lh::check_command(),
  };
  return lh::run_command(commands, {argv + 1, argv + argc});
}
