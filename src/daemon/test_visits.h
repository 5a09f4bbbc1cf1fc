#pragma once

#include "base/json.h"
#include "roster/network_file.h"
#include "runtime/loop.h"

namespace lh {

// An authority's view of the network as a user has it: an ordinary client, which makes a first
// visit now and then to an ordinary host's throwaway service. Neither stores anything, since an
// authority has no place to hide, and nothing tells which relays they use.
class TestVisits {
 public:
  TestVisits(Loop& loop, const NetworkFile& network);
  ~TestVisits();

  // See VisitTally.
  Json status() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lh
