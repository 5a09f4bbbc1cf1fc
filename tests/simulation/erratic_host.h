#pragma once

#include "erratic_peer.h"

namespace lh::sim {

// Registers at real points and seats, publishes, and answers a real client's hellos: late, twice,
// or with a verdict, a refusal and a greeting that disagree.
class ErraticHost final : public ErraticPeer {
 public:
  ErraticHost(Loop& loop, const Options& options)
      : ErraticPeer(loop, options, Origin::Kind::kHost) {}

 private:
  struct Point {
    ListedPoint listed;
    Secret secret;
    bool at_seat = false;
    Held circuit;
    std::uint32_t forwarded = 0;
  };
  struct Hello {
    std::size_t point;
    std::uint32_t number;
    std::shared_ptr<const HostHandshake> handshake;
  };

  void step() override;
  void attend(std::size_t place);
  void hear(std::size_t place, ByteSpan message);
  void tell(Point& point, const wire::FromHost& message);
  wire::FromHost registration(const Point& point);
  void chatter();
  void publish();
  void answer();
  void join(const HostHandshake& handshake);

  const DhKey key_ = DhKey::generate();
  std::vector<Point> points_;
  std::vector<Hello> hellos_;
  Revision revision_ = 0;
};

}  // namespace lh::sim
