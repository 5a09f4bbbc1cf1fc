#include "daemon/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "base/file_descriptor.h"
#include "system/wait_until.h"

namespace lh {
namespace {

constexpr Duration kLongestLastWord = 30s;

// False if it may work later. A name that begins with @ is an abstract socket's.
bool dispose_of(std::string_view news) {
  const char* name = secure_getenv("NOTIFY_SOCKET");
  if (name == nullptr) return true;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = std::string_view(name).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = 0;
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!sender) return false;
  return sendto(sender.get(), news.data(), news.size(), MSG_DONTWAIT,
                reinterpret_cast<const sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + size) >= 0 ||
         errno != EAGAIN;
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): only for lack of memory.
ServiceManager::~ServiceManager() {
  wait_until(kLongestLastWord, [this] {
    send_unsent();
    return unsent_.empty();
  });
}

bool ServiceManager::is_present() { return secure_getenv("NOTIFY_SOCKET") != nullptr; }

void ServiceManager::tell(std::string news) {
  unsent_.push_back(std::move(news));
  send_unsent();
}

void ServiceManager::send_unsent() {
  for (; !unsent_.empty() && dispose_of(unsent_.front()); unsent_.pop_front()) pauses_ = {};
  if (!unsent_.empty()) retry_.start(pauses_.next(), [this] { send_unsent(); });
}

}  // namespace lh
