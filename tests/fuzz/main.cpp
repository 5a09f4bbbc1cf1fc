// fuzz --target=NAME [--seeds=FOLDER] [libFuzzer's arguments]. See scripts/fuzz.
#include <fmt/core.h>
#include <sys/socket.h>

#include <fstream>

#include "base/log.h"
#include "fuzz.h"
#include "system/system_loop.h"

namespace lh::fuzz {
namespace {

std::vector<Part>& chosen() {
  static std::vector<Part> parts;
  return parts;
}

void write_seeds(const Path& folder) {
  for (std::size_t part = 0; part < chosen().size(); ++part) {
    int number = 0;
    for (const Script& seed : chosen()[part].seeds()) {
      std::ofstream(folder / fmt::format("seed-{}-{}", part, number++))
          << static_cast<char>(part) << text_of(seed.written);
    }
  }
}

void start(std::span<char*> arguments) {
  const std::map<std::string, std::vector<Part> (*)()> targets{
      {"parsers", parser_parts}, {"proxies", proxy_parts},       {"session", session_parts},
      {"roster", roster_parts},  {"directory", directory_parts}, {"relay", relay_parts}};
  log::set_level(log::Level::kError);
  for (const std::string argument : arguments) {
    const std::string value = argument.substr(argument.find('=') + 1);
    if (argument.starts_with("--target=")) chosen() = targets.at(value)();
    if (argument.starts_with("--seeds=")) write_seeds(value);
  }
  require(!chosen().empty(), "--target=NAME is given");
}

}  // namespace

void require(bool holds, const char* what) {
  if (holds) return;
  fmt::print(stderr, "it is false that {}\n", what);
  std::abort();
}

const TempFolder& scratch() {
  static const TempFolder folder;
  return folder;
}

void settle(SystemLoop& loop) { loop.run_ready(); }

std::array<int, 2> socket_pair() {
  std::array<int, 2> ends{};
  require(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0, "sockets open");
  return ends;
}

}  // namespace lh::fuzz

// NOLINTBEGIN(readability-identifier-naming,readability-non-const-parameter)
extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  lh::fuzz::start({*arguments, static_cast<std::size_t>(*count)});
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  lh::fuzz::Input input({data, size});
  const auto& parts = lh::fuzz::chosen();
  const std::size_t part = input.byte() % parts.size();
  parts[part].run(input);
  return 0;
}
// NOLINTEND(readability-identifier-naming,readability-non-const-parameter)
