#pragma once

#include <map>
#include <set>

#include "base/endpoint.h"
#include "base/scheduler.h"
#include "config/arguments.h"

namespace lh {

class TransportProcess;
class WorkingCopy;

// A program that follows version 1 of Tor's pluggable transport specification, as a client or as a
// server. It ends with this object or with this process, and is started again if it dies.
class Transport {
 public:
  static constexpr Duration kWatchEvery = 1s;

  struct Method {
    // As the program spells it.
    std::string name;
    // Where a client speaks SOCKS to it, or where a server listens.
    Endpoint address;
    bool speaks_socks4 = false;
    // A server's: what its clients must give, as "KEY=VALUE KEY=VALUE".
    std::string arguments;
  };
  struct Options {
    std::vector<std::string> command;
    // It stores things in a folder `transport` there.
    Path state;
    // The methods that it must offer, such as "obfs4", in any letter case.
    std::vector<std::string> methods;
    // Variables without their prefix TOR_PT_. With PROXY, it must confirm that it will use that.
    std::map<std::string, std::string> settings;
    // If set, it is given a WorkingCopy of this folder. obfs4proxy rewrites its key in place at
    // every start.
    std::optional<Path> originals;
    // Whether it offers what it did before. If not, nothing that it stores is saved, and it is
    // started again without what a crash left.
    std::function<bool(const Method&)> is_unchanged = [](const Method&) { return true; };
  };

  // Returns once every method is on offer. Throws Error.
  Transport(Scheduler& scheduler, Options options);
  // Gives the program a few seconds to stop.
  ~Transport();

  // Null while it is down.
  const Method* method(const std::string& name) const;
  // Why it is down.
  std::optional<std::string> trouble() const;
  // It has looked at the program, as it does every kWatchEvery.
  Callback<> on_watched;

 private:
  enum class Stage : std::uint8_t { kStarting, kReady, kFailed };

  Path folder() const { return absolute(options_.state / "transport"); }
  bool start_and_wait();
  void start();
  void stop();
  void watch();
  void save_state();
  void note_saving(const std::optional<std::string>& failure);
  void read_output();
  void read_line(const std::string& line);

  Scheduler& scheduler_;
  const Options options_;
  std::shared_ptr<WorkingCopy> copy_;
  bool saving_ = false;
  bool saving_fails_ = false;
  std::unique_ptr<TransportProcess> process_;
  std::string output_;
  std::map<std::string, Method> methods_;
  bool uses_proxy_ = false;
  // Its last word on a method that it would not offer, as the end of a sentence.
  std::string refusal_;
  Stage stage_ = Stage::kStarting;
  // How long it has had to get ready.
  Duration waited_{};
  std::string failure_ = "is starting";
  Timer timer_{scheduler_};
  Lifetime lifetime_;
};

// --transport-program, and the command that it gives.
Option transport_program_option();
std::vector<std::string> read_transport_program(const Setting& arguments);
// A C identifier, as the specification has it.
std::string read_method_name(const Setting& setting);
// KEY=VALUE as a program is given it: with a backslash before each backslash, each later '=', and
// each of `separators`.
std::string escape_argument(std::string_view pair, std::string_view separators);
// Those to ask a program for. Its capitals may be the program's, or only the typist's.
std::set<std::string> spellings_of(const std::string& method);
// What spaces separate.
std::vector<std::string> words_of(std::string_view text);

}  // namespace lh
