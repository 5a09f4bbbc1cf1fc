#pragma once

#include <map>

#include "base/disk.h"
#include "directory/publication.h"
#include "intro/point_set.h"

namespace lh {

// What a lone public service keeps on disk, so that a restart of its host is only an absence. The
// file may be out of date, so it is used only once directories have shown one of its descriptors.
// See journal/stored-points.md.
struct SavedService {
  static constexpr std::string_view kFormat = "points 1";

  // Names the folder that it was saved in, and that start of the kernel.
  Digest folder;
  std::vector<SavedPoint> points;
  // One for each period. They name its instance.
  std::vector<SavedPublication> publications;
  LH_FIELDS(folder, points, publications)
};

// STATE/points/, with a file for each service. Losing one costs only the quick start, so nothing
// waits for these writes, and one at most is ahead of any other that the host makes. Soon after the
// start it erases those that no service has asked for.
class SavedServices {
 public:
  SavedServices(Scheduler& scheduler, const Path& state, const Secret& host_id);

  // Nothing unless it was saved in this very folder, since the machine last started. So no copy or
  // clone has the points of a live host, which holds its folder's lock.
  std::optional<SavedService> read(const std::string& name);
  void save(const std::string& name, SavedService service);
  void erase(const std::string& name) { want(name, {}); }
  // While this process may yet fail to replace another, the files are that one's, and none changes.
  void hold(bool held);

 private:
  void want(const std::string& name, Bytes content);
  void write_soon();
  void write_next();
  void erase_unclaimed();

  Scheduler& scheduler_;
  const Path state_;
  // Without one, nothing is saved.
  const std::optional<Digest> mark_;
  // Of what each file was last to hold, and what has yet to be written. Empty is no file. One that
  // has only been read has a blank digest.
  std::map<std::string, Digest> wanted_;
  std::map<std::string, Bytes> unwritten_;
  bool held_ = false;
  // While there is any, unless they are held.
  std::optional<Timer> writer_;
  Timer sweep_{scheduler_};
  Lifetime lifetime_;
};

}  // namespace lh
