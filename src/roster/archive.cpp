#include "roster/archive.h"

#include "base/error.h"
#include "base/log.h"
#include "wire/stored.h"

namespace lh {
namespace {

// Half of what a chain remembers, so that a page can be written late.
constexpr Height kPageLength = 128;
// Half a year of a quiet network. Then the oldest is overwritten.
constexpr Height kPages = 16384;

struct Page {
  static constexpr std::string_view kFormat = "history 1";
  Digest network;
  wire::Update headers;
  LH_FIELDS(network, headers)
};

}  // namespace

Archive::Archive(Scheduler& scheduler, Path folder, const Chain& chain)
    : scheduler_(scheduler),
      folder_(std::move(folder)),
      chain_(chain),
      next_page_(chain.roster()->height() / kPageLength) {}

Path Archive::path_of(Height page) const { return folder_ / std::to_string(page % kPages); }

void Archive::note() {
  const Height open = chain_.roster()->height() / kPageLength;
  for (Height page = open; page > next_page_ && chain_.head_at(page * kPageLength - 1);) {
    const Page full{chain_.network(), chain_.headers_above(--page * kPageLength)};
    const auto write = [path = path_of(page), content = wire::stored_form(full)] {
      make_private_folder(path.parent_path());
      replace_file(path, content);
    };
    run_on_disk(scheduler_, write, [](const auto& failure) {
      if (failure) log::warning("cannot keep the roster's history: {}", *failure);
    });
  }
  next_page_ = open;
}

Bytes Archive::evidence_against(Height height, const Digest& head) const {
  if (height == 0 || height > chain_.roster()->height() || chain_.head_at(height) ||
      chain_.forked() || epoch_of(height) != epoch_of(chain_.rank())) {
    return {};
  }
  const auto differs = [&](const wire::Header& header) {
    return header.height == height + 1 && header.parent != head;
  };
  try {
    const auto page = wire::restore<Page>(path_of(height / kPageLength));
    if (page && page->network == chain_.network() &&
        (differs(page->headers.head.header) ||
         std::ranges::any_of(page->headers.ancestors, differs))) {
      return wire::encode(page->headers);
    }
  } catch (const Error& error) {
    log::debug("{}", error.what());
  }
  return {};
}

}  // namespace lh
