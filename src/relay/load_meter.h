#pragma once

#include "wire/load_report.h"
#include "wire/roster.h"

namespace lh {

// Makes what a relay tells the authorities of its load.
class LoadMeter {
 public:
  explicit LoadMeter(Time now) : first_{now}, last_{now} {}

  // At each beat, with all the bytes that it has sent.
  std::optional<wire::LoadReport> report(RelayClass relay_class, Time now, std::uint64_t sent);

 private:
  struct Reading {
    Time time;
    std::uint64_t sent = 0;

    // In kB/s.
    double rate_since(const Reading& before) const;
  };

  void note(const Reading& reading);

  // Of the minute under way.
  Reading first_;
  Reading last_;
  bool steady_ = true;
  std::optional<wire::LoadReport> last_minute_;
};

}  // namespace lh
