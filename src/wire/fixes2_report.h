#pragma once

#include "wire/chain.h"

namespace lh::wire {

// An extension of Report: its author works entries out by the rules that `fixes2` starts. See
// docs/protocol/authority.md.
struct Fixes2Report {
  static constexpr ExtensionTag kTag = may_ignore(2);
  // So that they fit a report's extensions beside the late marks.
  static constexpr std::size_t kMostFailedStores = 896;

  // The last report that its author had from some other authority lacked this extension.
  bool another_lacks_it = false;
  // The directories that say that they cannot store.
  std::vector<Place> failed_stores;
  LH_FIELDS(another_lacks_it, failed_stores)
};

}  // namespace lh::wire
