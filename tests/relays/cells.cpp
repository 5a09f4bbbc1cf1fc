// The order "tamper" names one cell: its link, counted from the origin; whether it goes outward;
// and how many went before it on its channel since the order was given, where 0 means the channel's
// very first; and perhaps the "length" of the message in it. The first relay to send such a cell
// does the order's "deed", or with "always" they all do. Every relay records each mark and each bad
// cell that reaches it.
#include <algorithm>

#include "base/hash_map.h"
#include "orders.h"
#include "spy.h"

namespace lh::rogue {

bool real_read(Side*, CellBody, std::size_t) asm("__real_" LH_SIDE_READ);
bool read(Side* side, CellBody body, std::size_t size) asm("__wrap_" LH_SIDE_READ);
void real_write(Side*, ByteSpan) asm("__real_" LH_SIDE_WRITE);
void write(Side* side, ByteSpan content) asm("__wrap_" LH_SIDE_WRITE);

namespace {

constexpr std::string_view kMark = "ROGUE-RELAY-MARK";

// NOLINTNEXTLINE(bugprone-exception-escape): a null Json is made without throwing.
struct Stream {
  std::weak_ptr<void> channel;
  bool begun = false;
  Json order;
  std::size_t cells = 0;
  // To be sent after the next one.
  Bytes held;
};

Stream& stream_of(const Side& side) {
  static HashMap<const Channel*, Stream> streams;
  Stream& stream = streams[side.channel.get()];
  if (stream.channel.expired()) stream = {side.channel->lifetime_.watch()};
  return stream;
}

// Set between reading a cell whose padding was marked and writing it, under the order "careless".
bool& carrying_mark() {
  static bool carrying = false;
  return carrying;
}

bool is_marked(ByteSpan bytes) { return text_of(bytes).find(kMark) != std::string_view::npos; }
void mark(MutableBytes at) { std::ranges::copy(kMark, at.begin()); }
CellBody last_sent(Side& side) {
  return std::span(side.channel->queue_.back().bytes).last<kCellBodySize>();
}

// A deed that comes before `real_write` is under this relay's own layer, where it has one.
void tamper(const std::string& deed, Side& side, Bytes content) {
  if (deed == "drop") return;
  if (deed == "reorder") {
    stream_of(side).held = std::move(content);
    return;
  }
  if (deed == "flip") content[20] ^= 1;
  if (deed == "mark") mark(MutableBytes(content).subspan(20));
  if (deed == "shrink") content.resize(content.size() - kTagSize);
  if (deed == "repeat") real_write(&side, content);
  if (deed == "inject") real_write(&side, bytes_of(kMark));
  real_write(&side, content);
  const CellBody sent = last_sent(side);
  if (deed == "mark-sealed") mark(sent.subspan(20));
  if (deed == "grow") mark(sent.last(kMark.size()));
  if (deed == "replay") std::ranges::copy(sent, side.channel->append().begin());
}

}  // namespace

void write(Side* side, ByteSpan content) {
  Stream& stream = stream_of(*side);
  const Json wanted = order("tamper");
  if (std::exchange(stream.order, wanted) != wanted) stream.cells = stream.begun ? 1 : 0;
  stream.begun = true;
  const int length = load<std::uint16_t>(content);
  if (!wanted.is_null() && wanted["cell"] == stream.cells++ && wanted["link"] == side->position &&
      wanted["outward"] == !side->ciphers && wanted.value("length", length) == length &&
      (wanted.value("always", false) || claim("tamper"))) {
    return tamper(wanted["deed"], *side, copy_of(content));
  }
  real_write(side, content);
  if (std::exchange(carrying_mark(), false)) mark(last_sent(*side).last(kMark.size()));
  if (!stream.held.empty()) real_write(side, std::exchange(stream.held, {}));
}

bool read(Side* side, CellBody body, std::size_t size) {
  bool marked = is_marked(body);
  if (const auto end = body.last(kMark.size()); is_marked(end) && !order("careless").is_null()) {
    std::ranges::fill(end, 0);
    carrying_mark() = true;
  }
  const bool good = real_read(side, body, size);
  marked |= is_marked(body);
  if (marked || !good) {
    record({{"saw", marked ? "mark" : "bad cell"},
            {"link", side->position},
            {"outward", side->ciphers.has_value()}});
  }
  if (good && side->ciphers && size == kPayloadSize) overhear(*side, body.first(size));
  return good;
}

}  // namespace lh::rogue
