// What an Origin says of itself.

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "circuit/origin.h"

namespace lh {

bool Origin::is_resting() const {
  return began_resting_ && !feeds_.has_heard() && !feeds_.is_failing() && has_route_to_guards();
}

bool Origin::has_route_to_guards() const {
  return std::ranges::all_of(kColours, [this](Colour colour) {
    const RelayInfo* guard = choice_.current(colour);
    return guard != nullptr &&
           std::ranges::any_of(guard->addresses, std::bind_front(&Loop::has_route, &loop_));
  });
}

std::optional<std::string> Origin::trouble() const {
  if (is_asleep()) return "it is asleep";
  if (is_resting()) return std::nullopt;
  const auto amber = trouble(Colour::kAmber);
  return amber ? amber : trouble(Colour::kBlue);
}

std::optional<std::string> Origin::too_old() const {
  if (auto why = roster_.too_old()) return why;
  // Nobody signs a link's versions, so they count only while no guard can be used anyway.
  const auto none_answers = [this](Colour colour) { return choice_.none_answers(colour); };
  if (links_.outdated() && (!feeds_.has_heard() || std::ranges::all_of(kColours, none_answers))) {
    return links_.version_trouble();
  }
  return std::nullopt;
}

std::optional<std::string> Origin::trouble(Colour colour) const {
  if (!feeds_.has_heard()) return with_advice(feeds_.trouble().value_or("no guard has answered"));
  if (roster_.periods().empty()) {
    return feeds_.trouble().value_or("the network has too few relays to have begun");
  }
  if (auto why = roster_.too_new()) return why;
  // Guards that could not be stored are not used.
  const bool lacks_guards = !has_pins() || choice_.none_answers(colour);
  if (lacks_guards && pins_file_ && pins_file_->failure()) return pins_file_->failure();
  if (!has_pins() && saving_pins_) return "it is storing its first guards";
  if (choice_.none_answers(colour)) {
    if (links_.outdated()) return links_.version_trouble();
    const RelayInfo* others_guard = choice_.current(other(colour));
    if (!choice_.none_answers(other(colour)) && links_.quiet_for(others_guard->id)) {
      return with_advice(
          fmt::format("no {} guard answers, though another does; they may be down, full or blocked",
                      name_of(colour)));
    }
    const auto wait = choice_.none_answers(other(colour)) ? feeds_.trouble() : std::nullopt;
    return with_advice(fmt::format("no {} guard answers; check this machine's connection{}",
                                   name_of(colour), wait ? " (" + *wait + ")" : ""));
  }
  if (!of_colour(stems_, colour).works() && !defers_stems(colour))
    return "no circuit could be built yet";
  return std::nullopt;
}

std::string Origin::with_advice(const std::string& trouble) const {
  if (options_.route == nullptr || links_.version_trouble()) return trouble;
  return trouble + "; " + options_.route->advice();
}

Json Origin::status() const {
  const auto& [amber, blue] = contexts_;
  Json status{{"roster_height", roster_->height()},
              {"relays", roster_->count(Purpose::kAny)},
              {"link_round_trip_s", in_seconds(amber.pace.usual(4) + blue.pace.usual(4)) / 8},
              {"circuits", links_.channel_count()},
              {"stems", {{"started", stems_started_}}},
              {"hedges", amber.hedger.spent() + blue.hedger.spent()}};
  if (is_resting()) status["resting"] = true;
  if (const auto notice = roster_.upgrade_notice()) status["upgrade"] = *notice;
  for (const Colour colour : kColours) {
    status["ready_stems"][std::string(name_of(colour))] = ready_stems(colour);
  }
  if (const auto complaint = roster_.clock_complaint()) status["clock"] = *complaint;
  return status;
}

}  // namespace lh
