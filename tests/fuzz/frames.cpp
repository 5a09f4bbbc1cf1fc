// A link's frames, long and short, from a neighbour that holds the link's keys.
#include "fuzz.h"
#include "link/frame_stream.h"

namespace lh::fuzz {
namespace {

enum Step : std::uint8_t {
  kHonest,  // One cell and its trailer, sealed as briefly as they can be.
  kSealed,  // Any first byte, and then any bytes under a valid tag.
  kSteps,
};

constexpr std::size_t kCellAndTrailer = kCellSize + FrameStream::kTrailerSize;

CipherPair ciphers() { return {Cipher(fixed_secret(2)), Cipher(fixed_secret(2))}; }

Bytes frame_for(Step step, Input& input, FrameStream& sender, std::vector<Bytes>& honest) {
  Bytes frame{step == kSealed ? input.byte() : std::uint8_t{0}};
  append(frame, input.piece());
  if (step == kSealed) {
    frame.resize(frame.size() + kTagSize);
    sender.seal_as(frame, frame[0], frame.size());
    return frame;
  }
  frame.resize(FrameStream::frame_size(1));
  honest.push_back(copy_of(ByteSpan(frame).subspan(1, kCellAndTrailer)));
  frame.resize(sender.seal_short(frame));
  return frame;
}

void frames(Input input) {
  static SystemLoop loop;
  const auto [ours, theirs] = socket_pair();
  FrameStream sender(loop.adopt(ours), ciphers());
  const bool takes_short_frames = input.byte() % 2 == 1;
  FrameStream reader(loop.adopt(theirs), ciphers(), takes_short_frames);
  Bytes buffer(4 * FrameStream::frame_size(FrameStream::kCellsPerFrame));
  std::vector<Bytes> sent;
  std::vector<Bytes> got;
  const auto take = [&](MutableBytes plain) {
    require(plain.size() >= kCellSize, "a frame gives at least one whole cell");
    got.push_back(copy_of(plain));
    got.back().resize(kCellAndTrailer);
    return true;
  };
  const auto deliver = [&](ByteSpan bytes) {
    return sender.write(bytes) && reader.read(buffer, take);
  };

  bool all_honest = true;
  for (int steps = 0; steps < 20 && !input.empty(); ++steps) {
    const auto step = static_cast<Step>(input.byte() % kSteps);
    all_honest = all_honest && step == kHonest;
    const Bytes frame = frame_for(step, input, sender, sent);
    const std::size_t cut = 1 + input.byte() % (frame.size() - 1);
    const bool open = deliver(ByteSpan(frame).first(cut)) && deliver(ByteSpan(frame).subspan(cut));
    if (all_honest) {
      const bool allowed = takes_short_frames || frame[0] == 1;
      require(open == allowed, "a short frame is read only by a link that takes them");
      require(!open || got == sent, "a cell arrives as it was sent");
    }
    if (!open) return;
  }
}

std::vector<Script> frame_seeds() {
  std::vector<Script> seeds;
  for (const std::uint8_t takes_short_frames : {0, 1}) {
    for (const std::size_t size : {std::size_t{0}, std::size_t{100}, kCellAndTrailer})
      seeds.push_back(Script().bytes({takes_short_frames, kHonest}).piece(Bytes(size, 1)));
    seeds.push_back(Script()
                        .bytes({takes_short_frames, kSealed, wire::kShortFrame | 1})
                        .piece(Bytes(kCellHeaderSize + wire::kShortFrameBlock, 1)));
  }
  return seeds;
}

}  // namespace

Part frame_part() { return {frames, frame_seeds}; }

}  // namespace lh::fuzz
