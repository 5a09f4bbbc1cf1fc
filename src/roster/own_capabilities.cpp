// In a file of its own, so that a test can link a later release's list in its place.
#include "roster/capabilities.h"

namespace lh {

std::vector<NamedCapability> own_capabilities() {
  return {{Capability::kBase, "base"},
          {Capability::kFixes1, "fixes1"},
          {Capability::kSteady, "steady"},
          {Capability::kFixes2, "fixes2"}};
}

}  // namespace lh
