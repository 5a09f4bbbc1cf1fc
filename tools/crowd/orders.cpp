#include "orders.h"

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json.h"

namespace lh::crowd {
namespace {

Duration seconds(const Json& json) { return scaled(1s, json.get<double>()); }

Traffic read_traffic(const Json& json) {
  const std::string kind = json.at("kind");
  Traffic traffic{.name = json.at("name"),
                  .kind = kind == "visits"   ? Traffic::kVisits
                          : kind == "dead"   ? Traffic::kDead
                          : kind == "stalls" ? Traffic::kStalls
                                             : Traffic::kStreams,
                  .rate = json.at("rate"),
                  .count = json.at("count"),
                  .at = seconds(json.at("at_s")),
                  .until = seconds(json.at("until_s")),
                  .lead_in = seconds(json.at("lead_in_s")),
                  .pause = seconds(json.at("pause_s")),
                  .cold = json.at("cold"),
                  .sizes = json.at("sizes").get<std::vector<std::uint32_t>>()};
  std::vector<double> weights = json.at("weights");
  traffic.size_choice = {weights.begin(), weights.end()};
  weights.clear();
  const double exponent = json.at("zipf");
  for (const Json& block : json.at("to")) {
    traffic.blocks.push_back(
        {Target{block.at("service"), block.at("host")}, block.at("services"), block.at("hosts")});
    for (std::uint32_t i = 0; i < traffic.blocks.back().services; ++i) {
      weights.push_back(std::pow(weights.size() + 1, -exponent));
    }
  }
  traffic.rank_choice = {weights.begin(), weights.end()};
  return traffic;
}

}  // namespace

Target Traffic::target(std::uint32_t rank) const {
  for (const Block& block : blocks) {
    if (rank < block.services) {
      return {block.first.service + rank, block.first.host + rank % block.hosts};
    }
    rank -= block.services;
  }
  return {};
}

Orders Orders::load(const Path& file) {
  try {
    const Json json = Json::parse(std::ifstream(file));
    Orders orders{.clients = json.at("clients"),
                  .wrong_clocks = json.at("wrong_clocks"),
                  .revisit = json.at("revisit"),
                  .usual = json.at("usual"),
                  .rare = json.at("rare")};
    if (json.contains("apart_s")) orders.apart = seconds(json["apart_s"]);
    for (const Json& pair : json.at("hosts_apart_s")) {
      orders.hosts_apart[pair.at(0)] = seconds(pair.at(1));
    }
    for (const Json& pair : json.value("hosts", Json::array())) {
      const auto endpoint = Endpoint::parse(pair.at(1).get<std::string>());
      if (!endpoint || endpoint->is_public())
        throw UsageError(file.string() + ": a host needs a private address and a port");
      orders.hosts[pair.at(0)] = *endpoint;
    }
    for (const Json& each : json.at("traffic")) orders.traffic.push_back(read_traffic(each));
    return orders;
  } catch (const Json::exception& error) {
    throw UsageError(file.string() + ": " + error.what());
  }
}

}  // namespace lh::crowd
