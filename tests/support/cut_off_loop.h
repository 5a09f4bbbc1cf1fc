#pragma once

#include <set>

#include "runtime/loop.h"
#include "support/manual_scheduler.h"

namespace lh {

// A machine whose packets all vanish. It opens no socket.
class CutOffLoop : public ManualTime<Loop> {
 public:
  std::unique_ptr<Dialling> dial(const SocketAddress& address, Dialling::Close /*close*/,
                                 const std::optional<Endpoint>& /*source*/) override {
    dialled.insert(std::get<Endpoint>(address));
    dials.emplace_back(now(), std::get<Endpoint>(address));
    return std::make_unique<Unanswered>();
  }
  std::unique_ptr<Listener::Port> listen(const SocketAddress& /*address*/,
                                         Listener::Accepted /*accepted*/) override {
    return nullptr;
  }
  bool seen_listening(const SocketAddress& /*address*/) override { return false; }
  bool has_route(const Endpoint& to) const override { return !unrouted.contains(to); }
  std::size_t open_file_limit() const override { return 1024; }
  std::unique_ptr<Workers::Pool> start_threads(std::size_t /*count*/,
                                               Workers::Use /*use*/) override {
    return std::make_unique<NoThreads>(*this);
  }
  std::unique_ptr<Store> open_store(const Path& /*file*/, std::size_t /*most_bytes*/) override {
    return nullptr;
  }

  std::set<Endpoint> dialled;
  std::vector<std::pair<Time, Endpoint>> dials;
  std::set<Endpoint> unrouted;

 private:
  struct Unanswered final : Dialling {
    std::unique_ptr<Socket> finish(Socket::Connected /*done*/) override { return nullptr; }
  };
  struct NoThreads final : Workers::Pool {
    explicit NoThreads(Loop& owner) : loop(owner) {}
    void submit(std::unique_ptr<Workers::Job> job) override {
      job->work();
      finish_later(std::move(job));
    }
    void finish_later(std::unique_ptr<Workers::Job> job) override {
      loop.defer([held = std::shared_ptr(std::move(job))] { held->finish(); });
    }
    Loop& loop;
  };
};

}  // namespace lh
