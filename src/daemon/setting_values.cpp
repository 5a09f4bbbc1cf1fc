#include "daemon/setting_values.h"

#include "crypto/text.h"

namespace lh {

Secret read_secret(const Setting& setting) {
  Secret secret;
  if (!from_hex(trimmed(setting.text()), secret.bytes))
    setting.fail("must be 64 hexadecimal digits");
  return secret;
}

SocketAddress read_socket(const Setting& setting) {
  const std::string_view text = trimmed(setting.text());
  if (setting.word().starts_with(kUnixPrefix)) {
    const std::string_view path = trimmed(text.substr(kUnixPrefix.size()));
    if (path.empty()) setting.fail("'unix:' needs the path of a socket after it");
    return setting.part(path).path();
  }
  if (text.starts_with('/')) setting.fail("write a Unix socket as unix:PATH");
  const Endpoint endpoint = setting.endpoint();
  if (endpoint.port == 0) setting.fail("a backend's port cannot be 0");
  return endpoint;
}

Option framed_option() {
  return {"framed", "", "Allow unix:, since the protocol in use marks where messages end",
          Option::kSwitch};
}

}  // namespace lh
