#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace lh::drop {

// The transfers that are under way. Any thread may use it.
class Progress {
 public:
  // One of them, for as long as it lives.
  class Transfer {
   public:
    // Whoever knows `ticket` can ask after it, unless that is empty or in use.
    Transfer(Progress& progress, std::optional<std::uint64_t> size, std::string ticket = "");
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();
    void advance(std::size_t bytes);
    // How often it has been asked after.
    std::uint64_t questions() const;

   private:
    friend Progress;

    Progress& progress_;
    std::string ticket_;
    std::optional<std::uint64_t> size_;
    std::uint64_t done_ = 0;
    std::uint64_t questions_ = 0;
  };

  std::atomic<bool> is_stopping = false;

  bool is_idle() const;
  // Such as "2 transfers: 1.2 GB of 4.0 GB (30%)". Empty if there is none.
  std::string line() const;
  // Such as {"done":1000,"size":4000}. Both are 0 if no transfer has that ticket.
  std::string ask_after(const std::string& ticket);

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Transfer*> by_ticket_;
  std::size_t transfers_ = 0;
  std::size_t unsized_ = 0;
  std::uint64_t size_ = 0;
  std::uint64_t done_ = 0;
};

// Such as "512 bytes" or "1.2 GB".
std::string format_size(std::uint64_t bytes);

}  // namespace lh::drop
