#pragma once

#include <list>

#include "session/pipe.h"

namespace lh {

// A browser whose connection ends before any response sends its request again, unasked, even a
// payment. The client prevents that with a page, but cannot once it has been killed or stopped. So
// this decides, in the window's own process, how each connection to the browser ends:
//
// - A request that has been passed on gets a response, if only a page that says it is in doubt.
// - No reset overtakes that response. A browser reads it only once it has sent all.
// - A tunnel of TLS that is cut ends in an error of TLS, after which no browser repeats anything.
//
// Each connection holds at most one head of a response.
class BrowserPipes {
 public:
  explicit BrowserPipes(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `browser` speaks to an HTTP proxy. The result must not outlive this.
  std::unique_ptr<Pipe> watch(std::unique_ptr<Pipe> browser);

 private:
  class Watched;
  // A connection that leads nowhere any more, and whose browser may still be sending.
  struct Closing {
    std::unique_ptr<Pipe> browser;
    // Only for one that ends in a reset.
    std::optional<Timer> reset;
  };
  using Place = std::list<Closing>::iterator;

  void close(std::unique_ptr<Pipe> browser, bool is_clean);
  void discard(Place closing);

  Scheduler& scheduler_;
  std::list<Closing> closing_;
};

}  // namespace lh
