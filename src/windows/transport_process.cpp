#include "access/transport_process.h"

#include "base/error.h"
#include "system/wait_until.h"
#include "windows/program.h"

namespace lh {
namespace {

constexpr DWORD kMostRead = 16 << 10;

// The end to read, and the end to write.
std::pair<Handle, Handle> make_pipe() {
  HANDLE from = nullptr;
  HANDLE to = nullptr;
  if (CreatePipe(&from, &to, nullptr, 4 * kMostRead) == 0)
    throw Error("cannot be run: " + last_error().message());
  return {Handle(from), Handle(to)};
}

// Nothing once it has ended.
std::optional<DWORD> waiting_in(const Handle& pipe) {
  DWORD size = 0;
  const bool is_open = PeekNamedPipe(pipe.get(), nullptr, 0, nullptr, &size, nullptr) != 0;
  return is_open ? std::optional(size) : std::nullopt;
}

}  // namespace

struct TransportProcess::State {
  Handle input;
  Handle output;
  std::optional<Program> program;
  Duration stopping_for{};
};

TransportProcess::TransportProcess(std::vector<std::string> command,
                                   std::vector<std::string> environment)
    : state_(std::make_unique<State>()) {
  const auto file = find_program(command.front());
  if (!file) throw Error("cannot be run: it is neither beside lanternhouse.exe nor in PATH");
  command.front() = file->string();
  auto [its_input, input] = make_pipe();
  auto [output, its_output] = make_pipe();
  state_->input = std::move(input);
  state_->output = std::move(output);
  state_->program.emplace(Program::Options{std::move(command), std::move(environment),
                                           its_input.get(), its_output.get()});
}

TransportProcess::~TransportProcess() = default;

// Nothing can wait for such a pipe without reading it.
void TransportProcess::await_output(Duration longest) const {
  wait_until(longest, [this] { return waiting_in(state_->output) != 0 || has_ended(); });
}

std::string TransportProcess::read() const {
  const bool had_ended = has_ended();
  const auto waiting = waiting_in(state_->output);
  if (!waiting || (waiting == 0 && had_ended)) throw Error("has ended");
  std::string text(std::min(*waiting, kMostRead), '\0');
  DWORD size = 0;
  if (!text.empty()) ReadFile(state_->output.get(), text.data(), text.size(), &size, nullptr);
  text.resize(size);
  return text;
}

bool TransportProcess::has_ended() const { return state_->program->exit_status().has_value(); }

bool TransportProcess::has_ended_well() const { return state_->program->exit_status() == 0; }

bool TransportProcess::wind_down(Duration pause) {
  state_->input.reset();
  if (has_ended() || state_->stopping_for >= kKillAfter) return true;
  state_->stopping_for += pause;
  return false;
}

}  // namespace lh
