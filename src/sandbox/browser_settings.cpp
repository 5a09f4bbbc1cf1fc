#include "sandbox/browser_settings.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "control/answer.h"
#include "crypto/address.h"
#include "crypto/base64.h"
#include "crypto/text.h"
#include "http/percent.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr std::array kChromiumFlags{
    // Even localhost goes to the proxy.
    "--proxy-bypass-list=<-loopback>",
    // Or else a banner tells the reader that the resolver's rules make the browser less secure.
    "--test-type",
    "--webrtc-ip-handling-policy=disable_non_proxied_udp",
    "--disable-quic",
    // The last would let a page start multicast DNS on the local network.
    ("--disable-features=HttpsUpgrades,HttpsFirstBalancedMode,MediaRouter,Translate,"
     "WebRtcHideLocalIpsWithMdns"),
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-extensions",
    "--disable-3d-apis",
    "--no-pings",
    "--no-first-run",
    "--no-default-browser-check",
    "--password-store=basic",
    "--lang=en-US",
};

// A setting of 2 blocks. Chromium takes a bare .lantern name in its address bar for a search, so
// the "search engine" is whatever was typed.
constexpr std::string_view kChromiumSettings = R"({
  "webrtc": {"ip_handling_policy": "disable_non_proxied_udp"},
  "default_search_provider_data": {"template_url_data": {
    "short_name": "Lanternhouse", "keyword": "lantern", "url": "http://{searchTerms}"}},
  "download": {"prompt_for_download": true},
  "search": {"suggest_enabled": false},
  "net": {"network_prediction_options": 2},
  "safebrowsing": {"enabled": false},
  "alternate_error_pages": {"enabled": false},
  "credentials_enable_service": false,
  "signin": {"allowed": false, "allowed_on_next_startup": false},
  "intl": {"accept_languages": "en-US,en"},
  "profile": {"block_third_party_cookies": true, "cookie_controls_mode": 1,
              "default_content_setting_values": {"geolocation": 2, "notifications": 2}}
})";

constexpr std::array<std::pair<std::string_view, std::string_view>, 34> kFirefoxSettings{{
    {"network.proxy.type", "1"},
    {"network.proxy.http", R"("127.0.0.1")"},
    {"network.proxy.ssl", R"("127.0.0.1")"},
    {"network.proxy.no_proxies_on", R"("")"},
    {"network.proxy.allow_hijacking_localhost", "true"},
    {"network.proxy.allow_bypass", "false"},
    {"network.proxy.failover_direct", "false"},
    {"network.dns.disabled", "true"},
    {"network.dns.disablePrefetch", "true"},
    {"network.trr.mode", "5"},
    {"network.http.http3.enable", "false"},
    // Each request takes a long round trip, so its usual 32 at a time leave a line idle.
    {"network.http.max-persistent-connections-per-proxy", "128"},
    {"network.captive-portal-service.enabled", "false"},
    {"network.connectivity-service.enabled", "false"},
    // The namespace looks like a machine with no cable.
    {"network.manage-offline-status", "false"},
    {"media.peerconnection.enabled", "false"},
    {"keyword.enabled", "false"},
    {"browser.search.suggest.enabled", "false"},
    {"browser.fixup.domainsuffixwhitelist.lantern", "true"},
    {"dom.security.https_first", "false"},
    {"dom.security.https_first_pbm", "false"},
    {"dom.security.https_first_schemeless", "false"},
    // Or else, on a site that it trusts, it asks for images over HTTPS and calls each form unsafe.
    {"security.mixed_content.upgrade_display_content", "false"},
    {"security.warn_submit_secure_to_insecure", "false"},
    {"browser.privatebrowsing.autostart", "true"},
    // Its own folder for downloads is erased with the window, and no other program sees it.
    {"browser.download.useDownloadDir", "false"},
    // Or else a PDF goes there all the same, to be shown.
    {"browser.download.force_save_internally_handled_attachments", "true"},
    {"privacy.resistFingerprinting", "true"},
    {"webgl.disabled", "true"},
    {"geo.enabled", "false"},
    {"browser.shell.checkDefaultBrowser", "false"},
    {"browser.aboutwelcome.enabled", "false"},
    {"datareporting.policy.dataSubmissionEnabled", "false"},
    {"termsofuse.bypassNotification", "true"},
}};

// The rest are for a browser that nothing confines. Most concern Windows, whose own services go
// round a browser's proxy, and tell who the user is.
constexpr std::array kUnconfinedChromiumFlags{
    // Or a site or proxy that asks is given the Windows account's name and a hash of its password.
    "--auth-server-allowlist=nobody.invalid",
    // Some voices speak through a server.
    "--disable-speech-api",
    "--disable-speech-synthesis-api",
    "--disable-breakpad",
    "--disable-crash-reporter",
    "--disable-domain-reliability",
};

// No file://, which Windows fetches from another machine, and no scheme that starts a program.
constexpr std::string_view kUnconfinedChromiumSettings = R"({
  "policy": {"url_blocklist": ["*"],
             "url_allowlist": ["http://*", "https://*", "ws://*", "wss://*", "about:*", "blob:*",
                               "data:*", "chrome://*", "chrome-extension://*", "chrome-untrusted://*"]}
})";
constexpr std::string_view kUnconfinedChromiumState = R"({"auth": {"schemes": "basic,digest"}})";

constexpr auto kUnconfinedFirefoxSettings =
    std::to_array<std::pair<std::string_view, std::string_view>>({
        // Windows fetches a UNC path itself, and signs in to its server.
        {"network.file.disable_unc_paths", "true"},
        // Links such as mailto: and search-ms: start other programs.
        {"network.protocol-handler.external-default", "false"},
        {"network.protocol-handler.external.mailto", "false"},
        {"network.protocol-handler.external.ms-windows-store", "false"},
        {"network.notify.checkForProxies", "false"},
        {"network.webtransport.enabled", "false"},
        // Each would give the Windows account's name, a hash of its password, or a token.
        {"network.auth.use-sspi", "false"},
        {"network.auth.private-browsing-sso", "false"},
        {"network.automatic-ntlm-auth.allow-proxies", "false"},
        {"network.negotiate-auth.allow-proxies", "false"},
        {"network.http.windows-sso.enabled", "false"},
        {"network.http.microsoft-entra-sso.enabled", "false"},
        // An employer's certificates name the user, and its roots could stand in for a site.
        {"security.osclientcerts.autoload", "false"},
        {"security.enterprise_roots.enabled", "false"},
        {"security.certerrors.mitm.auto_enable_enterprise_roots", "false"},
        // Windows does these, and may go to a server for each.
        {"security.webauth.webauthn", "false"},
        {"media.eme.enabled", "false"},
        {"media.webspeech.synth.enabled", "false"},
        // Programs of their own send these.
        {"app.update.BITS.enabled", "false"},
        {"default-browser-agent.enabled", "false"},
        {"toolkit.telemetry.shutdownPingSender.enabled", "false"},
        {"datareporting.healthreport.uploadEnabled", "false"},
        // No add-on that another program has registered.
        {"extensions.enabledScopes", "5"},
        // Windows would keep these, or open the profile again after a restart.
        {"browser.download.manager.addToRecentDocs", "false"},
        {"browser.taskbar.lists.enabled", "false"},
        {"toolkit.winRegisterApplicationRestart", "false"},
    });

// Neither browser can be told to trust all of .lantern as it does HTTPS, so each is told of one
// site.
struct Site {
  std::string host;
  // Its address without any subdomain, or else its name.
  std::string domain;
  // With its colon, or empty.
  std::string port;
};

Site site_of(const std::string& url) {
  const std::string_view rest = std::string_view(url).substr(url.find("//") + 2);
  const std::string_view place = rest.substr(0, rest.find_first_of("/?#"));
  const std::string host = lower_case(std::string(place.substr(0, place.find(':'))));
  const auto parsed = parse_address(host);
  const auto* key = std::get_if<ServiceKey>(&parsed);
  const std::string domain = key != nullptr ? format_address(*key) : host;
  return {host, domain, std::string(place.substr(host.size()))};
}

// No name is ever looked up. Chromium asks a site for six things at a time through each proxy, so
// a script gives ours sixteen names. Tunnels keep to one, or each would need its own handshake.
// Where a script fails, or for localhost, Chromium dials by itself. So only a confined one gets it,
// which can then resolve nothing but those names, and the start page does not.
std::vector<std::string> chromium_routes(const BrowserSetup& setup, const Site& site) {
  const std::string fixed = "--proxy-server=http://" + setup.proxy.to_string();
  if (!setup.is_confined || site.host.ends_with(".localhost"))
    return {fixed, "--host-resolver-rules=MAP * ^NOTFOUND, EXCLUDE 127.0.0.1"};
  const std::string script = fmt::format(
      R"(let turn = 0;
         function FindProxyForURL(url) {{
           return `PROXY p${{url.startsWith("http:") ? turn++ % 16 : 0}}.proxy.invalid:{}`;
         }})",
      setup.proxy.port);
  return {fixed, "--host-resolver-rules=MAP *.proxy.invalid 127.0.0.1, MAP * ^NOTFOUND",
          "--proxy-pac-url=data:;base64," + base64(bytes_of(script))};
}

std::vector<std::string> chromium_flags(const BrowserSetup& setup, const Site& site) {
  make_private_folder(setup.profile / "Default");
  Json settings = Json::parse(kChromiumSettings);
  settings["selectfile"]["last_directory"] = home_folder().string();
  settings["savefile"]["default_directory"] = home_folder().string();
  std::vector<std::string> flags(kChromiumFlags.begin(), kChromiumFlags.end());
  if (!setup.is_confined) {
    flags.insert(flags.end(), kUnconfinedChromiumFlags.begin(), kUnconfinedChromiumFlags.end());
    settings.update(Json::parse(kUnconfinedChromiumSettings));
    replace_file(setup.profile / "Local State", bytes_of(kUnconfinedChromiumState));
  }
  replace_file(setup.profile / "Default" / "Preferences", bytes_of(json_line(settings)));
  std::ranges::move(chromium_routes(setup, site), std::back_inserter(flags));
  flags.push_back(
      fmt::format("--unsafely-treat-insecure-origin-as-secure="
                  "http://{0},http://{0}{1},ws://{0},ws://{0}{1},*.{0}",
                  site.domain, site.port));
  flags.push_back("--user-data-dir=" + setup.profile_inside.string());
  return flags;
}

std::vector<std::string> firefox_flags(const BrowserSetup& setup, const Site& site) {
  std::string text;
  const auto set = [&](std::string_view name, const auto& value) {
    text += fmt::format("user_pref(\"{}\", {});\n", name, value);
  };
  for (const auto& [name, value] : kFirefoxSettings) set(name, value);
  if (!setup.is_confined) {
    for (const auto& [name, value] : kUnconfinedFirefoxSettings) set(name, value);
  }
  set("network.proxy.http_port", setup.proxy.port);
  set("network.proxy.ssl_port", setup.proxy.port);
  set("dom.securecontext.allowlist", json_line(fmt::format("{},{}", site.host, site.domain)));
  set("dom.input.fallbackUploadDir", json_line(home_folder().string()));
  set("browser.download.lastDir", json_line(home_folder().string()));
  make_private_folder(setup.profile);
  replace_file(setup.profile / "user.js", bytes_of(text));
  return {"--no-remote", "--profile", setup.profile_inside.string()};
}

// Firefox opens no data: URL from its command line, and an unconfined Chromium no file.
std::string first_page(const BrowserSetup& setup, bool firefox) {
  if (setup.notice.empty()) return setup.url;
  if (!firefox) return "data:text/html," + percent_encoded(setup.notice);
  constexpr std::string_view kName = "notice.html";
  replace_file(setup.profile / kName, bytes_of(setup.notice));
  return (setup.profile_inside / kName).string();
}

}  // namespace

std::optional<BrowserKind> kind_of_browser(const Path& program) {
  const std::string name = lower_case(program.filename().string());
  if (name.find("firefox") != std::string::npos) return BrowserKind::kFirefox;
  if (name.find("chrom") != std::string::npos) return BrowserKind::kChromium;
  return std::nullopt;
}

std::vector<std::string> prepare_browser(const BrowserSetup& setup) {
  const bool firefox = kind_of_browser(setup.program) == BrowserKind::kFirefox;
  std::vector<std::string> command =
      (firefox ? firefox_flags : chromium_flags)(setup, site_of(setup.url));
  command.insert(command.begin(), setup.program.string());
  command.insert(command.end(), setup.flags.begin(), setup.flags.end());
  command.push_back(first_page(setup, firefox));
  return command;
}

}  // namespace lh
