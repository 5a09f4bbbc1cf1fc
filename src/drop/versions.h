#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "crypto/hash.h"
#include "crypto/sha256.h"

namespace lh::drop {

// What a file held when visitors were sent it. Any thread may use it.
//
// A rename, a link or a chmod stamps a file just as a rewrite that puts back its date does, and a
// write through a mapping may not stamp it at all. So this keeps a digest of each block that has
// been read, and reads them all again after such a stamp, and once before it gives out the block
// that completes the set. Every whole copy needs that block, in whatever order it is fetched.
class Version {
 public:
  static constexpr std::size_t kBlock = std::size_t{256} << 10;
  // Called between the blocks of a long check, which it ends by throwing.
  using Pace = std::function<void()>;
  // When the blocks are compared.
  enum class Look : std::uint8_t { kIfStamped, kOnceMore, kNow };

  Version(const struct stat& facts, std::string tag, const Version* last);

  // It looks random, since a file's dates are no visitor's business.
  const std::string& tag() const { return tag_; }
  // Made up, and later than that of the version before.
  std::time_t date() const { return date_; }
  // No visitor has asked for another version under this name.
  bool is_first() const { return is_first_; }
  std::uint64_t size() const { return size_; }
  // False if a file with those stamps cannot be this version. It reads nothing.
  bool may_be(const struct stat& facts);
  // Whether an open file is this version, as far as `look` goes.
  bool is_in(int file, const Pace& pace, Look look = Look::kIfStamped);
  // The bytes from `at` to the end of their block, in `buffer`. Nothing if the file is no longer
  // this version, and none if it cannot be read.
  std::optional<ByteSpan> read(int file, std::uint64_t at, Bytes& buffer, const Pace& pace);
  // Its SHA-256, unless `read` fails. If `pace` ends it, the next call goes on from there.
  std::optional<ByteArray<32>> checksum(int file, const Pace& pace);

 private:
  using Digests = std::map<std::uint64_t, Digest>;
  struct Pass {
    std::uint64_t number = 0;
    std::size_t size = 0;
    Digests left;
    struct stat facts {};
  };

  bool check(std::unique_lock<std::mutex> lock, int file, Look look, const Pace& pace);
  void compare_blocks(std::unique_lock<std::mutex>& lock, int file, const Pace& pace);

  const std::string tag_;
  const std::time_t date_;
  const bool is_first_;
  const std::uint64_t size_;
  std::mutex sum_mutex_;
  Sha256 sum_;
  std::uint64_t summed_ = 0;
  // One pass runs at a time, beside the downloads, and serves all who asked before it began. If
  // its download ends, the next goes on with it.
  std::mutex pass_mutex_;
  std::optional<Pass> pass_;
  // For all that follows.
  std::mutex mutex_;
  std::uint64_t passes_begun_ = 0;
  std::uint64_t last_pass_ = 0;
  // How many of the blocks the file is known to have held at one moment.
  std::size_t compared_ = 0;
  struct stat facts_;
  bool outdated_ = false;
  // By where each begins.
  Digests blocks_;
  // The last of them to be read, once all have been.
  std::optional<std::uint64_t> completing_;
};

// Makes the next write through any mapping stamp the file. False if its file system may not.
bool stamp_next_write(int file);

// The latest version of each shared file. Any thread may use it.
class Versions {
 public:
  // The version of an open file, whose `facts` are those of a moment ago.
  std::shared_ptr<Version> of(const std::string& path, int file, const struct stat& facts,
                              const Version::Pace& pace,
                              Version::Look look = Version::Look::kIfStamped);
  // The tag that `of` would give, unless the file has changed in a way that only reading shows. It
  // stores nothing, so a list of many files costs no memory.
  std::string likely_tag(const std::string& path, const struct stat& facts) const;

 private:
  std::string tag_after(const std::string& path, const Version* last) const;

  const Secret key_ = Secret::generate();
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Version>> latest_;
};

}  // namespace lh::drop
