#pragma once

#include "drop/exchange.h"
#include "drop/progress.h"
#include "drop/versions.h"

namespace lh::drop {

// The answer to a request for one shared file: all of it, the ranges asked for, or a refusal if
// they might be joined to bytes of another version.
struct Download {
  // Throws Error if the file changes or cannot be read.
  void answer(Exchange& exchange, Progress& progress) const;

  std::string name;
  int file;
  Version& version;
  // The path had the version's tag in it.
  bool tagged;
};

}  // namespace lh::drop
