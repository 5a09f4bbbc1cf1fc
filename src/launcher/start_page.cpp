#include "launcher/start_page.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "crypto/secret.h"
#include "crypto/suffix.h"
#include "http/html.h"
#include "http/percent.h"
#include "names/near_miss.h"

namespace lh::launcher {
namespace {

constexpr std::string_view kScheme = "http://";
constexpr std::string_view kForm = R"(<form method="post" action="/{action}" accept-charset="utf-8">
<p><label for="address">The site's .lantern address</label>
<input id="address" name="address" type="text" value="{typed}" required autofocus
 autocomplete="off" autocapitalize="none" spellcheck="false" aria-describedby="notice"></p>
<p id="notice" role="alert">{notice}</p>
<p><button>Open in a private window</button></p>
</form>
{unconfined}<p>Your connection's owner can see that you use Lanternhouse, so do not use your
employer's network or computer.</p>
<p>This network's fingerprint should be the one that was published with the address:
<code>{fingerprint}</code></p>
<iframe src="/joining" title="Progress of joining the network" height="200"></iframe>
)";
constexpr std::string_view kUnconfined =
    "<p><b>On this system the browser is not confined.</b> Only its settings hold it in, so a flaw "
    "in it, or a file that you download and open, could show a site where you are.</p>\n";

std::string response(unsigned status, std::string_view page, std::string_view headers = {}) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/html; charset=utf-8\r\nContent-Length: {}\r\n{}"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; "
      "frame-src 'self'; frame-ancestors 'self'\r\n"
      "Cache-Control: no-store\r\nConnection: close\r\n\r\n{}",
      status, reason_phrase(status), page.size(), headers, page);
}

// An error's message is a clause, for after the program's name.
std::string sentence(std::string clause) {
  if (!clause.empty() && clause[0] >= 'a' && clause[0] <= 'z') clause[0] -= 'a' - 'A';
  return clause + ".";
}

// It is in a frame, so that reloading it leaves what is being typed.
std::string joining_page(const Joining& joining) {
  constexpr std::array kSteps{"Joining the network: finding its relays…",
                              "Joining the network: building paths…", "Ready."};
  const std::string body = fmt::format(
      "<progress aria-label=\"Joining\" max=\"{}\" value=\"{}\"></progress>\n{}", kSteps.size(),
      joining.step + 1, joining.trouble.empty() ? "" : paragraph(sentence(joining.trouble)));
  return response(
      200,
      html_page(kSteps.at(joining.step), body,
                "<style>html body,html h1,p{font-size:1rem;margin:0;padding:0}</style>\n"),
      joining.step == Joining::kReady ? "Refresh: 5\r\n" : "Refresh: 1\r\n");
}

}  // namespace

StartPage::StartPage(std::variant<Network, Failure> network, bool is_confined)
    : network_(std::move(network)),
      is_confined_(is_confined),
      secret_path_(to_hex(Secret::generate().bytes)) {}

std::string StartPage::operator()(const HttpMessage& request,
                                  const std::optional<std::string>& body) const {
  const std::string& url = request.text();
  // Only a proxy is asked for a whole URL, so a page in another browser that finds our port gets
  // no further.
  if (!url.starts_with(kScheme)) return response(403, "");
  if (const auto* failure = std::get_if<Failure>(&network_)) {
    return response(500, html_page("Lanternhouse cannot start", paragraph(sentence(*failure))));
  }
  const auto& network = std::get<Network>(network_);
  if (!url.starts_with(kUrl)) {
    const std::string_view place = std::string_view(url).substr(kScheme.size());
    const std::string_view host = place.substr(0, place.find_first_of(":/"));
    if (!lantern_stem(host) && !is_near_miss(host))
      return response(403, html_page("Only .lantern addresses can be opened", ""));
    // It was typed in the address bar.
    return response(303, "", fmt::format("Location: {}?{}\r\n", kUrl, percent_encoded(url)));
  }
  const std::string path = url.substr(kUrl.size());
  if (path == secret_path_ && request.method() == "POST") return submit(network, body);
  if (path == "joining") return joining_page(network.joining());
  if (path == "opened")
    return response(
        200, form(network, "",
                  "It opens in a window of its own. Closing that erases its history and cookies."));
  if (!path.empty() && path[0] != '?') return response(404, html_page("There is no such page", ""));
  return response(200, form(network, percent_decoded(path.substr(path.empty() ? 0 : 1)), ""));
}

std::string StartPage::submit(const Network& network,
                              const std::optional<std::string>& body) const {
  if (!body) return response(413, form(network, "", "That is far too long for an address."));
  std::string typed = body->substr(body->find('=') + 1);
  std::ranges::replace(typed, '+', ' ');
  typed = percent_decoded(typed);
  // A browser pastes each line break into the field as a space.
  std::string lines = typed;
  std::ranges::replace(lines, ' ', '\n');
  try {
    network.open(read_pasted_url(lines));
  } catch (const std::runtime_error& error) {
    return response(400, form(network, typed, sentence(error.what())));
  }
  return response(303, "", "Location: /opened\r\n");
}

std::string StartPage::form(const Network& network, std::string_view typed,
                            std::string_view notice) const {
  return html_page(
      "Lanternhouse",
      fmt::format(kForm, fmt::arg("action", secret_path_), fmt::arg("typed", escaped(typed)),
                  fmt::arg("notice", escaped(notice)),
                  fmt::arg("fingerprint", escaped(network.fingerprint)),
                  fmt::arg("unconfined", is_confined_ ? "" : kUnconfined)));
}

}  // namespace lh::launcher
