#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace lh {

// The text of each file of root's that the machine's or the user's settings for ssh include, by its
// canonical path. Only what `open` gives for such a path is read.
std::map<Path, std::string> included_ssh_settings(
    const std::function<FileDescriptor(const Path&)>& open);

}  // namespace lh
