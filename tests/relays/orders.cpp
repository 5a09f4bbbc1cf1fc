#include "orders.h"

#include <unistd.h>

#include <fstream>

#include "base/files.h"

namespace lh::rogue {
namespace {

Path file(const char* name) {
  const char* folder = secure_getenv("LH_ROGUE");
  return Path(folder != nullptr ? folder : "/nonexistent") / name;
}

}  // namespace

Json order(const char* name) {
  std::ifstream in(file(name));
  return in ? Json::parse(in) : Json();
}

bool claim(const char* name) { return unlink(file(name).c_str()) == 0; }

void record(Json event) {
  event["pid"] = getpid();
  // One write for each line, so that the lines of different processes do not mix.
  std::ofstream(file("record"), std::ios::app) << event.dump() + "\n";
}

}  // namespace lh::rogue
