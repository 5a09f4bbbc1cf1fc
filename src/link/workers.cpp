#include "link/workers.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace lh {

struct Workers::State {
  Loop& loop;
  std::optional<asio::thread_pool> pool;
  Lifetime lifetime;
};

Workers::Workers(Loop& loop, std::size_t threads) : state_(new State{loop}) {
  if (threads > 0) state_->pool.emplace(threads);
}

Workers::~Workers() = default;

void Workers::run(Task work, Task done) {
  Loop& loop = state_->loop;
  Task finish = state_->lifetime.guard(std::move(done));
  if (!state_->pool) {
    work();
    loop.defer(std::move(finish));
    return;
  }
  asio::post(*state_->pool, [&loop, work = std::move(work), finish = std::move(finish)]() mutable {
    work();
    loop.defer(std::move(finish));
  });
}

}  // namespace lh
