#pragma once

#include <variant>

#include "http/http_message.h"
#include "launcher/pasted_url.h"

namespace lh::launcher {

// How far the client has got.
struct Joining {
  enum Step : std::uint8_t { kFindingRelays, kBuildingPaths, kReady };
  Step step = kFindingRelays;
  // Why it is taking long, if it is.
  std::string trouble;
};

// The page that asks for an address. It is its browser's only proxy and leads to no site, so no
// site ever runs beside it: each gets a browser of its own. It remembers no address, and has no
// script.
class StartPage {
 public:
  // A browser sends this name to its proxy, and never to DNS.
  static constexpr std::string_view kUrl = "http://lanternhouse.localhost/";

  struct Network {
    std::string fingerprint;
    std::function<Joining()> joining;
    // Starts a browser at that URL. Throws Error.
    std::function<void(const SiteUrl&)> open;
  };
  // In place of a network: why there is none.
  using Failure = std::string;

  StartPage(std::variant<Network, Failure> network, bool is_confined);

  // As PageServer::Site.
  std::string operator()(const HttpMessage& request, const std::optional<std::string>& body) const;

 private:
  std::string form(const Network& network, std::string_view typed, std::string_view notice) const;
  std::string submit(const Network& network, const std::optional<std::string>& body) const;

  std::variant<Network, Failure> network_;
  bool is_confined_;
  // The form's action, which no other page can know.
  std::string secret_path_;
};

}  // namespace lh::launcher
