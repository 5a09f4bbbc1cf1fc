#pragma once

#include "capi/listener.h"
#include "node/node.h"

namespace lh::capi {

struct Settings {
  Path state;
  NetworkFile network;
  AccessSettings access;
  // See Host::Options.
  std::uint64_t bandwidth = 0;
};

// The part of an application's node that lives on its loop. It joins the network as a client, and
// as a host, only once that role is needed, since each shows this machine to guards of its own.
// Whatever takes no callback throws its failure.
class Engine {
 public:
  Engine(SystemLoop& loop, std::shared_ptr<Hub> hub, Settings settings);
  ~Engine();

  node::Node& node() { return node_; }
  Keyring& keyring();
  Json status();

  // It begins with the application's first use of the stream, so that a request which is written
  // at once leaves with it. A failure goes to the stream.
  void dial(const Destination& destination, const std::shared_ptr<Stream>& stream);
  // Does the writing that `listen` would wait for.
  void prepare(const ServiceConfig& config, const DiskDone& done);
  void listen(ServiceConfig config, std::uint16_t port, const std::shared_ptr<Listener>& listener);
  void stop_listening(const std::string& name);

  // Why a dial would have to wait, or a visit to that listener fail. If there is a reason, the
  // object is announced when there no longer is.
  std::optional<std::string> client_trouble(Object& waiter);
  std::optional<std::string> trouble(Listener& listener);
  // Throws if the listener has been closed.
  Host& host_of(const Listener& listener);

  void sleep();
  // Waits for the streams that were closed, says its goodbyes, and stops the loop.
  void leave();

 private:
  using Trouble = std::function<std::optional<std::string>()>;
  struct Dialling {
    Dialling(Scheduler& scheduler, std::shared_ptr<Stream> its)
        : stream(std::move(its)), start(scheduler) {}
    std::shared_ptr<Stream> stream;
    Timer start;
    std::unique_ptr<Call> call;
  };
  // A service lasts while its listener or any of its streams does. Each of those holds `use`.
  struct Served {
    explicit Served(Scheduler& scheduler) : removal(scheduler) {}
    // Null once it is closed.
    std::shared_ptr<Listener> listener;
    std::shared_ptr<void> use;
    Timer removal;
    Lifetime lifetime;
  };

  Path folder(std::string_view role) const;
  Client& client();
  Host& host();
  // Null, and nothing, if there is no host.
  Json host_status();
  void drain_host();
  std::unique_ptr<Pipe> take_visitor(Listener& listener, const std::optional<DhPublic>& client);
  void remove_if_closed(const std::string& name);
  void place_call(const Destination& destination, Dialling& dialling);
  void end_dial(const Stream& stream);
  void fail_dials(const Problem& problem);
  std::optional<std::string> watch(const Trouble& trouble, Object& waiter);
  void look_later(std::int64_t looks);
  void await_delivery(Time deadline);

  SystemLoop& loop_;
  const std::shared_ptr<Hub> hub_;
  const Settings settings_;
  node::Node node_;
  std::map<const Stream*, Dialling> dials_;
  std::map<std::string, Served> services_;
  // Each is announced once its trouble is over.
  std::map<Object*, Trouble> waiters_;
  Timer next_look_{loop_};
  Timer leaving_{loop_};
};

}  // namespace lh::capi
