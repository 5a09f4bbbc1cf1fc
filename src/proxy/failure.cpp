#include "proxy/failure.h"

namespace lh {
namespace {

// In the order of Fault.
constexpr std::array<FaultInfo, static_cast<std::size_t>(Fault::kMaxValue) + 1> kFaults{{
    {"not_found", 0x04, 0xf0, 404, "Nobody is running this site",
     "No service has announced itself at this address.",
     "Check the address with whoever gave it to you. If it is right, the service is switched off: "
     "try again later."},
    {"bad_descriptor", 0x01, 0xf1, 502, "The site's directions are not valid",
     "The directions to this service were damaged or forged, so they were not followed.",
     "Try again later. If it goes on, tell the people who run the service."},
    {"offline", 0x04, 0xf2, 502, "The site is offline",
     "The service was running recently, but has stopped or lost its connection.",
     "Try again in a few minutes."},
    {"rendezvous_failed", 0x01, 0xf3, 502, "The connection could not be completed",
     "The service was reached, but the meeting with it failed.", "Try again."},
    {"key_missing", 0x02, 0xf4, 403, "This site is private",
     "The service is private, and this client has no key for it.",
     "Make a key with 'lanternhouse client key ADDRESS', and ask the people who run the service "
     "to authorise it."},
    {"key_rejected", 0x02, 0xf5, 403, "This site did not accept your key",
     "The service is private, and does not accept this client's key.",
     "The key may have been revoked. Ask the people who run the service to authorise it."},
    {"bad_address", 0x02, 0xf6, 400, "This address is mistyped",
     "This is not a valid .lantern address.",
     "Copy the address again. It has 56 letters and digits before .lantern. Do not try it in an "
     "ordinary browser, or search for it: that would show others where you go."},
    {"timeout", 0x03, 0xf7, 504, "No answer came in time", "The visit got no answer in time.",
     "Try again. If no site opens, 'lanternhouse status' says "
     "why. A network that blocks connections needs one of the settings reachable-ports, "
     "upstream-proxy and bridge."},
    {"busy", 0x06, 0xf8, 503, "The site is busy",
     "The service has more visitors than it can take at the moment.",
     "Wait a little, and try again."},
    {"no_quorum", 0x03, 0x03, 504, "The site could not be looked up",
     "Too few of the relays that know the way to this address answered.",
     "Try again in a minute. If no site opens, 'lanternhouse status' says why."},
    {"refused", 0x05, 0x05, 502, "The site refused the connection",
     "The service is running, but this port is closed or the program behind it is down.",
     "Check the port, and whether the link should begin with http or https."},
    {"not_lantern", 0x02, 0x02, 403, "Only .lantern sites can be opened here",
     "This is not a .lantern address, so it was neither looked up nor contacted.",
     "If you meant a .lantern site, check what you typed, and do not try it anywhere else: that "
     "would show others where you go. Ordinary sites and searches need an ordinary browser."},
    {"client_full", 0x01, 0x01, 503, "Too many connections at once",
     "This client already has as many visits or open files as it is allowed.",
     "Close some connections, and try again."},
    {"overloaded", 0x01, 0x01, 503, "The network is overloaded",
     "This machine, or the relays that it uses, had no time for another visit.",
     "Wait a little, and try again."},
    {"upgrade", 0x01, 0x01, 502, "Lanternhouse needs an upgrade",
     "This release of Lanternhouse is too old for the network or the site, and needs an upgrade.",
     "Install the newest release from where you got this one, and start it again. Your keys and "
     "settings are kept."},
    {"asleep", 0x03, 0x03, 503, "Lanternhouse is asleep",
     "This client has been put to sleep, so the request was not sent.",
     "Run 'lanternhouse wake', and try again."},
    {"retired", 0x04, 0x04, 410, "This address has been retired",
     "The holder of this address's key has ended it.",
     "Stop using it. Before you trust another in its place, confirm that one with the people who "
     "run the service, by some other way."},
    {"unknown_name", 0x02, 0xf6, 400, "This name is not known",
     "This is neither an address nor a name that can be used here, so nobody was asked for it.",
     "Check it against 'lanternhouse name list'. A window of 'lanternhouse browse' knows only the "
     "name that it was opened with, and the rest of that list. An address has 56 letters and "
     "digits before .lantern."},
    {"stale_list", 0x04, 0x04, 502, "This name could not be confirmed",
     "The list that this name is on could not be fetched, so its address may have been withdrawn.",
     "Try again later: the client keeps asking for the list. 'lanternhouse name list' shows the "
     "last address: before you use it, confirm it with the people who run the service."},
}};

}  // namespace

const FaultInfo& describe(Fault fault) { return kFaults[static_cast<std::size_t>(fault)]; }

std::string Failure::public_message() const {
  const std::string meaning(describe(fault).meaning);
  if (!moved_to.empty()) return meaning + " The notice names " + moved_to + " in its place.";
  return detail.empty() ? meaning : meaning + " " + detail;
}

std::string Failure::message() const {
  return trouble.empty() ? public_message() : public_message() + " " + trouble;
}

// Spread out, so that those who were turned away together do not return together.
Failure busy_failure(Random& random, Duration pause) {
  return {.fault = Fault::kBusy,
          .retry_after = std::chrono::ceil<std::chrono::seconds>(pause + random.between(1s, 5s))};
}

}  // namespace lh
