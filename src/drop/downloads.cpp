#include "drop/downloads.h"

#include <algorithm>

namespace lh::drop {

std::shared_ptr<Downloads::Reach> Downloads::begin(const Session& session, const std::string& path,
                                                   const std::string& tag) {
  const std::lock_guard lock(mutex_);
  std::string& sent = sent_.try_emplace(path, tag).first->second;
  if (sent != tag) sent.clear();
  if (recent_.size() == kMostKept) recent_.pop_back();
  recent_.push_front({session, tag, std::make_shared<Reach>(0)});
  return recent_.front().reach;
}

bool Downloads::explains(const Session& session, const std::string& path, const std::string& tag,
                         std::uint64_t size) const {
  const std::lock_guard lock(mutex_);
  const auto last = std::ranges::find_if(recent_, [&](const Download& download) {
    return download.session == session && download.tag == tag;
  });
  return last != recent_.end() && size <= *last->reach && sent_.at(path) == tag;
}

}  // namespace lh::drop
