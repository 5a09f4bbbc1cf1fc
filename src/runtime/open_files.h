#pragma once

#include <algorithm>
#include <memory>

#include "base/last_places.h"

namespace lh {

class Loop;

// Shares out a process's limit of open files, so that applications' connections never take the last
// ones. Those are needed to reach guards, to answer `status`, and to tell a connection that it
// cannot be served.
class OpenFiles {
 public:
  // Stands for one file for as long as it lives. Move it: a copy would count as another.
  using Lease = std::shared_ptr<void>;

  OpenFiles(const OpenFiles&) = delete;
  OpenFiles& operator=(const OpenFiles&) = delete;

  // How many more streams there is room for.
  std::size_t left() const { return less(for_streams(), count(streams_)); }
  Lease take() { return streams_; }
  // For a stream to that service. Null if there is no room for it: see LastPlaces.
  Lease take_for(const std::string& service);

  // For a connection that is in its handshake, or is being refused.
  bool can_lend() const { return count(streams_) + count(lent_) < usable(); }
  Lease lend() { return lent_; }

 private:
  // A second count would take the whole limit for its own, so there is only Loop::files.
  friend class Loop;
  explicit OpenFiles(const Loop& loop) : loop_(loop) {}

  // The process's own: standard streams, listeners, guards, the state folder and control sockets.
  static constexpr std::size_t kOwn = 32;

  static std::size_t less(std::size_t all, std::size_t some) { return all - std::min(all, some); }
  static std::size_t count(const Lease& token) { return token.use_count() - 1; }
  std::size_t usable() const;
  std::size_t for_streams() const { return usable() - (usable() / 8); }

  const Loop& loop_;
  Lease streams_ = std::make_shared<char>();
  Lease lent_ = std::make_shared<char>();
  LastPlaces last_;
};

}  // namespace lh
