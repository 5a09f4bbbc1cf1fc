#include <fmt/format.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "crypto/key_file.h"
#include "daemon/motions.h"
#include "feed/enrolment.h"
#include "roster/parameters.h"
#include "wire/codec.h"

namespace lh {
namespace {

using Words = std::vector<Setting>;

NodeId id_in(const Setting& word) {
  const auto id = parse_key<NodeId>(word.text());
  if (!id) word.fail("an id is 64 hexadecimal digits, as 'network status' shows it");
  return *id;
}

wire::Motion set_admission(const Words& words) {
  const auto* const found = std::ranges::find(kAdmissions, words[1].word());
  if (found == kAdmissions.end()) words[1].fail("'admit' takes 'capped', 'approved' or 'all'");
  return wire::SetAdmission{static_cast<RelayAdmission>(found - kAdmissions.begin())};
}

// With no zone it is UTC, so that operators in different places vote for the same moment.
WallTime time_in(const Setting& word) {
  std::string text = word.word();
  for (const std::string_view zone : {"z", "utc"}) {
    if (text.ends_with(zone)) text.erase(text.size() - zone.size());
  }
  std::ranges::replace(text, 't', ' ');
  for (const char* format : {"%F ", "%F %R ", "%F %T ", "%F %R %z", "%F %T %z"}) {
    std::tm parts{};
    const char* rest = strptime(text.c_str(), format, &parts);
    if (rest == nullptr || *rest != '\0') continue;
    const std::tm given = parts;
    const std::time_t seconds = timegm(&parts) - given.tm_gmtoff;
    if (parts.tm_mday == given.tm_mday && seconds > 0) return WallTime(seconds * 1s);
  }
  word.fail("give a time such as 2030-01-31T12:00Z, or 'soon' or 'never'");
}

std::optional<std::uint64_t> value_in(const Setting& word, ParameterKey key) {
  if (word.word() == format_value(key, std::nullopt)) return unset_value(key);
  if (is_scheduled(key)) return word.word() == "soon" ? kSoon : value_from(time_in(word));
  if (key == ParameterKey::kProbation) return word.duration().count();
  // A bare number is in kB/s, as in the network file.
  if (key == ParameterKey::kMostWeight &&
      word.word().find_first_not_of("0123456789") != std::string::npos) {
    return word.rate() / 1000;
  }
  return word.number(0, INT64_MAX);
}

wire::Motion set_parameter(const Words& words) {
  std::string name = words[1].word();
  std::ranges::replace(name, '-', '_');
  // Every key, since a vote that a later release cast must be withdrawn by this one's name for it.
  for (unsigned number = 0; number <= UINT16_MAX; ++number) {
    const auto key = static_cast<ParameterKey>(number);
    if (name_of(key) == name) return wire::SetParameter{key, value_in(words[2], key)};
  }
  std::vector<std::string> names;
  for (const ParameterKey key : known_keys()) names.push_back(name_of(key));
  words[1].fail(fmt::format("'set' takes one of {}", fmt::join(names, ", ")));
}

struct Form {
  std::string_view words;
  std::string_view help;
  wire::Motion (*make)(const Words&);
};

// clang-format off
constexpr std::array<Form, 11> kForms{{
  {"add CARD", "Add an authority, or move one to new addresses",
   [](const Words& w) -> wire::Motion { return wire::ReplaceAuthority{{}, load_card(w[1].path())}; }},
  {"remove ID", "Remove an authority",
   [](const Words& w) -> wire::Motion { return wire::ReplaceAuthority{id_in(w[1]), {}}; }},
  {"replace ID CARD", "Do both in one step",
   [](const Words& w) -> wire::Motion {
     return wire::ReplaceAuthority{id_in(w[1]), load_card(w[2].path())}; }},
  {"bar ID", "Keep a relay out",
   [](const Words& w) -> wire::Motion { return wire::BarRelay{id_in(w[1]), true}; }},
  {"unbar ID", "Let it back in",
   [](const Words& w) -> wire::Motion { return wire::BarRelay{id_in(w[1]), false}; }},
  {"approve ID", "Approve a relay",
   [](const Words& w) -> wire::Motion { return wire::ApproveRelay{id_in(w[1]), true}; }},
  {"unapprove ID", "Take the approval back",
   [](const Words& w) -> wire::Motion { return wire::ApproveRelay{id_in(w[1]), false}; }},
  {"family ID NAME", "Put a relay in a family, whatever it declares",
   [](const Words& w) -> wire::Motion {
     return wire::SetFamily{id_in(w[1]), family_named(w[2].word())}; }},
  {"unfamily ID", "Go back to what it declares",
   [](const Words& w) -> wire::Motion { return wire::SetFamily{id_in(w[1]), {}}; }},
  {"admit WHICH", "Unapproved relays: middles only (capped), none (approved), any role (all)",
   set_admission},
  {"set KEY VALUE", "Set most_weight, probation, start.CAPABILITY or require.CAPABILITY",
   set_parameter},
}};
// clang-format on

wire::Motion read_motion(const Words& words) {
  for (const Form& form : kForms) {
    if (!form.words.starts_with(words[0].word() + " ")) continue;
    if (std::ssize(words) != std::ranges::count(form.words, ' ') + 1) {
      words[0].fail(fmt::format("write '{}'", form.words));
    }
    return form.make(words);
  }
  words[0].fail("there is no such motion; see 'lanternhouse authority vote --help'");
}

int run_vote(const Arguments& arguments) {
  const Json request{{"command", "vote"},
                     {"motion", to_hex(wire::encode(read_motion(arguments.all("motion"))))},
                     {"withdraw", arguments.flag("withdraw")}};
  return print_answer(arguments, ask(arguments["state"].path(), request));
}

}  // namespace

Command authority_vote_command() {
  std::string summary =
      "Have a running authority vote on the authorities, a relay or a parameter.\n"
      "A motion is carried once more than two thirds have voted for it. It is one of:\n";
  for (const Form& form : kForms) summary += fmt::format("\n  {:<20}{}", form.words, form.help);
  return {.name = "authority vote",
          .summary = summary,
          .example =
              "lanternhouse authority vote --state ./authority replace ID new.card\n"
              "lanternhouse authority vote --state ./authority bar ID\n"
              "lanternhouse authority vote --state ./authority set most_weight 50MB/s",
          .options = {{"motion", "MOTION", "As above", Option::kOperands, "", true},
                      {"withdraw", "", "Take a vote back, and wait to see if that was in time",
                       Option::kSwitch},
                      state_option("authority"),
                      json_option()},
          .run = run_vote};
}

}  // namespace lh
