#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "drop/exchange.h"

namespace lh::drop {

// Which parts of files visitors may hold. Any thread may use it.
//
// curl and wget ask for the rest of whatever file has the right name, and do not say which version
// that is. It can be taken for a part of this one only if their own session was just sent as much.
class Downloads {
 public:
  // How far into its file a download has been sent. Zero once it has arrived whole.
  using Reach = std::atomic<std::uint64_t>;

  std::shared_ptr<Reach> begin(const Session& session, const std::string& path,
                               const std::string& tag);
  // Whether that session's last download of the file can have left a part of that size, and no
  // other version has been sent to anybody.
  bool explains(const Session& session, const std::string& path, const std::string& tag,
                std::uint64_t size) const;

 private:
  // An older one is forgotten, and so explains nothing.
  static constexpr std::size_t kMostKept = 4096;
  struct Download {
    Session session;
    std::string tag;
    std::shared_ptr<Reach> reach;
  };

  mutable std::mutex mutex_;
  // The newest is first.
  std::deque<Download> recent_;
  // The tag of each path. Empty once there have been two.
  std::map<std::string, std::string> sent_;
};

}  // namespace lh::drop
