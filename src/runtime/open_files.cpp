#include "runtime/open_files.h"

#include "runtime/loop.h"

namespace lh {

std::size_t OpenFiles::usable() const { return less(loop_.open_file_limit(), kOwn); }

}  // namespace lh
