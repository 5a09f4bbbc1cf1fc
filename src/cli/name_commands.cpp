// `name ...`: the commands that change a running client's names.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/name_count.h"
#include "cli/request_command.h"
#include "control/ask.h"
#include "door/addresses.h"

namespace lh {
namespace {

std::string describe_name(const Json& name) {
  return name.at("name").get<std::string>() + " " + name.at("address").get<std::string>();
}

std::string describe_list(const Json& list) {
  return fmt::format("list '{}' from {}: {}, serial {}{}", list.at("label").get<std::string>(),
                     list.at("address").get<std::string>(), count_of_names(list.at("count")),
                     list.at("serial").dump(),
                     list.contains("trouble") ? "; not updated: " + list.value("trouble", "") : "");
}

std::string describe_all(const Json& answer) {
  std::vector<std::string> rows;
  for (const Json& name : answer.value("names", Json::array())) rows.push_back(describe_name(name));
  for (const Json& list : answer.at("lists")) rows.push_back(describe_list(list));
  if (rows.empty()) return answer.contains("names") ? "no names" : "no lists";
  return fmt::format("{}", fmt::join(rows, "\n"));
}

// Its operands are the fields of its request.
Command client_request(const std::string& verb, std::string summary, const std::string& example,
                       const std::vector<Option>& operands,
                       const std::function<std::string(const Json&)>& describe = {}) {
  return asking({"name " + verb, std::move(summary),
                 fmt::format("lanternhouse name {}{}", verb, example), operands},
                "client", "name-" + verb, describe, kPatienceForList);
}

Option name_operand() { return operand("name", "NAME", "Up to 32 letters, digits and hyphens"); }
Option label_operand() { return operand("label", "LABEL", "Your name for the list"); }

}  // namespace

Command name_add_command() {
  return client_request("add", "Have a running client lead NAME.lantern to an address.",
                        " wiki ADDRESS", {name_operand(), address_operand()}, describe_name);
}

Command name_remove_command() {
  return client_request("remove", "Erase one of a running client's own names.", " wiki",
                        {name_operand()});
}

Command name_list_command() {
  return client_request("list", "Print a running client's names, and the lists that it follows.",
                        "", {}, describe_all);
}

Command name_follow_command() {
  return client_request("follow",
                        "Follow the names that a service publishes, as NAME.LABEL.lantern.",
                        " paper ADDRESS", {label_operand(), address_operand()}, describe_list);
}

Command name_unfollow_command() {
  return client_request("unfollow", "Stop following a list, and erase it.", " paper",
                        {label_operand()});
}

Command name_refresh_command() {
  return client_request("refresh", "Fetch every followed list now.", "", {}, describe_all);
}

}  // namespace lh
