#pragma once

#include "http/http_message.h"

namespace lh::drop {

// What the program behind a request does with the answer. HTTP has no way to say it, so this goes
// by the program's name. A false name can spoil only that visitor's own copy.
struct Downloader {
  // Which of its ranges may be for a file that it found on its disk.
  enum class Resumes : std::uint8_t { kNever, kWithOpenRange, kWithLastPart, kWithAnyRange };

  static Downloader of(const HttpMessage& request);

  // No resume can do without the file's last part.
  Resumes resumes = Resumes::kWithLastPart;
  // It saves every link of a page, under the link's name.
  bool mirrors = false;
  // It passes over a file that it has, unless the size or the date differs.
  bool needs_date = false;
  // Told to continue, these take any file of the right size for whole: one if it has learnt that
  // size by HEAD, and one unless it is given a checksum.
  bool trusts_head_size = false;
  bool needs_checksum = false;
};

}  // namespace lh::drop
