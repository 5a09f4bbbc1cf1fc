#include "door/answer_finisher.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "base/polling.h"
#include "control/ask.h"
#include "system/descriptor_passing.h"

namespace lh {
namespace {

constexpr std::size_t kBlock = std::size_t{64} << 10;
constexpr Duration kPatience = 10s;
// Sockets show reading only in steps of up to 660 kB. This allows for 1 kB/s.
constexpr Duration kLongestStep = 11min;

}  // namespace

// The file comes over the channel, and then the socket.
struct AnswerFinisher::Answer {
  Answer(SystemLoop& loop, int from)
      : files{loop.files().take(), loop.files().take(), loop.files().take()},
        channel(loop, from),
        next_look(loop) {}

  std::array<OpenFiles::Lease, 3> files;
  Watch channel;
  FileDescriptor rest;
  std::size_t size = 0;
  std::size_t sent = 0;
  bool is_whole = false;
  // Its socket is full when it comes, so each write shows that the visitor has read.
  Time last_read = Time::min();
  std::unique_ptr<Socket> host;
  PollPauses pauses;
  Timer next_look;
};

AnswerFinisher::AnswerFinisher(SystemLoop& loop, ControlServer& control) : loop_(loop) {
  control.handle("finish-answer", {"cut"}, [this](const Json& request, const Reply& reply) {
    expect(!request.contains("cut"), reply);
  });
}

AnswerFinisher::~AnswerFinisher() = default;

void AnswerFinisher::expect(bool is_whole, const Reply& reply) {
  std::array<int, 2> ends{};
  // The client's own streams keep at least half of the files.
  if (loop_.files().left() < 3 * (answers_.size() + 2) ||
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0) {
    throw Error("the limit of open files is reached");
  }
  const auto answer = answers_.emplace(answers_.end(), loop_, ends[0]);
  answer->is_whole = is_whole;
  answer->channel.when(Watch::kReadable, [this, answer] { receive(answer); });
  reply.enclose(FileDescriptor(ends[1]).get());
  reply.send(Json::object());
}

void AnswerFinisher::receive(Place answer) {
  FileDescriptor given(receive_descriptor(answer->channel.descriptor()));
  if (!given) {
    answers_.erase(answer);
    return;
  }
  if (!answer->rest) {
    answer->size = std::max<off_t>(lseek(given.get(), 0, SEEK_END), 0);
    answer->rest = std::move(given);
    return answer->channel.when(Watch::kReadable, [this, answer] { receive(answer); });
  }
  answer->host = loop_.adopt(given.release());
  answer->host->reset_on_close(true);
  answer->host->when_writable([this, answer] { send(answer); });
  make_room();
}

// Of those who have stopped, the oldest has had the longest time to show otherwise.
void AnswerFinisher::make_room() {
  const auto claim = [stopped = loop_.now() - kLongestStep](const Answer& answer) {
    return answer.size == 0 ? Time::max() : std::max(answer.last_read, stopped);
  };
  std::size_t held = 0;
  for (const Answer& each : answers_) held += each.size;
  while (held > kMostBytes) {
    log::warning("a visitor of a server that has ended is dropped, to make room for another");
    const auto weakest = std::ranges::min_element(answers_, {}, claim);
    held -= weakest->size;
    answers_.erase(weakest);
  }
}

// Nothing is read from the socket, since the host would take that for the server's reading.
void AnswerFinisher::send(Place answer) {
  if (answer->sent == answer->size) {
    if (answer->is_whole) answer->host->shut_down_writing();
    return close_once_delivered(answer);
  }
  ByteArray<kBlock> block{};
  const ssize_t got =
      pread(answer->rest.get(), block.data(), block.size(), static_cast<off_t>(answer->sent));
  const Transfer put =
      got > 0 ? answer->host->write(ByteSpan(block).first(got)) : Transfer{Transfer::kFailed};
  if (put.status == Transfer::kFailed) {
    answers_.erase(answer);
    return;
  }
  answer->sent += put.size;
  if (put.size > 0) answer->last_read = loop_.now();
  answer->host->when_writable([this, answer] { send(answer); });
}

void AnswerFinisher::close_once_delivered(Place answer) {
  const Delivery delivery = answer->host->delivery();
  if (delivery == Delivery::kPending) {
    return answer->next_look.start(answer->pauses.next(),
                                   [this, answer] { close_once_delivered(answer); });
  }
  answer->host->reset_on_close(!answer->is_whole || delivery != Delivery::kDone);
  answers_.erase(answer);
}

bool leave_to_client(const Path& state, int socket, const Pump::Rest& rest) {
  const FileDescriptor file(memfd_create("answer", MFD_CLOEXEC));
  if (write(file.get(), rest.bytes.data(), rest.bytes.size()) != std::ssize(rest.bytes))
    return false;
  SystemLoop loop;
  Json request{{"command", "finish-answer"}};
  if (!rest.is_whole) request["cut"] = true;
  Question question(loop, state, request, kPatience);
  if (question.await(loop).contains("error")) return false;
  const std::vector<FileDescriptor> channel = question.take_enclosed();
  if (channel.size() != 1 || !channel[0]) return false;
  send_descriptor(channel[0].get(), file.get());
  send_descriptor(channel[0].get(), socket);
  return true;
}

}  // namespace lh
