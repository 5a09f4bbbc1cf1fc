#pragma once

#include "base/disk.h"
#include "roster/chain.h"

namespace lh {

// An authority's record of the headers that its chain has forgotten. A snapshot would hide a fork
// from a peer that is further behind than those that come with it. It takes at most about 350 MB.
class Archive {
 public:
  Archive(Scheduler& scheduler, Path folder, const Chain& chain);

  // The chain may have grown.
  void note();
  // An encoded wire::Update that shows a peer with that head a fork, if the archive has another
  // head at that height. Otherwise it is empty. It reads the disk.
  Bytes evidence_against(Height height, const Digest& head) const;

 private:
  Path path_of(Height page) const;

  Scheduler& scheduler_;
  const Path folder_;
  const Chain& chain_;
  Height next_page_;
};

}  // namespace lh
