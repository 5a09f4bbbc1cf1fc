// What a Session does with each frame from the far side.

#include <limits>

#include "session/session.h"
#include "wire/codec.h"

namespace lh::session {

namespace frame = wire::frame;

bool Session::take_record(ByteSpan frames) {
  while (!frames.empty()) {
    wire::Reader reader(frames);
    wire::Frame next;
    if (!wire::Codec<wire::Frame>::read(reader, next)) return false;
    frames = reader.rest();
    if (!take(next, frames)) return false;
  }
  return true;
}

bool Session::may_purge(ByteSpan frames) const {
  while (!frames.empty()) {
    wire::Reader reader(frames);
    wire::Frame next;
    const auto* data =
        wire::Codec<wire::Frame>::read(reader, next) ? std::get_if<frame::Data>(&next) : nullptr;
    if (data == nullptr || std::ranges::count(abandoned_, data->stream) == 0) return false;
    frames = reader.rest().subspan(data->size);
  }
  return true;
}

// What `open_early` puts in record 0.
void Session::take_early(std::uint16_t port, ByteSpan data) {
  if (!line_.take_early()) return;
  const wire::StreamId first{};
  // Neither can fail, since nothing came before.
  take_open({first, port});
  take(frame::Data{first, static_cast<std::uint16_t>(data.size())}, data);
}

// A frame for a stream that has gone crossed with this side's reset, and means nothing.
template <class Use>
bool Session::with_stream(wire::StreamId id, Use use) {
  if (id >= wire::StreamId{opened_}) return false;
  Stream* stream = find(id);
  if (stream == nullptr || stream->is_cut()) return true;
  const bool unconfirmed = side_ == Side::kClient && requests_.contains(id);
  return !unconfirmed && use(*stream);
}

bool Session::take(const wire::Frame& next, ByteSpan& rest) {
  const bool client = side_ == Side::kClient;
  const Overloaded handlers{
      [&](frame::Padding) { return all_zero(std::exchange(rest, {})); },
      [&](frame::Data data) {
        if (data.size == 0 || data.size > rest.size()) return false;
        return take_data(data.stream,
                         std::exchange(rest, rest.subspan(data.size)).first(data.size));
      },
      [&](frame::Credit credit) {
        return with_stream(credit.stream,
                           [&](Stream& stream) { return stream.take_credit(credit.bytes); });
      },
      [&](frame::Fin fin) {
        return with_stream(fin.stream,
                           [&](Stream& stream) { return stream.take_fin(fin.wants_receipt); });
      },
      [&](frame::Receipt receipt) {
        return with_stream(receipt.stream, [&](Stream& stream) {
          return stream.take_reading(receipt.reading, receipt.offset);
        });
      },
      [&](frame::Question question) {
        return !client && with_stream(question.stream, [&](Stream& stream) {
          return stream.take_question(question.offset);
        });
      },
      [&](frame::Reset reset) { return take_reset(reset.stream); },
      [&](frame::Open open) { return !client && take_open(open); },
      [&](frame::Ask ask) {
        if (!client) take_ask(ask);
        return !client;
      },
      [&](frame::Promise answer) { return client && take_promise(answer.given); },
      [&](frame::Ping) { return !client; },
      [&](frame::Opened yes) { return client && take_answer(yes.stream, OpenOutcome::kConfirmed); },
      [&](frame::Refused no) {
        return client &&
               take_answer(no.stream, no.busy ? OpenOutcome::kBusy : OpenOutcome::kRefused);
      },
      [&](const wire::UnknownKind& other) {
        other.number == wire::kPurgeKind && !client ? line_.allow_purges() : on_skippable(other);
        return true;
      },
      [&](frame::Drain) { return client && !std::exchange(dismissed_, true); },
      [&](const frame::WayBack& way) {
        way_back_ = way;
        return client;
      },
  };
  return std::visit(handlers, next);
}

bool Session::take_data(wire::StreamId id, ByteSpan bytes) {
  watchdog_.saw_data();
  wasted_ = std::min(wasted_ + 1, kMuchWasted);
  return with_stream(id, [&](Stream& stream) {
    wasted_ = std::max(wasted_ - 2, 0);
    return stream.take_data(bytes);
  });
}

// A host keeps a stream that its client has forgotten until the backend has read it, or has been
// dialled. The client is sent to a new session while this one still has room for all that it may
// have been promised.
void Session::dismiss_if_cluttered() {
  constexpr std::ptrdiff_t kMostForgotten = (kMostStreams - kMostClientStreams) / 2;
  if (dismissed_ || std::ssize(streams_) + std::ssize(requests_) < kMostForgotten) return;
  const auto is_held = [](const auto& entry) { return !entry.second.needs_line(); };
  const auto is_gone = [this](const auto& entry) { return !streams_.contains(entry.first); };
  if (std::ranges::count_if(streams_, is_held) + std::ranges::count_if(requests_, is_gone) >=
      kMostForgotten) {
    dismiss();
  }
}

bool Session::take_open(const frame::Open& open) {
  const wire::StreamId id{opened_};
  if (open.stream != id || opened_ == std::numeric_limits<std::uint32_t>::max()) return false;
  if (draining_ || streams_.size() >= kMostStreams || requests_.size() >= kMostStreams) {
    ++opened_;
    line_.send(frame::Reset{id});
    return true;
  }
  dismiss_if_cluttered();
  add_stream({open.awaited});
  later([this, id, port = open.port] {
    if (find(id) == nullptr) return reset(id);
    on_open(id, port);
  });
  return true;
}

void Session::take_ask(const frame::Ask& ask) {
  // A record holds hundreds, and each may cost a look at the backend.
  constexpr std::size_t kMostInTurn = 32;
  if (++asks_ <= kMostInTurn) dismiss_if_cluttered();
  const bool may = asks_ <= kMostInTurn && !draining_ && !dismissed_ && promise;
  line_.send(frame::Promise{may && promise(ask)}, ask.awaited ? 0ms : kAckDelay);
}

bool Session::take_promise(bool given) {
  if (asks_ == 0) return false;
  --asks_;
  later([this, given] { on_promise(given); });
  return true;
}

bool Session::take_answer(wire::StreamId id, OpenOutcome outcome) {
  Stream* stream = find(id);
  if (stream == nullptr) return id < wire::StreamId{opened_};
  if (!requests_.contains(id)) return false;
  answer(id, outcome);
  if (outcome != OpenOutcome::kConfirmed) stream->cut(false);
  return true;
}

bool Session::take_reset(wire::StreamId id) {
  // An application may write and close with bytes unread, which resets the connection.
  if (Stream* stream = find(id); stream != nullptr && !stream->is_cut())
    stream->cut(expects_reader(id, *stream));
  if (side_ == Side::kClient) {
    answer(id, OpenOutcome::kDeclined);
  } else if (line_.owed_an_answer()) {
    if (abandoned_.size() == kMostClientStreams) abandoned_.erase(abandoned_.begin());
    abandoned_.push_back(id);
  }
  return id < wire::StreamId{opened_};
}

}  // namespace lh::session
