// Thousands of real clients or services in one process, for test networks. See rig/README.md.
#include "plan.h"

int main(int argc, char** argv) {
  using namespace lh::crowd;
  return lh::run_command(
      {visit_command(), host_command(), site_command(), found_command(), address_command()},
      {argv + 1, argv + argc});
}
