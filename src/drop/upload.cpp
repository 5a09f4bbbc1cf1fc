#include "drop/upload.h"

#include <fmt/core.h>

#include "crypto/text.h"
#include "drop/form.h"
#include "drop/message.h"
#include "drop/multipart.h"
#include "drop/part_head.h"

namespace lh::drop {
namespace {

constexpr std::size_t kMostFiles = 1000;
// For the boundaries and heads between a form's files.
constexpr std::uint64_t kMostFraming = kMostFiles * 1024;
// RFC 2046's. Each piece of a body costs as much work as the boundary is long.
constexpr std::size_t kLongestBoundary = 70;
// A browser's hang-up comes right behind its request.
constexpr auto kLongestHangUp = 10s;
// No page can ask a drop that is stopping.
constexpr auto kHangUpAtStop = 1s;

std::string lower_header(const HttpMessage& message, std::string_view name,
                         std::string_view usual = "") {
  return lower_case(message.header(name).value_or(std::string(usual)));
}

// Coded bytes would be stored as if they were the file.
void check_plain(const HttpMessage& message) {
  const std::string coding = lower_header(message, "content-transfer-encoding", "binary");
  if ((coding == "binary" || coding == "8bit" || coding == "7bit") &&
      lower_header(message, "content-encoding", "identity") == "identity" &&
      lower_header(message, "transfer-encoding", "chunked") == "chunked") {
    return;
  }
  throw Refusal{415, "The upload is encoded",
                "Send the file's own bytes, with no compression or other coding."};
}

// Either would be stored as if it were the whole file.
void check_whole(const HttpMessage& request) {
  const auto length = request.content_length();
  if (!length && !request.header("transfer-encoding")) {
    throw Refusal{411, "The upload has no length", "Send it with Content-Length."};
  }
  const auto range = request.header("content-range");
  if (range && !(length && range == fmt::format("bytes 0-{}/{}", *length - 1, *length))) {
    throw Refusal{400, "An upload cannot be resumed", "Send the whole file again."};
  }
}

Refusal malformed() {
  return {400, "The upload was damaged",
          "If a file has changed since you chose it, choose it again. A program must send a "
          "form, or use PUT."};
}

}  // namespace

std::string ticket_in(const std::string& path) {
  return path.starts_with(kTicketPath) ? path.substr(kTicketPath.size()) : "";
}

Upload::Upload(const Inbox& inbox, Exchange& exchange)
    : inbox_(inbox),
      exchange_(exchange),
      ticket_(ticket_in(exchange.path())),
      form_ticket_(ticket_.substr(0, ticket_.find('/'))),
      tip_(inbox, form_ticket_) {}

void Upload::read() {
  const HttpMessage& request = exchange_.request();
  const bool form = request.method() == "POST" ||
                    lower_header(request, "content-type").starts_with("multipart/form-data");
  const std::uint64_t length = request.content_length().value_or(0);
  check_whole(request);
  check_size(length - (form ? std::min(length, kMostFraming) : 0));
  check_plain(request);
  transfer_.emplace(inbox_.progress, request.content_length(), ticket_);
  if (form) {
    read_form();
  } else {
    begin_file(exchange_.path());
    read_body([this](ByteSpan bytes) { write(bytes); });
    end_part();
  }
  if (tip_.is_empty())
    throw Refusal{400, "There was nothing to send", "Write a message, or choose a file."};
  await_hang_up();
  tip_.note_whole();
}

void Upload::read_body(const HttpMessage::BodySink& sink) {
  exchange_.read_body([&](ByteSpan bytes) {
    transfer_.value().advance(bytes.size());
    sink(bytes);
    if (tip_.has_unsettled() && is_watched()) tip_.settle();
  });
}

void Upload::read_form() {
  const auto boundary =
      header_parameter(exchange_.request().header("content-type").value_or(""), "boundary");
  if (!boundary || boundary->size() > kLongestBoundary) throw malformed();
  Multipart parts(*boundary);
  parts.on_begin = [this](const HttpMessage& head) { begin_part(head); };
  parts.on_content = [this](ByteSpan bytes) { write(bytes); };
  parts.on_end = [this] { end_part(); };
  read_body([&](ByteSpan bytes) {
    if (!parts.take(bytes)) throw malformed();
  });
  if (!parts.take_end()) throw malformed();
}

void Upload::check_size(std::uint64_t bytes) const {
  if (bytes <= inbox_.most_bytes) return;
  throw Refusal{413, "That is too large",
                fmt::format("Send at most {} at a time.", format_size(inbox_.most_bytes))};
}

void Upload::check_count() const {
  if (tip_.files() < kMostFiles) return;
  throw Refusal{413, "Too many files", fmt::format("Send at most {} at a time.", kMostFiles)};
}

void Upload::begin_part(const HttpMessage& head) {
  check_plain(head);
  const std::string disposition = head.header("content-disposition").value_or("");
  if (const std::string name = file_name_in(disposition); !name.empty()) {
    return begin_file(name);
  }
  if (lower_header(head, "content-type").starts_with("multipart/")) {
    throw Refusal{415, "The form has a form inside it", "Send each file as a field of its own."};
  }
  field_ = header_parameter(disposition, "name").value_or("");
  if (field_ == "message") message_.emplace();
}

void Upload::begin_file(std::string_view name) {
  check_count();
  tip_.begin_file(name);
}

void Upload::write(ByteSpan bytes) {
  check_size(bytes_ += bytes.size());
  if (message_) {
    if (message_->append(text_of(bytes)).size() <= kLongestMessage) return;
    throw Refusal{
        413, "The message is too long",
        fmt::format("It may be {} at most. Send it as a file.", format_size(kLongestMessage))};
  }
  // A part that names no file is kept only if it has content: browsers send an empty one when
  // no file was chosen.
  if (!tip_.is_writing()) begin_file(field_);
  tip_.write(bytes);
}

void Upload::end_part() {
  if (const auto message = std::exchange(message_, {}); message && !trimmed(*message).empty()) {
    const auto text = plain_text(*message);
    if (!text) throw Refusal{415, "The message is not UTF-8 text", "Send it as a file."};
    if (tip_.has_message()) check_count();
    tip_.add_message(*text);
  }
  if (!tip_.is_writing()) return;
  tip_.end_file();
  questions_ = transfer_.value().questions();
  if (is_watched()) tip_.settle();
}

// Megabytes can still be on their way when a source closes the page, having picked the wrong
// file. So a file from a page that asks after its upload waits, until the page asks again, or the
// request has ended with no hang-up behind it.
bool Upload::is_watched() const {
  return ticket_ == form_ticket_ || transfer_.value().questions() > questions_;
}

void Upload::await_hang_up() const {
  const auto longest = [this] {
    return inbox_.progress.is_stopping ? kHangUpAtStop : kLongestHangUp;
  };
  for (auto waited = 0ms; tip_.has_unsettled() && !is_watched() && waited < longest();
       waited += 100ms) {
    exchange_.pause(100ms);
  }
}

}  // namespace lh::drop
