#include "drop/inbox.h"

#include "drop/form.h"
#include "drop/room.h"
#include "drop/upload.h"
#include "http/html.h"

namespace lh::drop {
namespace {

void receive(const Inbox& inbox, Exchange& exchange) {
  std::optional<Upload> upload(std::in_place, inbox, exchange);
  Tip& tip = upload->tip();
  std::optional<Refusal> refusal;
  try {
    upload->read();
  } catch (const Exchange::Cut&) {
    if (tip.is_writing() || tip.has_unsettled())
      inbox.on_failed("an upload was cut, and its last file is deleted");
    tip.note_cut();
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
  if (refusal) tip.note_cut();
  const std::string kept = tip.table();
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
  kept->note_copies(folder);
  Arrival::sweep(folder, [this](const std::string& tag) { Tip::write_note(*this, tag); });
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
