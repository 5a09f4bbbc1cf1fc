#include "runtime/open_files.h"

#include "runtime/loop.h"

namespace lh {

std::size_t OpenFiles::usable() const { return less(loop_.open_file_limit(), kOwn); }

OpenFiles::Lease OpenFiles::take_for(const std::string& service) {
  Lease place = last_.take(service, left(), for_streams());
  if (!place) return nullptr;
  return std::make_shared<std::pair<Lease, Lease>>(take(), std::move(place));
}

}  // namespace lh
