#pragma once

#include "base/allowance.h"
#include "base/expiring.h"
#include "runtime/loop.h"
#include "wire/session.h"

namespace lh {

// A host's open files, as room for streams. A greeting that promises a stream reserves one, since
// the client tells its application of success before the host hears of the stream.
class StreamRoom {
 public:
  explicit StreamRoom(Loop& loop);

  // One service's use of it. A service that has many streams leaves the last files to the others.
  class Part {
   public:
    explicit Part(StreamRoom& room) : room_(room) { ++room_.parts_; }
    Part(const Part&) = delete;
    Part& operator=(const Part&) = delete;
    ~Part() { --room_.parts_; }

    // Beyond what is reserved. If there is none, that is logged.
    bool any_left() const { return has_more_than(0); }
    // Beyond the last tenth of the files. Those are only for each session's first stream, so that a
    // few sessions cannot take them all.
    bool any_to_spare() const;
    // Null unless there is any to spare, or any left for one that is `due` a file.
    OpenFiles::Lease take(bool due);
    // Visitors who never speak can so hold no more than half of the room, and only for seconds.
    bool can_reserve() const { return room_.reserved_.size() + 1 < left(); }

   private:
    std::size_t left() const;
    bool has_more_than(std::size_t kept) const;

    StreamRoom& room_;
    // Each of its streams has a copy.
    OpenFiles::Lease streams_ = std::make_shared<char>();
  };

  // It keeps a file, or else that `place` in a ListenerRoom.
  void reserve(const wire::SessionId& session, OpenFiles::Lease place = nullptr);
  bool is_reserved(const wire::SessionId& session) const {
    return reserved_.find(session) != nullptr;
  }
  void release(const wire::SessionId& session) { reserved_.take(session); }

 private:
  Loop& loop_;
  OpenFiles& files_;
  Expiring<wire::SessionId, OpenFiles::Lease> reserved_;
  std::size_t parts_ = 0;
  Allowance<> warnings_{1min, 1};
};

// The room of a server in this process whose streams take no file: its backlog.
class ListenerRoom {
 public:
  // Visitors may keep streams that the application has long closed, so these too have a limit.
  static constexpr std::size_t kMostStreams = 65536;

  explicit ListenerRoom(std::function<std::size_t()> backlog_left)
      : backlog_left_(std::move(backlog_left)) {}

  // Beyond the places that are kept.
  std::size_t left() const;
  bool has_stream_left() const { return count(streams_) < kMostStreams; }
  // As StreamRoom::Part::can_reserve.
  bool can_reserve() const { return count(coming_) + 1 < left(); }
  // For a stream that has been promised, or is on its way to the backlog.
  OpenFiles::Lease keep_place() { return coming_; }
  // For as long as the stream lasts.
  OpenFiles::Lease count_stream() { return streams_; }

 private:
  static std::size_t count(const OpenFiles::Lease& token) { return token.use_count() - 1; }

  std::function<std::size_t()> backlog_left_;
  OpenFiles::Lease coming_ = std::make_shared<char>();
  OpenFiles::Lease streams_ = std::make_shared<char>();
};

}  // namespace lh
