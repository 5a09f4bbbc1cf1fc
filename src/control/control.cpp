#include "control/control.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/answer.h"
#include "system/descriptor_passing.h"
#include "system/sockets.h"

namespace lh {
namespace {

constexpr std::size_t kLongestRequest = std::size_t{64} << 10;
// Or one for every two files, if that is more. A door takes two, so some are always left for
// asking.
constexpr std::size_t kMostConnections = 1024;
constexpr std::size_t kMostWaiting = 64;
// Of events that a connection has not read. It is then closed, so that it cannot miss one unawares.
constexpr std::size_t kMostUnread = std::size_t{1} << 20;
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

void allow_fields(const Json& request, const std::vector<std::string>& fields) {
  for (const auto& field : request.items()) {
    if (field.key() == "command" || std::ranges::count(fields, field.key()) > 0) continue;
    throw UsageError(fields.empty()
                         ? fmt::format("{}: unknown key; this request takes none", field.key())
                         : fmt::format("{}: unknown key; the keys here are {}", field.key(),
                                       fmt::join(fields, ", ")));
  }
}

}  // namespace

class ControlConnection : public std::enable_shared_from_this<ControlConnection> {
 public:
  ControlConnection(ControlServer& server, std::unique_ptr<Socket> socket)
      : server_(server), socket_(std::move(socket)), next_(server.loop_) {
    if (!server.hears_out_) socket_->when_broken([this] { end(); });
    resume();
  }

  void answer(std::uint64_t number, Json value) {
    auto request = waiting_.extract(number);
    if (!request.mapped().id.is_null()) value["id"] = request.mapped().id;
    // The work may be what is calling.
    done_.push_back(std::move(request.mapped()));
    say(value);
  }

  // Answers before it has read a request, and then hangs up.
  void refuse(std::string_view error, std::string_view message) {
    last_ = true;
    input_.clear();
    say(failure(error, message));
  }

  void end_waiting(const ControlServer::CommandTest& ends, const Json& value) {
    for (auto next = waiting_.begin(); next != waiting_.end();) {
      const auto& [number, request] = *next++;
      if (ends(request.command)) answer(number, value);
    }
  }

  bool awaits(std::uint64_t number) const { return waiting_.contains(number); }
  bool has_caught_up(std::uint64_t since) const { return stepped_ <= since || drained_ > since; }
  bool listens() const { return listens_; }
  void announce(const Json& event) {
    if (!listens_) return;
    // Its reader has had no chance at what has come since the last step, however much that is.
    if (output_.size() < kMostUnread + largest_batch_) {
      const std::size_t before = output_.size();
      say(event);
      batch_ += output_.size() - before;
      largest_batch_ = std::max(largest_batch_, batch_);
      return;
    }
    listens_ = false;
    refuse("usage", "too many events were left unread");
  }

 private:
  friend class Reply;
  struct Request {
    Json id;
    std::string command;
    std::vector<std::shared_ptr<void>> work;
  };

  void say(const Json& value) {
    output_ += json_line(value) + "\n";
    resume();
  }

  void resume() {
    next_.start({}, [this] { step(); });
  }

  void step() {
    stepped_ = ++server_.steps_;
    done_.clear();
    batch_ = 0;
    if (output_.empty()) largest_batch_ = 0;
    if (!output_.empty() && !write()) return;
    const bool in_order = !waiting_.empty() && waiting_.rbegin()->second.id.is_null();
    if (in_order || waiting_.size() >= kMostWaiting) return;
    if (const std::size_t newline = input_.find('\n'); newline != std::string::npos) {
      const std::string line = input_.substr(0, newline);
      input_.erase(0, newline + 1);
      resume();
      return take(line);
    }
    if (last_) return waiting_.empty() ? end() : void();
    if (input_.size() > kLongestRequest) return refuse("usage", "the request is over 64 KiB");
    read();
  }

  void take(std::string_view line) {
    const std::uint64_t number = ++taken_;
    Request& waiting = waiting_[number];
    const Reply reply(weak_from_this(), number);
    reply.attempt([&] {
      Json request = parse_request(line);
      if (request.contains("id")) waiting.id = request["id"];
      request.erase("id");
      waiting.command = request["command"].get<std::string>();
      if (waiting.command != "events") return server_.dispatch(request, reply);
      allow_fields(request, {});
      listens_ = true;
      reply.send({{"events", true}});
      server_.on_listener();
    });
  }

  // Whether this step goes on to the input. If not, the connection may have been destroyed.
  bool write() {
    const Transfer sent = socket_->write(bytes_of(output_));
    if (sent.status == Transfer::kWouldBlock) {
      socket_->when_writable([this] { step(); });
      return server_.hears_out_;
    }
    if (sent.status != Transfer::kDone && !server_.hears_out_) {
      end();
      return false;
    }
    output_.erase(0, sent.status == Transfer::kDone ? sent.size : output_.size());
    resume();
    return false;
  }

  void read() {
    ByteArray<4096> block{};
    const Transfer got = socket_->read(block);
    if (got.status == Transfer::kWouldBlock) {
      drained_ = stepped_;
      return socket_->when_readable([this] { step(); });
    }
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
  // Bytes of events: since the last step, and the most between two steps since all was written.
  std::size_t batch_ = 0;
  std::size_t largest_batch_ = 0;
  // ControlServer::steps at its last step, and at the last that found nothing to read.
  std::uint64_t stepped_ = ++server_.steps_;
  std::uint64_t drained_ = 0;
  std::uint64_t taken_ = 0;
  std::map<std::uint64_t, Request> waiting_;
  std::vector<Request> done_;
  bool listens_ = false;
  // Nothing more will be read.
  bool last_ = false;
  std::vector<Task> hangup_tasks_;
};

struct Reply::Debt {
  Debt(std::weak_ptr<ControlConnection> connection, std::uint64_t number)
      : asker(std::move(connection)), request(number) {}
  Debt(const Debt&) = delete;
  Debt& operator=(const Debt&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): only for lack of memory.
  ~Debt() { pay(otherwise); }

  std::shared_ptr<ControlConnection> waiting() const {
    auto connection = asker.lock();
    return connection && connection->awaits(request) ? connection : nullptr;
  }
  void pay(const Json& answer) const {
    if (const auto connection = waiting()) connection->answer(request, answer);
  }

  std::weak_ptr<ControlConnection> asker;
  std::uint64_t request;
  Json otherwise = failure("failed", "what the request was waiting for has been removed");
};

Reply::Reply(std::weak_ptr<ControlConnection> connection, std::uint64_t request)
    : debt_(std::make_shared<Debt>(std::move(connection), request)) {}

void Reply::send(const Json& answer) const { debt_->pay(answer); }

void Reply::otherwise(const Json& answer) const { debt_->otherwise = answer; }

void Reply::fail(std::string_view error, std::string_view message) const {
  send(failure(error, message));
}

void Reply::enclose(int descriptor) const {
  if (const auto connection = debt_->waiting()) {
    send_descriptor(descriptor_of(*connection->socket_), descriptor);
  }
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
  if (const auto connection = debt_->waiting()) {
    connection->waiting_[debt_->request].work.push_back(std::move(work));
  }
}

void Reply::on_hangup(Task task) const {
  if (const auto connection = debt_->asker.lock()) {
    connection->hangup_tasks_.push_back(std::move(task));
  } else {
    task();
  }
}

ControlServer::ControlServer(SystemLoop& loop) : loop_(loop) {}

ControlServer::ControlServer(SystemLoop& loop, const Path& socket) : loop_(loop) { listen(socket); }

ControlServer::~ControlServer() = default;

void ControlServer::listen(const Path& socket) {
  // Its folder is locked, so whatever is there is left over, perhaps from a backup or another user.
  std::error_code ignored;
  std::filesystem::remove(socket, ignored);
  listener_ = loop_.listen(socket, std::bind_front(&ControlServer::accept, this));
}

void ControlServer::take_over(const Path& socket) {
  listener_ = take_over_path(loop_, socket, std::bind_front(&ControlServer::accept, this));
}

void ControlServer::allow_only(std::vector<std::string> commands, const Json& refusal) {
  allowed_ = std::move(commands);
  refusal_ = std::make_unique<Json>(refusal);
}

void ControlServer::allow_all() { refusal_.reset(); }

void ControlServer::end_disallowed(const Json& answer) {
  end_waiting([this](const std::string& command) { return !allows(command); }, answer);
}

void ControlServer::end_waiting(const CommandTest& ends, const Json& answer) {
  for (const auto& [key, connection] : connections_) connection->end_waiting(ends, answer);
}

bool ControlServer::allows(const std::string& command) const {
  return !refusal_ || std::ranges::count(allowed_, command) > 0;
}

void ControlServer::handle(const std::string& command, std::vector<std::string> fields,
                           Handler handler) {
  handlers_[command] = {std::move(fields), std::move(handler)};
}

void ControlServer::close_all_but(const Reply& kept) {
  listener_.reset();
  const auto spared = kept.debt_->asker.lock();
  std::erase_if(connections_, [&](const auto& it) { return it.second != spared; });
}

void ControlServer::close() {
  listener_.reset();
  connections_.clear();
  handlers_.clear();
}

void ControlServer::accept(std::unique_ptr<Socket> socket) {
  const auto connection = std::make_shared<ControlConnection>(*this, std::move(socket));
  if (connections_.size() >= std::max(kMostConnections, loop_.open_file_limit() / 2)) {
    connection->refuse("failed", "the daemon has too many control connections");
  }
  connections_[connection.get()] = connection;
}

void ControlServer::announce(const Json& event) {
  for (const auto& [key, connection] : connections_) connection->announce(event);
}

bool ControlServer::has_caught_up(std::uint64_t since) const {
  return std::ranges::all_of(connections_,
                             [since](const auto& it) { return it.second->has_caught_up(since); });
}

bool ControlServer::has_listeners() const {
  return std::ranges::any_of(connections_, [](const auto& it) { return it.second->listens(); });
}

void ControlServer::dispatch(const Json& request, const Reply& reply) const {
  const auto command = request.at("command").get<std::string>();
  const auto handler = handlers_.find(command);
  if (handler == handlers_.end()) {
    return reply.fail("unknown_command",
                      fmt::format("the daemon in that state folder does not take '{}'", command));
  }
  allow_fields(request, handler->second.fields);
  if (!allows(command)) return reply.send(*refusal_);
  handler->second.handler(request, reply);
}

}  // namespace lh
