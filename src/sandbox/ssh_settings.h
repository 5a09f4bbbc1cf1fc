#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace lh {

// The files that the machine's settings of `ssh` include, with their text. Only those count that
// root alone can have put there. No path has a link before its last part.
std::map<std::filesystem::path, std::string> included_ssh_settings();

}  // namespace lh
