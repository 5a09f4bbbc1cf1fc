#pragma once

#include "client/client.h"
#include "page.h"

namespace lh::crowd {

// An application: it opens one stream through a client, asks for pages one at a time, and checks
// every byte. It stands where a SOCKS connection would.
class Reader {
 public:
  Reader(Loop& loop, std::unique_ptr<Call> call, std::uint32_t host);

  // Not while a page is owed.
  void ask(const Request& request);
  // After the last `ask`.
  void hang_up();
  // It will read nothing after the first bytes.
  void stall() { stalls_ = true; }
  // Resets the stream, with an empty outcome.
  void give_up();
  std::optional<Time> first_byte() const { return first_byte_; }

  // A page is whole, and began at that time. It must not destroy this.
  Callback<Time> on_page;
  // Once. Empty after every page and a clean end; otherwise the name of what went wrong.
  Callback<std::string_view> on_over;

 private:
  class End;
  void wake();
  void receive(ByteSpan bytes);
  void end(std::string_view outcome);

  Loop& loop_;
  std::uint32_t host_;
  std::unique_ptr<Call> call_;
  Bytes unsent_;
  bool hung_up_ = false;
  bool stalls_ = false;
  Task readable_;
  Task writable_;
  Page page_;
  std::optional<Time> first_byte_;
  bool over_ = false;
  Timer wake_{loop_};
  Timer limit_{loop_};
  Lifetime lifetime_;
};

}  // namespace lh::crowd
