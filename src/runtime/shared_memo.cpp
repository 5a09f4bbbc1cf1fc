#include "runtime/shared_memo.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdlib>

#include "base/files.h"

namespace lh {
namespace {

class SharedMemo final : public Memo {
 public:
  SharedMemo(Path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}
  SharedMemo(const SharedMemo&) = delete;
  SharedMemo& operator=(const SharedMemo&) = delete;
  ~SharedMemo() override {
    if (size() == 0) unlink(path_.c_str());
    close(descriptor_);
  }

  Bytes read() const override {
    Bytes bytes(size());
    bytes.resize(std::max<ssize_t>(pread(descriptor_, bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }
  void write(ByteSpan bytes) override {
    if (ftruncate(descriptor_, 0) != 0 || pwrite(descriptor_, bytes.data(), bytes.size(), 0) < 0)
      unlink(path_.c_str());
  }

 private:
  std::size_t size() const { return std::max<off_t>(lseek(descriptor_, 0, SEEK_END), 0); }

  const Path path_;
  const int descriptor_;
};

}  // namespace

std::unique_ptr<Memo> open_shared_memo(std::string_view name) {
  const char* folder = secure_getenv("RUNTIME_DIRECTORY");
  const Path path = Path(folder != nullptr ? folder : "/dev/shm") / name;
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
  if (descriptor < 0) return nullptr;
  struct stat file {};
  struct statfs system {};
  if (flock(descriptor, LOCK_EX | LOCK_NB) == 0 && fstat(descriptor, &file) == 0 &&
      file.st_uid == geteuid() && file.st_nlink == 1 && fstatfs(descriptor, &system) == 0 &&
      system.f_type == TMPFS_MAGIC) {
    return std::make_unique<SharedMemo>(path, descriptor);
  }
  close(descriptor);
  return nullptr;
}

}  // namespace lh
