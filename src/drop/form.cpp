#include "drop/form.h"

#include <fmt/core.h>

#include "crypto/key_file.h"
#include "crypto/secret.h"
#include "drop/message.h"
#include "drop/progress.h"
#include "http/html.h"

namespace lh::drop {
namespace {

// The message comes first, so that it is kept even if a file is cut. It has no `maxlength`, with
// which a browser would drop the end of a pasted text without a word.
constexpr std::string_view kForm =
    R"(<form method="post" action="{action}" enctype="multipart/form-data"
 accept-charset="utf-8" data-most="{most}" data-most-text="{most_text}" data-longest="{longest}">
<fieldset>
<p><label for="message">Message</label>
<textarea id="message" name="message" rows="7" dir="auto" spellcheck="false" autofocus></textarea></p>
<p><label for="files">Files</label>
<input id="files" type="file" name="file" multiple></p>
<p>Send either or both: up to {most_text} at a time, of which the message may be {longest_text}.
Keep this page open until it says that all was received.</p>
<noscript><p>With scripts off, closing this page may not stop a file once you have pressed Send.</p></noscript>
<p><button>Send</button></p>
</fieldset>
<progress aria-label="How much has arrived" hidden></progress>
<div id="outcome" role="status" tabindex="-1"></div>
</form>
<footer>The receiver does not learn where you are, and can answer only if you say how. But files can
hold names, dates and places of their own.</footer>
)";

// A browser counts what it has given to its proxy, which can be megabytes and minutes ahead of what
// has arrived. So this asks the receiver. After a failure the form still holds what was typed.
constexpr std::string_view kScript = R"js(
const form = document.forms[0], fields = form.querySelector("fieldset");
const bar = form.querySelector("progress"), outcome = document.getElementById("outcome");
const say = text => outcome.replaceChildren(text);
const stay = event => event.preventDefault();

// Firefox sends what is left of a file that has shrunk or moved, and then waits for ever.
async function changed() {
  for (const file of form.file.files) {
    const last = await file.slice(-1).arrayBuffer().catch(() => null);
    if (last?.byteLength !== Math.min(file.size, 1))
      return `${file.name} has changed since you chose it. Choose it again.`;
  }
}

// These questions also tell the receiver that the page is still open.
async function follow(path, over) {
  for (let done; !over.signal.aborted; ) {
    await new Promise(next => setTimeout(next, 500));
    const seen = await fetch(path, {signal: over.signal}).then(it => it.json()).catch(() => null);
    if (over.signal.aborted || !seen?.size) continue;
    bar.value = seen.done / seen.size;
    say(seen.done < seen.size ? `${Math.floor(100 * bar.value)}% has arrived.` : "Storing…");
    const why = seen.done === done && done < seen.size && await changed();
    if (why) over.abort(why);
    done = seen.done;
  }
}

function objection(parts) {
  const message = parts.get("message").replace(/\r?\n/g, "\r\n");
  const files = [...form.file.files], length = new Blob([message]).size;
  if (!message.trim() && !files.length) return "Write a message, or choose a file.";
  if (length > form.dataset.longest) return "The message is too long. Send it as a file.";
  if (files.reduce((sum, file) => sum + file.size, length) > form.dataset.most)
    return `That is too large. Send at most ${form.dataset.mostText} at a time.`;
}

async function send(parts) {
  const path = `${form.action}/${crypto.getRandomValues(new Uint32Array(1))}`;
  const over = new AbortController(), why = await changed();
  if (why) return say(why);
  follow(path, over);
  try {
    const answer = await fetch(path, {method: "POST", body: parts, signal: over.signal});
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    const words = page.body.querySelectorAll("h1,p,table");
    if (!answer.ok) return outcome.replaceChildren(...(words.length ? words : page.body.childNodes));
    document.title = page.title;
    document.body.replaceChildren(...page.body.children);
    Object.assign(document.querySelector("h1"), {tabIndex: -1}).focus();
  } catch {
    say(over.signal.reason ?? "The connection broke, so it may not have arrived. Send it again.");
  } finally {
    over.abort();
  }
}

form.addEventListener("submit", async event => {
  event.preventDefault();
  const parts = new FormData(form), refused = objection(parts);
  say(refused ?? "Sending…");
  outcome.focus();
  if (refused) return;
  bar.removeAttribute("value");
  [fields.disabled, bar.hidden] = [true, false];
  addEventListener("beforeunload", stay);
  await send(parts);
  removeEventListener("beforeunload", stay);
  [fields.disabled, bar.hidden] = [false, true];
  outcome.scrollIntoView({block: "nearest"});
});
)js";

}  // namespace

void send_form(Exchange& exchange, std::string_view title, std::uint64_t most_bytes) {
  const std::uint64_t longest = std::min<std::uint64_t>(most_bytes, kLongestMessage);
  const auto draw = [] { return to_hex(ByteSpan(Secret::generate().bytes).first(16)); };
  const std::string nonce = draw();
  const std::string form = fmt::format(
      kForm, fmt::arg("most", most_bytes), fmt::arg("most_text", format_size(most_bytes)),
      fmt::arg("longest", longest), fmt::arg("longest_text", format_size(longest)),
      fmt::arg("action", std::string(kTicketPath) + draw()));
  exchange.send_page(
      200, title,
      fmt::format("{}<script type=\"module\" nonce=\"{}\">{}</script>\n", form, nonce, kScript),
      fmt::format("; script-src 'nonce-{}'; connect-src 'self'", nonce));
}

}  // namespace lh::drop
