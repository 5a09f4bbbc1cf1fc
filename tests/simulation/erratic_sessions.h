#pragma once

#include <list>
#include <map>
#include <set>

#include "circuit/circuit.h"
#include "session/handshake.h"

namespace lh::sim {

// One end of many sessions, which speaks on their circuits at random. It keeps count as an honest
// end would, so that most sessions live long enough to get into odd states.
class ErraticSessions {
 public:
  // What the far side has gone along with.
  struct Reach {
    int records = 0;
    int moves = 0;
    int pairs = 0;
  };

  ErraticSessions(Random& random, bool is_host, Reach& reach)
      : random_(random), is_host_(is_host), reach_(reach) {}

  // Inside the callback that reports the circuit's join.
  void add(std::unique_ptr<Circuit> circuit, Established established, const wire::SessionId& id);
  void speak();
  void close_one();
  // That of a session with a circuit, if there is one.
  std::optional<wire::Ticket> any_ticket();

 private:
  struct Count {
    wire::Ticket ticket;
    std::uint32_t epoch = 0;
    std::uint32_t sent = 0;
    std::uint32_t received = 0;
    std::uint32_t opened = 0;
    std::uint32_t answered = 0;
    std::uint32_t asks = 0;
    std::set<wire::StreamId> ended;
  };
  struct Leg {
    std::unique_ptr<Circuit> circuit;
    CipherPair ciphers;
    Count& count;
    // The far side waits to hear whether this one replaces the session's circuit or joins it.
    bool offered = false;
    std::uint32_t received = 0;
    bool heard = false;
  };

  bool chance(std::uint64_t percent) { return random_.below(100) < percent; }
  std::list<Leg>::iterator any_leg();
  void hear(Leg& leg, MutableBytes payload);
  static void note_frames(Count& count, ByteSpan frames);
  wire::SessionHeader header_for(Leg& leg);
  wire::Frame frame_for(Count& count);
  wire::Frame frame_on_stream(Count& count, wire::StreamId stream);

  Random& random_;
  const bool is_host_;
  Reach& reach_;
  std::map<wire::SessionId, Count> counts_;
  std::list<Leg> legs_;
};

}  // namespace lh::sim
