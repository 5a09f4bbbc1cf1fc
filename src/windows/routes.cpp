#include "system/routes.h"

#include "windows/winsock.h"
// This needs the types of Winsock.
#include <iphlpapi.h>

namespace lh {
namespace {

class RouteNotices {
 public:
  RouteNotices(SystemLoop& loop, Task changed)
      : loop_(loop), changed_(lifetime_.guard(std::move(changed))) {
    NotifyUnicastIpAddressChange(AF_UNSPEC, hear, this, FALSE, &addresses_);
    NotifyRouteChange2(AF_UNSPEC, hear, this, FALSE, &routes_);
  }
  RouteNotices(const RouteNotices&) = delete;
  RouteNotices& operator=(const RouteNotices&) = delete;
  // It waits for any notice that is being given.
  ~RouteNotices() {
    for (HANDLE notices : {addresses_, routes_}) {
      if (notices != nullptr) CancelMibChangeNotify2(notices);
    }
  }

 private:
  // On a thread of Windows' own.
  template <class Row>
  static void hear(void* self, Row* /*row*/, MIB_NOTIFICATION_TYPE /*kind*/) {
    const auto& notices = *static_cast<RouteNotices*>(self);
    notices.loop_.defer(notices.changed_);
  }

  SystemLoop& loop_;
  Lifetime lifetime_;
  const Task changed_;
  HANDLE addresses_ = nullptr;
  HANDLE routes_ = nullptr;
};

}  // namespace

std::optional<Endpoint> source_for(const Endpoint& to, const std::optional<Endpoint>& source) {
  const WinsockAddress raw(to);
  const WinsockAddress from(source.value_or(Endpoint{}));
  const int asker = open_socket(raw, SOCK_DGRAM);
  const bool routed = (!source || bind(asker, &from.any, from.size) == 0) &&
                      connect(asker, &raw.any, raw.size) == 0;
  auto own = routed ? ask_endpoint(getsockname, asker) : std::nullopt;
  closesocket(asker);
  if (own) own->port = 0;
  return own;
}

std::shared_ptr<void> watch_routes(SystemLoop& loop, Task changed) {
  return std::make_shared<RouteNotices>(loop, std::move(changed));
}

bool SystemLoop::has_route(const Endpoint& to) const {
  return source_for(to, std::nullopt).has_value();
}

bool can_dial_from(const Endpoint& source) {
  const WinsockAddress raw(source);
  const int opened = open_socket(raw);
  const bool bound = bind(opened, &raw.any, raw.size) == 0;
  closesocket(opened);
  return bound;
}

}  // namespace lh
