#include "drop/downloaders.h"

#include "crypto/text.h"

namespace lh::drop {
namespace {

using enum Downloader::Resumes;

constexpr Downloader kPlayer{kNever};

// By the start of User-Agent.
constexpr auto kKnown = std::to_array<std::pair<std::string_view, Downloader>>({
    {"aria2/", {.resumes = kWithAnyRange, .needs_checksum = true}},
    {"curl/", {kWithOpenRange}},
    {"rclone/", {.resumes = kNever, .mirrors = true, .needs_date = true}},
    {"lftp/",
     {.resumes = kWithOpenRange, .mirrors = true, .needs_date = true, .trusts_head_size = true}},
    {"wget", {.resumes = kWithOpenRange, .mirrors = true}},
    {"lavf", kPlayer},  // FFmpeg's library.
    {"libmpv", kPlayer},
    {"mpv", kPlayer},
    {"vlc/", kPlayer},
    {"gstreamer", kPlayer},
});

}  // namespace

Downloader Downloader::of(const HttpMessage& request) {
  const std::string agent = lower_case(request.header("user-agent").value_or(""));
  for (const auto& [name, habits] : kKnown) {
    if (agent.starts_with(name)) return habits;
  }
  return {};
}

}  // namespace lh::drop
