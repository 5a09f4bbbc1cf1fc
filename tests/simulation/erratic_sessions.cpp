#include "erratic_sessions.h"

#include "wire/codec.h"

namespace lh::sim {

namespace frame = wire::frame;
using Kind = wire::SessionHeader::Kind;

void ErraticSessions::add(std::unique_ptr<Circuit> circuit, Established established,
                          const wire::SessionId& id) {
  const auto [count, is_new] = counts_.try_emplace(id, Count{established.greeting.ticket});
  // Few enough that each is often spoken on.
  if (legs_.size() == 8) close_one();
  legs_.push_back({std::move(circuit), std::move(established.transport.ciphers), count->second,
                   !is_new || established.follows});
  const auto leg = std::prev(legs_.end());
  leg->circuit->on_payload = [this, leg](MutableBytes payload) { hear(*leg, payload); };
  leg->circuit->on_closed = [this, leg] { legs_.erase(leg); };
  leg->circuit->carry_payloads();
}

std::list<ErraticSessions::Leg>::iterator ErraticSessions::any_leg() {
  return std::next(legs_.begin(), static_cast<std::ptrdiff_t>(random_.below(legs_.size())));
}

void ErraticSessions::close_one() {
  if (!legs_.empty()) legs_.erase(any_leg());
}

std::optional<wire::Ticket> ErraticSessions::any_ticket() {
  return legs_.empty() ? std::nullopt : std::optional(any_leg()->count.ticket);
}

void ErraticSessions::hear(Leg& leg, MutableBytes payload) {
  const MutableBytes plain = payload.first(kPayloadSize - kTagSize);
  wire::Reader reader(plain);
  wire::SessionHeader header;
  if (!leg.ciphers.receive.open(payload, plain) || !reader.get(header)) return;
  if (!std::exchange(leg.heard, true)) {
    reach_.pairs += header.kind == Kind::kStripeAck ? 1 : 0;
    reach_.moves += header.kind != Kind::kStripeAck && header.epoch > 0 ? 1 : 0;
  }
  leg.count.epoch = std::max(leg.count.epoch, header.epoch);
  if (header.kind != Kind::kRecord) return;
  ++leg.received, ++reach_.records;
  if (header.number != leg.count.received) return;
  ++leg.count.received;
  note_frames(leg.count, reader.rest());
}

void ErraticSessions::note_frames(Count& count, ByteSpan frames) {
  for (wire::Frame next; !frames.empty();) {
    wire::Reader reader(frames);
    if (!wire::Codec<wire::Frame>::read(reader, next)) return;
    frames = reader.rest();
    if (std::holds_alternative<frame::Padding>(next)) return;
    if (std::holds_alternative<frame::Open>(next)) ++count.opened;
    if (std::holds_alternative<frame::Ask>(next)) ++count.asks;
    if (const auto* data = std::get_if<frame::Data>(&next)) frames = frames.subspan(data->size);
  }
}

wire::SessionHeader ErraticSessions::header_for(Leg& leg) {
  Count& count = leg.count;
  const bool first_word = std::exchange(leg.offered, false) && (!is_host_ || chance(20));
  const bool beside = chance(first_word ? 60 : 10);
  if (first_word && !beside) ++count.epoch;
  wire::SessionHeader header{Kind::kAck, count.epoch, count.received};
  if (beside) {
    header.kind = Kind::kStripeAck;
    header.number = leg.received;
  } else if (chance(90)) {
    header.kind = Kind::kRecord;
    header.number = count.sent++;
  } else if (chance(5)) {
    header.kind = Kind::kGoodbye;
  }
  for (std::uint32_t* field : {&header.epoch, &header.received, &header.number}) {
    if (random_.below(200) == 0) *field += static_cast<std::uint32_t>(random_.below(5)) - 2;
  }
  return header;
}

wire::Frame ErraticSessions::frame_for(Count& count) {
  const auto port = static_cast<std::uint16_t>(chance(80) ? 80 : 81);
  if (is_host_ != chance(1)) {
    if (count.answered < count.opened && chance(95)) {
      const wire::StreamId stream{count.answered++};
      return chance(80) ? wire::Frame(frame::Opened{stream}) : frame::Refused{stream, chance(50)};
    }
    if (count.asks > 0 && chance(70)) {
      --count.asks;
      return frame::Promise{chance(70)};
    }
    if (chance(2)) return frame::Drain{};
    if (count.opened == 0 || chance(5))
      return frame::WayBack{std::vector<wire::ListedPoint>(random_.below(3)), chance(50)};
  } else {
    if (count.opened == 0 || chance(20))
      return frame::Open{wire::StreamId{count.opened++}, port, chance(50)};
    if (chance(20)) return chance(50) ? wire::Frame(frame::Ping{}) : frame::Ask{port, chance(50)};
  }
  const auto back = static_cast<std::uint32_t>(random_.below(std::min(count.opened, 3U)));
  return frame_on_stream(count, wire::StreamId{count.opened - 1 - back});
}

wire::Frame ErraticSessions::frame_on_stream(Count& count, wire::StreamId stream) {
  if (chance(10)) return frame::Reset{stream};
  if (chance(3)) return frame::Receipt{stream, static_cast<ReadState>(random_.below(4)), 1};
  if (chance(3) && !is_host_) return frame::Question{stream, 1 + random_.below(100)};
  if (chance(20) || (count.ended.contains(stream) && chance(97)))
    return frame::Credit{stream, static_cast<std::uint32_t>(random_.below(3) * 50'000)};
  if (chance(80)) return frame::Data{stream, static_cast<std::uint16_t>(1 + random_.below(400))};
  count.ended.insert(stream);
  return frame::Fin{stream, chance(50)};
}

void ErraticSessions::speak() {
  if (legs_.empty()) return;
  Leg& leg = *any_leg();
  const wire::SessionHeader header = header_for(leg);
  Bytes plain = wire::encode(header);
  for (auto left = header.kind == Kind::kRecord ? 1 + random_.below(2) : 0; left > 0; --left) {
    const wire::Frame next = frame_for(leg.count);
    append(plain, wire::encode(next));
    if (const auto* data = std::get_if<frame::Data>(&next)) plain.resize(plain.size() + data->size);
  }
  plain.resize(kPayloadSize - kTagSize);
  leg.ciphers.send.seal(plain, leg.circuit->next_payload());
  leg.circuit->send_payload();
}

}  // namespace lh::sim
