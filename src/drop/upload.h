#pragma once

#include "drop/tip.h"

namespace lh::drop {

// Why an upload is turned away, as its sender is told.
struct Refusal {
  unsigned status;
  std::string title;
  std::string advice;
};

// What follows kTicketPath, or nothing.
std::string ticket_in(const std::string& path);

// Reads one request, checks it, and gives its message and files to a Tip.
class Upload {
 public:
  Upload(const Inbox& inbox, Exchange& exchange);

  // Throws Refusal, and what the Exchange and the Tip throw.
  void read();
  Tip& tip() { return tip_; }
  std::uint64_t unkept_bytes() const { return bytes_ - std::min(bytes_, tip_.kept_bytes()); }

 private:
  void read_body(const HttpMessage::BodySink& sink);
  void read_form();
  void check_size(std::uint64_t bytes) const;
  void check_count() const;
  void begin_part(const HttpMessage& head);
  void begin_file(std::string_view name);
  void write(ByteSpan bytes);
  void end_part();
  bool is_watched() const;
  void await_hang_up() const;

  const Inbox& inbox_;
  Exchange& exchange_;
  // See kTicketPath. Both are empty unless the request came from the form.
  const std::string ticket_;
  const std::string form_ticket_;
  std::optional<Progress::Transfer> transfer_;
  Tip tip_;
  // How many its page had asked when the last file ended.
  std::uint64_t questions_ = 0;
  std::string field_;
  // While a form's message is being read.
  std::optional<std::string> message_;
  std::uint64_t bytes_ = 0;
};

}  // namespace lh::drop
