#pragma once

#include <cstring>
#include <limits>

#include "base/random.h"
#include "base/scheduler.h"
#include "session/pipe.h"

namespace lh::sim {

inline constexpr std::size_t kEndless = std::numeric_limits<std::size_t>::max() / 2;

// An application behind a TCP socket, and the checker of all that it is given.
class App {
 public:
  // What it sends is cut from `noise`, starting at `salt`.
  App(Scheduler& scheduler, ByteSpan noise, std::size_t salt, std::vector<std::string>& faults)
      : scheduler_(scheduler), noise_(noise), salt_(salt), faults_(faults) {}

  App* peer = nullptr;
  std::size_t written = 0;
  // How much of that the session has read.
  std::size_t taken = 0;
  std::size_t received = 0;
  int connections = 0;
  bool saw_end = false;
  bool saw_reset = false;
  bool finished = false;
  bool wants_receipt = false;
  Confirmed confirmed;
  // It is on another machine than its session.
  bool remote = false;
  // Its crash drops what the session has not read, as the library's reset does.
  bool is_spent = false;
  // What its kernel has acknowledged. No event tells of a change.
  Delivery delivery = Delivery::kDone;
  // It has been given more than it has read.
  std::function<bool()> lags = [] { return false; };
  std::function<Unread()> unread = [] { return Unread(); };

  void write(std::size_t size) {
    if (closed_ || crashed_) return;
    written += size;
    notify(readable_);
  }
  // Writes that much, which is read before there is a stream.
  Bytes hand_over(std::size_t size) {
    written += size;
    Bytes bytes(size);
    for (MutableBytes rest = bytes; !rest.empty();) rest = rest.subspan(give(rest).size);
    return bytes;
  }
  void ask() {
    asked_ = written;
    notify(readable_);
  }
  void close_writing() {
    closed_ |= !crashed_;
    notify(readable_);
  }
  // It will read this much more, and then stall.
  void read_only(std::size_t size) {
    appetite_ = size;
    notify(writable_);
  }
  void crash() {
    crashed_ = error_pending_ = true;
    notify(reset_), notify(readable_), notify(writable_);
  }
  bool crashed() const { return crashed_; }

  std::unique_ptr<Pipe> connect() {
    if (++connections > 1) faults_.emplace_back("one connect reached two backends");
    return std::make_unique<End>(*this);
  }

 private:
  struct End final : Pipe {
    explicit End(App& app) : app(app) {}
    ~End() override {
      app.saw_reset = !app.finished;
      app.readable_ = app.writable_ = app.reset_ = nullptr;
    }
    Transfer read(MutableBytes into) override { return app.give(into); }
    Transfer write(ByteSpan bytes) override { return app.take(bytes); }
    void when_readable(Task task) override { app.readable_ = std::move(task); }
    void when_writable(Task task) override { app.writable_ = std::move(task); }
    void when_reset(Task task) override { app.reset_ = std::move(task); }
    void shut_down_writing() override { app.take_end(); }
    Delivery delivery() const override { return app.delivery; }
    bool wants_receipt() const override { return app.wants_receipt; }
    std::uint64_t question() const override { return app.asked_; }
    void take_receipt(const Confirmed& confirmed) override { app.take_receipt(confirmed); }
    ReadState reading() override {
      if (app.lags()) return ReadState::kPending;
      return app.remote ? ReadState::kUnseen : ReadState::kRead;
    }
    bool is_spent() const override { return app.is_spent; }
    Unread left_unread() override { return app.unread(); }
    void finish() override {
      app.take_end();
      if (!app.closed_ || app.taken != app.written) app.faults_.emplace_back("finished early");
      app.finished = true;
    }
    App& app;
  };

  ByteSpan content(std::size_t offset, std::size_t most) const {
    const ByteSpan rest = noise_.subspan((salt_ + offset) % noise_.size());
    return rest.first(std::min(most, rest.size()));
  }

  // As on Linux, a reset is reported once, to a read or a write. Later reads see a plain end.
  Transfer give(MutableBytes into) {
    const ByteSpan bytes = content(taken, std::min(into.size(), written - taken));
    if (!bytes.empty()) {
      std::memcpy(into.data(), bytes.data(), bytes.size());
      taken += bytes.size();
      return {Transfer::kDone, bytes.size()};
    }
    if (!closed_ && std::exchange(error_pending_, false)) return {Transfer::kFailed};
    return {closed_ || crashed_ ? Transfer::kEnded : Transfer::kWouldBlock};
  }

  Transfer take(ByteSpan bytes) {
    if (crashed_) return error_pending_ = false, Transfer{Transfer::kFailed};
    const ByteSpan expected = peer->content(received, std::min(bytes.size(), appetite_));
    if (expected.empty()) return {Transfer::kWouldBlock};
    if (saw_end || received + expected.size() > peer->written ||
        std::memcmp(bytes.data(), expected.data(), expected.size()) != 0) {
      faults_.emplace_back("wrong bytes");
    }
    received += expected.size();
    appetite_ -= expected.size();
    return {Transfer::kDone, expected.size()};
  }

  void take_receipt(const Confirmed& news) {
    if (news.read > peer->received + (peer->saw_end ? 1 : 0)) faults_.emplace_back("false receipt");
    confirmed = news;
  }

  void take_end() {
    if (!peer->closed_ || received != peer->written) faults_.emplace_back("a clean end too early");
    saw_end = true;
  }

  void notify(Task& waiting) {
    scheduler_.defer([&waiting] {
      if (const Task task = std::exchange(waiting, nullptr)) task();
    });
  }

  Scheduler& scheduler_;
  ByteSpan noise_;
  std::size_t salt_;
  std::vector<std::string>& faults_;
  std::size_t appetite_ = kEndless;
  std::size_t asked_ = 0;
  bool closed_ = false;
  bool crashed_ = false;
  bool error_pending_ = false;
  Task readable_;
  Task writable_;
  Task reset_;
};

}  // namespace lh::sim
