#pragma once

#include "base/files.h"
#include "drop/exchange.h"
#include "drop/kept_parts.h"
#include "drop/progress.h"

namespace lh::drop {

// The site of `receive`: a form at /, which posts a message and files, and PUT /NAME. It shows
// nothing of what the folder holds.
struct Inbox {
  Path folder;
  std::string title;
  // Of one request's message and files together.
  std::uint64_t most_bytes;
  Progress& progress;
  // A file is whole and on the disk. Any thread calls it.
  std::function<void(const Path&)> on_received;
  // An upload was cut, or could not be stored. Any thread calls it.
  std::function<void(std::string_view why)> on_failed;
  std::shared_ptr<KeptParts> kept = std::make_shared<KeptParts>();
  // How much had come of the last upload that found no room, until `check` has found some.
  std::shared_ptr<std::atomic<std::uint64_t>> refused =
      std::make_shared<std::atomic<std::uint64_t>>();

  // Throws what keeps it from storing any tip. Any thread calls it.
  void check() const;
  // At the start. It deletes what a crash has left, and notes each tip that it cut.
  void tidy() const;
  void operator()(Exchange& exchange) const;
};

}  // namespace lh::drop
