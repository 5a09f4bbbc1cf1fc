#include "relay/side.h"

#include <algorithm>

#include "wire/onion.h"

namespace lh {

bool Side::read(CellBody body, std::size_t size) {
  if (!ciphers) return wire::is_padded(body, size);
  return wire::is_padded(body, layer_size(position)) &&
         wire::peel(ciphers->receive, body, position) &&
         wire::is_padded(body, size, layer_size(position + 1));
}

void Side::write(ByteSpan content) {
  const CellBody body = channel->append();
  if (ciphers && content.size() == layer_size(position + 1)) {  // The cipher does the copying.
    ciphers->send.seal(content, body.first(layer_size(position)));
    return std::fill(body.data() + layer_size(position), body.data() + body.size(), 0);
  }
  std::fill(std::copy_n(content.data(), content.size(), body.data()), body.data() + body.size(),
            std::uint8_t{0});
  if (ciphers) wire::wrap(ciphers->send, body, position);
}

}  // namespace lh
