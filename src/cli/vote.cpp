#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "crypto/key_file.h"
#include "daemon/motions.h"
#include "feed/enrolment.h"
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

struct Form {
  std::string_view words;
  std::string_view help;
  wire::Motion (*make)(const Words&);
};

// clang-format off
constexpr std::array<Form, 10> kForms{{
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
      "Have a running authority vote to change the authorities, or about a relay.\n"
      "A motion is carried once more than two thirds have voted for it. It is one of:\n";
  for (const Form& form : kForms) summary += fmt::format("\n  {:<20}{}", form.words, form.help);
  return {.name = "authority vote",
          .summary = summary,
          .example =
              "lanternhouse authority vote --state ./authority replace ID new.card\n"
              "lanternhouse authority vote --state ./authority bar ID",
          .options = {{"motion", "MOTION", "As above", Option::kOperands, "", true},
                      {"withdraw", "", "Take back a vote that is still waiting", Option::kSwitch},
                      state_option("authority"),
                      json_option()},
          .run = run_vote};
}

}  // namespace lh
