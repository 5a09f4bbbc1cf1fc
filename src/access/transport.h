#pragma once

#include <map>

#include "base/endpoint.h"
#include "base/scheduler.h"
#include "config/arguments.h"

namespace lh {

// A program that follows version 1 of Tor's pluggable transport specification, as a client or as a
// server. It ends with this object or with this process, and is started again if it dies.
class Transport {
 public:
  struct Options {
    std::vector<std::string> command;
    // It stores things in a folder `transport` there.
    Path state;
    // The methods that it must offer, such as "obfs4".
    std::vector<std::string> methods;
    // Variables without their prefix TOR_PT_. With PROXY, it must confirm that it will use that.
    std::map<std::string, std::string> settings;
    // If set, each start gets a fresh copy of this folder, and what the program has stored when it
    // is ready is saved here. obfs4proxy rewrites its key in place at every start.
    std::optional<Path> originals;
  };
  struct Method {
    // Where a client speaks SOCKS5 to it, or where a server listens.
    Endpoint address;
    // A server's: what its clients must give, as "KEY=VALUE KEY=VALUE".
    std::string arguments;
  };

  // Returns once every method is on offer. Throws Error.
  Transport(Scheduler& scheduler, Options options);
  ~Transport();

  // Null while it is down.
  const Method* method(const std::string& name) const;
  // Why it is down.
  std::optional<std::string> trouble() const;

 private:
  class Process;

  Path folder() const { return options_.state / "transport"; }
  void start();
  void watch();
  void read_output();
  void read_line(const std::string& line);

  const Options options_;
  std::unique_ptr<Process> process_;
  std::string output_;
  std::map<std::string, Method> methods_;
  bool uses_proxy_ = false;
  bool ready_ = false;
  // How long it has had to get ready.
  Duration waited_{};
  std::string failure_ = "is starting";
  Timer timer_;
};

// --transport-program, and the command that it gives.
Option transport_program_option();
std::vector<std::string> read_transport_program(const Setting& arguments);
// A C identifier, as the specification has it. In lower case.
std::string read_method_name(const Setting& setting);
// What spaces separate.
std::vector<std::string> words_of(std::string_view text);

}  // namespace lh
