#pragma once

#include "sandbox/enclosure.h"

namespace lh {

// Hides the machine from a program in an Enclosure: its name, its addresses and its processes, and
// the daemons that would look a name up for the program or run something outside for it. /run is
// empty but for its folders, the system log and `kept`.
//
// A mount is lost when its file is replaced outside, as resolv.conf is by a DHCP client, and goes
// stale when a daemon makes its socket anew. So each is checked ten times a second, and made again.
class PrivateMounts {
 public:
  // Throws Error.
  PrivateMounts(SystemLoop& loop, const Enclosure& enclosure, std::vector<Path> kept);

 private:
  struct Binding {
    // Inside, or in the machine's own /run.
    const FileDescriptor* folder = nullptr;
    Path source;
    Path target;
  };

  bool is_stale(const Binding& binding) const;
  void bind(const Binding& binding) const;
  void renew();

  const Enclosure& enclosure_;
  FileDescriptor root_;
  FileDescriptor machines_run_;
  std::vector<Binding> bindings_;
  Timer next_look_;
};

}  // namespace lh
