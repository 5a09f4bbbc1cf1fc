#include "cli/control.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/answer.h"

namespace lh {
namespace {

constexpr std::size_t kLongestRequest = std::size_t{64} << 10;
constexpr std::size_t kMostConnections = 1024;
constexpr int kDeepestRequest = 16;

// Nesting is limited because copying or printing a value recurses.
Json parse_request(std::string_view line) {
  Json request = Json::parse(line, [](int depth, Json::parse_event_t, Json&) {
    if (depth > kDeepestRequest) throw UsageError("the request is nested too deeply");
    return true;
  });
  if (!request.contains("command")) throw UsageError(R"(a request is {"command": NAME, ...})");
  return request;
}

}  // namespace

class ControlConnection : public std::enable_shared_from_this<ControlConnection> {
 public:
  ControlConnection(ControlServer& server, std::unique_ptr<Socket> socket)
      : server_(server), socket_(std::move(socket)), next_(server.loop_) {
    socket_->when_broken([this] { end(); });
    resume();
  }

  void answer(const Json& value) {
    ++answered_;
    output_ = json_line(value) + "\n";
    resume();
  }

  // Answers before it has read a request, and then hangs up.
  void refuse(std::string_view error, std::string_view message) {
    last_ = true;
    input_.clear();
    answer(failure(error, message));
  }

 private:
  friend class Reply;

  void resume() {
    next_.start({}, [this] { step(); });
  }

  void step() {
    work_.clear();
    if (!output_.empty()) return write();
    if (const std::size_t newline = input_.find('\n'); newline != std::string::npos) {
      const std::string line = input_.substr(0, newline);
      input_.erase(0, newline + 1);
      return server_.dispatch(line, Reply(weak_from_this(), answered_));
    }
    if (last_) return end();
    if (input_.size() > kLongestRequest) return refuse("usage", "the request is over 64 KiB");
    read();
  }

  void write() {
    const Transfer sent = socket_->write(bytes_of(output_));
    if (sent.status == Transfer::kWouldBlock) return socket_->when_writable([this] { step(); });
    if (sent.status != Transfer::kDone) return end();
    output_.erase(0, sent.size);
    resume();
  }

  void read() {
    ByteArray<4096> block{};
    const Transfer got = socket_->read(block);
    if (got.status == Transfer::kWouldBlock) return socket_->when_readable([this] { step(); });
    if (got.status == Transfer::kDone) {
      input_ += text_of(ByteSpan(block).first(got.size));
    } else {
      last_ = true;
      if (!input_.empty()) input_ += '\n';
    }
    resume();
  }

  void end() {
    const std::vector<Task> tasks = std::move(hangup_tasks_);
    server_.connections_.extract(this);
    for (const Task& task : tasks) task();
  }

  ControlServer& server_;
  std::unique_ptr<Socket> socket_;
  Timer next_;
  std::string input_;
  std::string output_;
  std::uint64_t answered_ = 0;
  // Nothing more will be read.
  bool last_ = false;
  std::vector<std::shared_ptr<void>> work_;
  std::vector<Task> hangup_tasks_;
};

std::shared_ptr<ControlConnection> Reply::waiting() const {
  auto connection = connection_.lock();
  return connection && connection->answered_ == request_ ? connection : nullptr;
}

void Reply::send(const Json& answer) const {
  if (const auto connection = waiting()) connection->answer(answer);
}

void Reply::fail(std::string_view error, std::string_view message) const {
  send(failure(error, message));
}

void Reply::attempt(const Task& work) const {
  try {
    work();
  } catch (const Json::exception& error) {
    fail("usage", error.what());
  } catch (const UsageError& error) {
    fail("usage", error.what());
  } catch (const std::runtime_error& error) {
    fail("failed", error.what());
  }
}

void Reply::hold(std::shared_ptr<void> work) const {
  if (const auto connection = waiting()) connection->work_.push_back(std::move(work));
}

void Reply::on_hangup(Task task) const {
  if (const auto connection = connection_.lock()) {
    connection->hangup_tasks_.push_back(std::move(task));
  } else {
    task();
  }
}

ControlServer::ControlServer(Loop& loop, const Path& socket) : loop_(loop) {
  listener_.emplace(loop, socket, [this](auto accepted) { accept(std::move(accepted)); });
}

void ControlServer::handle(const std::string& command, Handler handler) {
  handlers_[command] = std::move(handler);
}

void ControlServer::close() {
  listener_.reset();
  connections_.clear();
  handlers_.clear();
}

void ControlServer::accept(std::unique_ptr<Socket> socket) {
  const auto connection = std::make_shared<ControlConnection>(*this, std::move(socket));
  if (connections_.size() >= kMostConnections) {
    connection->refuse("busy", "the daemon has too many control connections");
  }
  connections_[connection.get()] = connection;
}

void ControlServer::dispatch(std::string_view line, const Reply& reply) const {
  reply.attempt([&] {
    const Json request = parse_request(line);
    const auto command = request.at("command").get<std::string>();
    const auto handler = handlers_.find(command);
    if (handler == handlers_.end()) {
      return reply.fail("unknown_command",
                        fmt::format("the daemon in that state folder does not take '{}'", command));
    }
    handler->second(request, reply);
  });
}

}  // namespace lh
