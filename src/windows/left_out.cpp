// What shared code can ask for, and only Linux has. No visitor needs any of it.
#include "crypto/aead.h"
#include "daemon/network_status.h"
#include "daemon/service_manager.h"
#include "door/answer_finisher.h"
#include "system/descriptor_passing.h"
#include "system/folder_owner.h"
#include "system/sockets.h"
#include "windows/win32.h"

namespace lh {

// OpenSSL's serves.
std::unique_ptr<aead::Key> aead::expand_ocb_x86(const Secret& /*key*/) { return nullptr; }

// For root.
void write_as_owner_of(const Path& /*state*/) {}
void require_own(const Path& /*file*/) {}

// For systemd.
ServiceManager::~ServiceManager() = default;
void ServiceManager::tell(std::string /*news*/) {}  // NOLINT(performance-unnecessary-value-param)

// For `network status`, which shares its code with the authorities.
void answer_network_status(ControlServer& /*control*/, Origin& /*origin*/) {}

// For `run`.
struct AnswerFinisher::Answer {};
AnswerFinisher::AnswerFinisher(SystemLoop& loop, ControlServer& /*control*/) : loop_(loop) {}
AnswerFinisher::~AnswerFinisher() = default;

// For hosts and relays.
bool is_descriptor_next(int /*channel*/) { return false; }
int receive_descriptor(int /*channel*/) { refuse_linux_only("passing a descriptor"); }
void send_descriptor(int /*channel*/, int /*descriptor*/) {
  refuse_linux_only("passing a descriptor");
}
std::unique_ptr<HeldPort> take_over_path(SystemLoop& /*loop*/, const Path& /*path*/,
                                         // NOLINTNEXTLINE(performance-unnecessary-value-param)
                                         Listener::Accepted /*accepted*/) {
  refuse_linux_only("replacing a daemon");
}
std::size_t SystemLoop::unattended_callers(const SocketAddress& /*address*/) { return 0; }
std::unique_ptr<Store> SystemLoop::open_store(const Path& /*file*/, std::size_t /*most_bytes*/) {
  refuse_linux_only("a relay");
}

}  // namespace lh
