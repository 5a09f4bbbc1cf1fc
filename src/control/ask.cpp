#include "control/ask.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/output.h"
#include "control/answer.h"
#include "system/descriptor_passing.h"
#include "system/descriptors.h"
#include "system/sockets.h"
#include "system/state_folder.h"

namespace lh {

Question::Question(SystemLoop& loop, Path state, const Json& request, Duration patience)
    : loop_(loop),
      state_(std::move(state)),
      request_(json_line(request) + "\n"),
      patience_(patience) {
  dial();
}

void Question::ask_again() {
  socket_.reset();
  received_.clear();
  enclosed_.clear();
  cut_ = Cut::kNone;
  deadline_.start(pauses_.next(), [this] { dial(); });
}

void Question::dial() {
  asked_at_ = loop_.now();
  unsent_ = request_;
  deadline_.start(patience_, [this] { fail("timeout", "the daemon in {} does not answer"); });
  socket_ = Socket::connect(loop_, control_socket(state_), [this](auto error) { begin(error); });
}

void Question::begin(std::error_code error) {
  if (!error) return write();
  if (error == std::errc::no_such_file_or_directory || error == std::errc::connection_refused) {
    return fail("not_running", "no daemon is running in {}");
  }
  fail("failed", "cannot ask the daemon in {}: " + error.message());
}

void Question::write() {
  const Transfer sent = socket_->write(bytes_of(unsent_));
  unsent_.erase(0, sent.size);
  // A daemon that refuses a request before its end has still answered.
  if (unsent_.empty() || sent.status == Transfer::kFailed) {
    return socket_->when_readable([this] { read(); });
  }
  socket_->when_writable([this] { write(); });
}

void Question::read() {
  ByteArray<16384> block{};
  const int channel = descriptor_of(*socket_);
  // A Unix socket is reset by a close that leaves bytes unread. A peek would use that error up.
  const bool is_reset = lh::was_cut(*socket_);
  // It is readable, and a read would drop the descriptor.
  if (received_.empty() && is_descriptor_next(channel)) {
    enclosed_.emplace_back(receive_descriptor(channel));
    return socket_->when_readable([this] { read(); });
  }
  Transfer got;
  while ((got = socket_->read(block)).status == Transfer::kDone) {
    received_ += text_of(ByteSpan(block).first(got.size));
  }
  if (received_.ends_with('\n')) {
    deadline_.stop();
    return on_answer(Json::parse(received_));
  }
  if (got.status == Transfer::kWouldBlock) return socket_->when_readable([this] { read(); });
  cut_ = is_reset || !unsent_.empty() ? Cut::kUnread : Cut::kUnanswered;
  fail("failed", "the daemon in {} stopped before it answered");
}

void Question::fail(std::string_view error, const std::string& format) {
  deadline_.stop();
  socket_.reset();
  on_answer(failure(error, fmt::format(fmt::runtime(format), state_.string())));
}

FileDescriptor Question::take_connection() {
  return copy_descriptor(descriptor_of(*std::exchange(socket_, nullptr)));
}

Json Question::await(SystemLoop& loop) {
  Json answer;
  on_answer = [&](Json given) {
    answer = std::move(given);
    loop.stop();
  };
  loop.run();
  return answer;
}

Json ask(const Path& state, const Json& request, Duration patience) {
  SystemLoop loop;
  std::optional<Question> asked;
  return ask(loop, asked, state, request, patience);
}

Json ask(SystemLoop& loop, std::optional<Question>& asked, const Path& state, const Json& request,
         Duration patience) {
  asked.emplace(loop, state, request, patience);
  for (const Time deadline = loop.now() + patience;; asked->ask_again()) {
    Json answer = asked->await(loop);
    const bool passing = answer.value("error", "") == kBeingReplaced || asked->was_unread();
    if (!passing || loop.now() >= deadline) return answer;
  }
}

Json ask_patiently(const Path& state, const Json& request) {
  constexpr Duration kProbeAfter = 30s;
  SystemLoop loop;
  std::optional<Question> asked;
  std::optional<Question> probe;
  Timer pause(loop);
  const Task probe_later = [&] {
    pause.start(kProbeAfter, [&] {
      probe.emplace(loop, state, Json{{"command", "status"}}, kProbeAfter);
      probe->on_answer = [&](const Json& answer) {
        answer.value("error", "") == "timeout" ? asked->on_answer(answer) : probe_later();
      };
    });
  };
  probe_later();
  return ask(loop, asked, state, request, 20 * kProbeAfter);
}

int print_answer(const Arguments& arguments, const Json& answer,
                 const std::function<std::string(const Json&)>& describe) {
  const bool json = arguments.flag("json");
  if (answer.contains("error")) {
    report_failure(answer, json);
    const Json& error = answer["error"];
    return error == "usage" || error == "bad_address" ? 2 : 1;
  }
  if (json) {
    print_line(json_line(answer));
    return 0;
  }
  try {
    print_line(describe ? describe(answer) : readable(answer));
  } catch (const Json::exception&) {
    throw Error("the daemon answers as another release does; --json shows what it said");
  }
  return 0;
}

}  // namespace lh
