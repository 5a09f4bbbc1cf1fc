#include "drop/downloaders.h"

#include "crypto/text.h"

namespace lh::drop {
namespace {

constexpr Downloader kPlayer{Downloader::Resumes::kNever};

// By the start of User-Agent.
constexpr auto kKnown = std::to_array<std::pair<std::string_view, Downloader>>({
    {"aria2/", {Downloader::Resumes::kWithAnyRange}},
    {"rclone/", {Downloader::Resumes::kNever, true}},
    {"lftp/", {.mirrors = true}},
    {"wget", {.mirrors = true}},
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
