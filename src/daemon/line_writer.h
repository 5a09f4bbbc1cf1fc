#pragma once

#include <memory>
#include <string_view>

namespace lh {

// A daemon's standard output or error, which never makes it wait. Lines leave in order, on a thread
// that lives only while there are some. Past 4 MiB unread, new ones are dropped and counted.
class LineWriter {
 public:
  explicit LineWriter(int descriptor);
  LineWriter(const LineWriter&) = delete;
  LineWriter& operator=(const LineWriter&) = delete;
  // Waits a moment for the reader. If that is stuck, it points the descriptor at /dev/null, so that
  // nothing later waits either.
  ~LineWriter();

  // With its newline. Any thread may call this.
  void write(std::string_view line);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace lh
