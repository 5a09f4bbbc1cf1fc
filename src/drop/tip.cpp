#include "drop/tip.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/secret.h"
#include "crypto/text.h"
#include "http/html.h"

namespace lh::drop {
namespace {

constexpr std::string_view kMessageName = "message.txt";
constexpr std::string_view kCutName = "INCOMPLETE.txt";
constexpr std::string_view kCutNote = "This tip was cut short, and may lack files.\n";
// Of an upload's files that wait for their names. Each holds a descriptor.
constexpr std::size_t kMostOpen = 8;

std::string tag_for(const std::string& ticket) {
  const auto source =
      ticket.empty() ? Secret::generate().bytes : hash("tag", {bytes_of(ticket)}).bytes;
  return to_hex(ByteSpan(source).first(4)) + "-";
}

Path path_of_note(const Inbox& inbox, const std::string& tag) {
  return inbox.folder / (tag + std::string(kCutName));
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

}  // namespace

Tip::Tip(const Inbox& inbox, std::string ticket)
    : inbox_(inbox),
      ticket_(std::move(ticket)),
      tag_(tag_for(ticket_)),
      identity_(hash("note of a tip", {bytes_of(ticket_), bytes_of(tag_)})) {}

void Tip::write_note(const Inbox& inbox, const std::string& tag) {
  const Path note = path_of_note(inbox, tag);
  if (export_file(note, bytes_of(kCutNote))) inbox.on_received(note);
}

Arrival& Tip::arrival() { return arrival_ ? *arrival_ : arrival_.emplace(inbox_.folder); }

void Tip::add_message(std::string_view text) {
  if (!std::exchange(has_message_, true))
    inbox_.kept->unless_whole(identity_, began_, [this] { arrival().set_tag(tag_); });
  const std::string name = tag_ + std::string(kMessageName);
  begin({name, name}, "Your message", {});
  write(bytes_of(text));
  keep(finish());
}

void Tip::begin_file(std::string_view name) {
  const std::string safe = safe_name(name);
  const std::string tagged = unlike_ours(tag_ + safe);
  begin({has_message_ ? tagged : unlike_ours(safe), tagged}, safe, name);
}

void Tip::begin(FileNames names, std::string shown, std::string_view given) {
  Part part{std::make_unique<IncomingFile>(arrival()), std::move(names), std::move(shown)};
  if (!ticket_.empty()) part.mark.emplace(ticket_, part.names.usual + "/" + std::string(given));
  current_ = std::move(part);
}

void Tip::write(ByteSpan bytes) {
  Part& part = current_.value();
  part.file->write(bytes);
  if (part.mark) part.mark->add(bytes);
}

Tip::Part Tip::finish() {
  Part& part = current_.value();
  // After a restart only the file itself can say which form it came from.
  if (part.mark && !part.mark->put_on(*part.file)) part.names.usual = part.names.tagged;
  part.file->finish();
  ++parts_;
  return std::exchange(current_, std::nullopt).value();
}

void Tip::end_file() {
  unsettled_.push_back(finish());
  if (unsettled_.size() > kMostOpen) unsettled_.back().file->set_aside();
}

void Tip::settle() {
  for (Part& part : std::exchange(unsettled_, {})) keep(std::move(part));
}

// False if an earlier try has left the same in the inbox.
bool Tip::give_name(const Part& part) const {
  bool is_new = false;
  const auto store = [&] {
    Path path = part.file->keep(part.names);
    is_new = true;
    inbox_.on_received(path);
    return path;
  };
  if (part.mark) {
    inbox_.kept->once({*part.mark, inbox_.folder, part.names, part.file->size()}, store);
  } else {
    store();
  }
  return is_new;
}

void Tip::keep(Part part) {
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
void Tip::store_spares() {
  for (const Part& part : std::exchange(spares_, {})) give_name(part);
}

// Another try of the same form may have left the note, or be about to, or leave it to a sweep.
void Tip::note_whole() {
  settle();
  store_spares();
  if (!has_message_) return;
  inbox_.kept->note_whole(identity_, [this] {
    std::error_code missing;
    remove(path_of_note(inbox_, tag_), missing);
    arrival().clear_tag(tag_);
  });
}

// So that what was kept does not pass for the whole tip.
void Tip::note_cut() try {
  // The note may need their room.
  current_.reset();
  unsettled_.clear();
  store_spares();
  if (rows_.empty() || !has_message_) return;
  inbox_.kept->unless_whole(identity_, began_, [this] { write_note(inbox_, tag_); });
} catch (const Error& error) {
  if (arrival_) arrival_->leave_to_sweep();
  inbox_.on_failed(error.what());
}

}  // namespace lh::drop
