#include "drop/inbox.h"

#include <fmt/core.h>

#include <fstream>

#include "base/naming.h"
#include "crypto/secret.h"
#include "crypto/text.h"
#include "drop/form.h"
#include "drop/incoming_file.h"
#include "drop/message.h"
#include "drop/multipart.h"
#include "drop/part_head.h"
#include "drop/room.h"
#include "http/html.h"

namespace lh::drop {
namespace {

constexpr std::size_t kBlock = std::size_t{256} << 10;
constexpr std::size_t kMostFiles = 1000;
// For the boundaries and heads between a form's files.
constexpr std::uint64_t kMostFraming = kMostFiles * 1024;
// RFC 2046's. Each piece of a body costs as much work as the boundary is long.
constexpr std::size_t kLongestBoundary = 70;
constexpr std::string_view kMessageName = "message.txt";
constexpr std::string_view kCutName = "INCOMPLETE.txt";
constexpr std::string_view kCutNote = "This tip was cut short, and may lack files.\n";
// A browser's hang-up comes right behind its request.
constexpr auto kLongestHangUp = 10s;
// No page can ask a drop that is stopping.
constexpr auto kHangUpAtStop = 1s;
// Of an upload's files that wait for their names. Each holds a descriptor.
constexpr std::size_t kMostOpen = 8;

struct Refusal {
  unsigned status;
  std::string title;
  std::string advice;
};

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

std::string ticket_in(const std::string& path) {
  return path.starts_with(kTicketPath) ? path.substr(kTicketPath.size()) : "";
}

// Only a message is sure to be plain text, and a note is deleted. So no file may have the form of
// either's name, even as a copy.
std::string unlike_ours(std::string name) {
  for (const std::string_view mark : {"-message", "-incomplete"}) {
    for (std::size_t at = 0; (at = lower_case(name).find(mark, at)) != std::string::npos; ++at) {
      const std::string rest = lower_case(name.substr(at + mark.size()));
      if (rest == ".txt" || (rest.starts_with(" (") && rest.ends_with(").txt")))
        name.insert(++at, "file_");
    }
  }
  return name;
}

Path write_cut_note(const Inbox& inbox, const std::string& tag) {
  Path note = inbox.folder / (tag + std::string(kCutName));
  if (export_file(note, bytes_of(kCutNote))) inbox.on_received(note);
  return note;
}

// The message and files of one request.
class Upload {
 public:
  Upload(const Inbox& inbox, Exchange& exchange)
      : inbox_(inbox),
        exchange_(exchange),
        ticket_(ticket_in(exchange.path())),
        form_ticket_(ticket_.substr(0, ticket_.find('/'))) {}

  void read() {
    const HttpMessage& request = exchange_.request();
    const bool form = request.method() == "POST" ||
                      lower_header(request, "content-type").starts_with("multipart/form-data");
    const std::uint64_t length = request.content_length().value_or(0);
    check_whole(request);
    check_size(length - (form ? std::min(length, kMostFraming) : 0));
    check_plain(request);
    Progress::Transfer& transfer =
        transfer_.emplace(inbox_.progress, request.content_length(), ticket_);
    const auto read_into = [&](const HttpMessage::BodySink& sink) {
      exchange_.read_body([&](ByteSpan bytes) {
        transfer.advance(bytes.size());
        sink(bytes);
        if (!unsettled_.empty() && is_watched()) settle();
      });
    };
    if (!form) {
      begin(exchange_.path());
      read_into([this](ByteSpan bytes) { write(bytes); });
      end();
      return settle_at_end();
    }
    const auto boundary = header_parameter(request.header("content-type").value_or(""), "boundary");
    if (!boundary || boundary->size() > kLongestBoundary) throw malformed();
    Multipart parts(*boundary);
    parts.on_begin = [this](const HttpMessage& head) { begin_part(head); };
    parts.on_content = [this](ByteSpan bytes) { write(bytes); };
    parts.on_end = [this] { end(); };
    read_into([&](ByteSpan bytes) {
      if (!parts.take(bytes)) throw malformed();
    });
    if (!parts.take_end()) throw malformed();
    settle_at_end();
    if (count_ == 0)
      throw Refusal{400, "There was nothing to send", "Write a message, or choose a file."};
    if (tag_.empty()) return;
    // Another try of the same form may have left the note, or be about to.
    inbox_.kept->forbid(mark_of_note());
    std::error_code missing;
    remove(inbox_.folder / (tag_ + std::string(kCutName)), missing);
  }

  // So that what was kept does not pass for the whole tip.
  void note_cut() try {
    // The note may need their room.
    file_.reset();
    unsettled_.clear();
    store_spares();
    if (rows_.empty() || tag_.empty()) return;
    inbox_.kept->once(
        mark_of_note(), [this] { return write_cut_note(inbox_, tag_); }, began_);
  } catch (const Error& error) {
    if (arrival_) arrival_->leave_to_sweep();
    inbox_.on_failed(error.what());
  }

  // The files that are whole, under the names that were given: another would show what is there.
  std::string table() const { return rows_.empty() ? "" : "<table>\n" + rows_ + "</table>\n"; }
  std::uint64_t unkept_bytes() const { return bytes_ - std::min(bytes_, kept_bytes_); }
  bool in_a_file() const { return file_ || !unsettled_.empty(); }

 private:
  // A message or file that is whole, and has no name yet.
  struct Part {
    std::unique_ptr<IncomingFile> file;
    std::string name;
    std::string shown;
    std::optional<Digest> mark;
    // As it was before the content, if the name has the form's tag.
    std::optional<KeptParts::Mark> blank;
  };

  Digest mark_of_note() const {
    return hash("note of a tip", {bytes_of(form_ticket_), bytes_of(tag_)});
  }
  static Refusal malformed() {
    return {400, "The upload was damaged",
            "If a file has changed since you chose it, choose it again. A program must send a "
            "form, or use PUT."};
  }
  // Either would be stored as if it were the whole file.
  static void check_whole(const HttpMessage& request) {
    const auto length = request.content_length();
    if (!length && !request.header("transfer-encoding")) {
      throw Refusal{411, "The upload has no length", "Send it with Content-Length."};
    }
    const auto range = request.header("content-range");
    if (range && !(length && range == fmt::format("bytes 0-{}/{}", *length - 1, *length))) {
      throw Refusal{400, "An upload cannot be resumed", "Send the whole file again."};
    }
  }
  void check_size(std::uint64_t bytes) const {
    if (bytes <= inbox_.most_bytes) return;
    throw Refusal{413, "That is too large",
                  fmt::format("Send at most {} at a time.", format_size(inbox_.most_bytes))};
  }

  void begin_part(const HttpMessage& head) {
    check_plain(head);
    const std::string disposition = head.header("content-disposition").value_or("");
    if (const std::string name = file_name_in(disposition); !name.empty()) {
      return begin(name);
    }
    if (lower_header(head, "content-type").starts_with("multipart/")) {
      throw Refusal{415, "The form has a form inside it", "Send each file as a field of its own."};
    }
    field_ = header_parameter(disposition, "name").value_or("");
    if (field_ == "message") message_.emplace();
  }
  void begin(std::string_view name) {
    // One message is not among the files.
    if (count_ == kMostFiles + (tag_.empty() ? 0 : 1)) {
      throw Refusal{413, "Too many files", fmt::format("Send at most {} at a time.", kMostFiles)};
    }
    name_ = safe_name(name);
    if (!form_ticket_.empty()) blank_ = mark_.emplace(form_ticket_, name);
    file_ = std::make_unique<IncomingFile>(arrival());
  }
  Arrival& arrival() { return arrival_ ? *arrival_ : arrival_.emplace(inbox_.folder); }
  void store(ByteSpan bytes) {
    file_->write(bytes);
    if (mark_) mark_->add(bytes);
  }
  void write(ByteSpan bytes) {
    check_size(bytes_ += bytes.size());
    if (message_) {
      if (message_->append(text_of(bytes)).size() <= kLongestMessage) return;
      throw Refusal{
          413, "The message is too long",
          fmt::format("It may be {} at most. Send it as a file.", format_size(kLongestMessage))};
    }
    // A part that names no file is kept only if it has content: browsers send an empty one when
    // no file was chosen.
    if (!file_) begin(field_);
    store(bytes);
  }
  void end() {
    if (const auto message = std::exchange(message_, std::nullopt)) keep_message(*message);
    if (!file_) return;
    unsettled_.push_back(finish(unlike_ours(tag_ + name_), name_));
    questions_ = transfer_.value().questions();
    if (is_watched()) return settle();
    if (unsettled_.size() > kMostOpen) unsettled_.back().file->set_aside();
  }
  // Megabytes can still be on their way when a source closes the page, having picked the wrong
  // file. So a file from a page that asks after its upload waits, until the page asks again, or the
  // request has ended with no hang-up behind it.
  bool is_watched() const {
    return ticket_ == form_ticket_ || transfer_.value().questions() > questions_;
  }
  void settle_at_end() {
    const auto longest = [this] {
      return inbox_.progress.is_stopping ? kHangUpAtStop : kLongestHangUp;
    };
    for (auto waited = 0ms; !unsettled_.empty() && !is_watched() && waited < longest();
         waited += 100ms) {
      exchange_.pause(100ms);
    }
    settle();
    store_spares();
  }
  void settle() {
    for (Part& part : std::exchange(unsettled_, {})) keep(std::move(part));
  }
  void keep_message(std::string_view message) {
    if (trimmed(message).empty()) return;
    const auto text = plain_text(message);
    if (!text) throw Refusal{415, "The message is not UTF-8 text", "Send it as a file."};
    if (tag_.empty()) {
      const auto source = form_ticket_.empty() ? Secret::generate().bytes
                                               : hash("tag", {bytes_of(form_ticket_)}).bytes;
      tag_ = to_hex(ByteSpan(source).first(4)) + "-";
      arrival().set_tag(tag_);
    }
    begin({});
    store(bytes_of(*text));
    keep(finish(tag_ + std::string(kMessageName), "Your message"));
  }
  Part finish(std::string name, std::string shown) {
    file_->finish();
    ++count_;
    if (mark_) mark_->add(bytes_of(tag_));
    return {std::move(file_), std::move(name), std::move(shown),
            mark_ ? std::optional(mark_->finish()) : std::nullopt,
            tag_.empty() ? std::nullopt : blank_};
  }
  // A restart forgets what was kept. Only a name with the form's tag is looked at, since the time
  // that it takes would show what the inbox holds.
  bool has_outlasted_a_restart(const Part& part) const {
    const Path path = inbox_.folder / part.name;
    std::error_code missing;
    if (!part.blank || file_size(path, missing) != part.file->size()) return false;
    KeptParts::Mark mark = *part.blank;
    std::ifstream file(path, std::ios::binary);
    for (std::string block(kBlock, '\0'); file;) {
      file.read(block.data(), std::ssize(block));
      mark.add(bytes_of(block).first(static_cast<std::size_t>(file.gcount())));
    }
    mark.add(bytes_of(tag_));
    return mark.finish() == part.mark && sync_folder(open_inbox(inbox_.folder).get());
  }
  // False if an earlier try has left the same in the inbox.
  bool give_name(const Part& part) const {
    bool is_new = false;
    const auto store = [&] {
      if (has_outlasted_a_restart(part)) return inbox_.folder / part.name;
      Path path = part.file->keep(part.name);
      is_new = true;
      inbox_.on_received(path);
      return path;
    };
    part.mark ? inbox_.kept->once(*part.mark, store) : void(store());
    return is_new;
  }
  void keep(Part part) {
    const bool is_new = give_name(part);
    rows_ += fmt::format("<tr><td>{}<td>{}\n", escaped(part.shown), format_size(part.file->size()));
    if (is_new) {
      kept_bytes_ += part.file->size();
      return;
    }
    if (spares_.size() >= kMostOpen) part.file->set_aside();
    spares_.push_back(std::move(part));
  }
  // The earlier try's may have been deleted since, as the fragment of a cut tip.
  void store_spares() {
    for (const Part& part : std::exchange(spares_, {})) give_name(part);
  }

  const Inbox& inbox_;
  Exchange& exchange_;
  // See kTicketPath. Both are empty unless the request came from the form.
  const std::string ticket_;
  const std::string form_ticket_;
  const KeptParts::Clock::time_point began_ = KeptParts::Clock::now();
  std::optional<Progress::Transfer> transfer_;
  std::optional<Arrival> arrival_;
  std::unique_ptr<IncomingFile> file_;
  std::vector<Part> unsettled_;
  // Those that were in the inbox already.
  std::vector<Part> spares_;
  // How many its page had asked when the last of those came.
  std::uint64_t questions_ = 0;
  std::optional<KeptParts::Mark> mark_;
  std::optional<KeptParts::Mark> blank_;
  std::string name_;
  std::string field_;
  // While a form's message is being read.
  std::optional<std::string> message_;
  // Goes before the names of a message and the files that follow it, to show that they are one tip.
  std::string tag_;
  std::uint64_t bytes_ = 0;
  std::uint64_t kept_bytes_ = 0;
  std::size_t count_ = 0;
  std::string rows_;
};

void receive(const Inbox& inbox, Exchange& exchange) {
  std::optional<Upload> upload(std::in_place, inbox, exchange);
  std::optional<Refusal> refusal;
  try {
    upload->read();
  } catch (const Exchange::Cut&) {
    if (upload->in_a_file()) inbox.on_failed("an upload was cut, and its last file is deleted");
    upload->note_cut();
    throw;
  } catch (const Refusal& why) {
    refusal = why;
  } catch (const DiskFull& error) {
    *inbox.refused = upload->unkept_bytes();
    inbox.on_failed(error.what());
    refusal = {507, "The upload could not be stored", "The receiver has no room for it now."};
  } catch (const std::runtime_error& error) {
    inbox.on_failed(error.what());
    refusal = {500, "The upload could not be stored", "The receiver cannot write to its folder."};
  }
  if (refusal) upload->note_cut();
  const std::string kept = upload->table();
  upload.reset();
  constexpr std::string_view kBack = "<nav><a href=\"/\">Back to the form</a></nav>\n";
  if (!refusal) return exchange.send_page(200, "Received", kept + std::string(kBack));
  const std::string fate = paragraph(kept.empty() ? "Nothing was kept." : "Only these were kept:");
  exchange.send_page(refusal->status, refusal->title,
                     paragraph(refusal->advice) + fate + kept + std::string(kBack));
}

}  // namespace

void Inbox::check() const {
  check_folder(folder);
  std::uint64_t size = *refused;
  try {
    check_room_for_bytes(open_inbox(folder).get(), size);
  } catch (const DiskFull&) {
    return;
  }
  refused->compare_exchange_strong(size, 0);
}

void Inbox::tidy() const try {
  Arrival::sweep(folder, [this](const std::string& tag) { write_cut_note(*this, tag); });
} catch (const Error& error) {
  on_failed(error.what());
}

void Inbox::operator()(Exchange& exchange) const {
  const std::string_view method = exchange.request().method();
  if (method == "POST" || method == "PUT") return receive(*this, exchange);
  const bool has_body = exchange.request().stage() != HttpMessage::Stage::kComplete;
  if (has_body || (method != "GET" && method != "HEAD")) {
    return exchange.send_page(
        501, "That is no way to send a file",
        paragraph("Nothing was kept. Use the form, or send a file with PUT."));
  }
  if (exchange.path() == "/") return send_form(exchange, title, most_bytes);
  const std::string ticket = ticket_in(exchange.path());
  if (ticket.empty()) return exchange.send_page(404, "There is no such page", "");
  const std::string json = progress.ask_after(ticket);
  exchange.send_head(200, json.size(), "Content-Type: application/json\r\n");
  if (method == "GET") exchange.send(bytes_of(json));
}

}  // namespace lh::drop
