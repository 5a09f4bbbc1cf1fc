#pragma once

#include "base/scheduler.h"
#include "machine/tcp_receiver.h"
#include "machine/tcp_sender.h"
#include "runtime/socket.h"

namespace lh::sim {

class Stack;

// The kernel's end of one connection. It outlives its socket for as long as closing takes.
class Connection {
 public:
  class Owner {
   public:
    // It may have become readable, writable or broken.
    virtual void on_change() = 0;

   protected:
    ~Owner() = default;
  };

  // `label` is for the packets that carry no cell. `peer_node` is whose address the peer has.
  Connection(Stack& stack, ConnectionId id, ConnectionId peer, Label label,
             std::uint32_t peer_node);

  // These begin the handshake, at either end.
  void dial(std::uint64_t port, std::uint32_t own_node);
  void answer(const Packet& syn);
  void receive(Packet& packet);
  // Now and then: keeps it alive, or gives up on a peer that never closes.
  void tidy();

  void set_owner(Owner* owner) { owner_ = owner; }
  // The owner has gone. This may destroy it.
  void close();

  Transfer read(MutableBytes into);
  Transfer write(ByteSpan bytes);
  void shut_down_writing();
  void tolerate_loss();
  void delay_acknowledgements();
  void repeat_after(Duration slack);
  bool readable() const { return receiver_.has_data() || receiver_.ended() || error_ != 0; }
  bool writable() const;
  bool broken() const { return error_ != 0 || (receiver_.ended() && sender_.finishing()); }
  int error() const { return error_; }
  Socket::Progress progress() const;

  void add_label(Label label) { sender_.add_label(label); }
  Label take_label() { return receiver_.take_label(); }
  ConnectionId id() const { return id_; }
  ConnectionId peer() const { return peer_; }
  std::uint64_t port() const { return port_; }
  std::uint32_t peer_node() const { return peer_node_; }

  // The socket's options.
  std::uint32_t most_unsent = 256 << 10;
  std::chrono::duration<std::uint32_t> keep_alive{};
  bool reset_on_close = false;

 private:
  enum class State : std::uint8_t { kDialling, kAnswering, kOpen, kOver };

  void send_greeting();
  bool open(const Packet& packet);
  void send(Packet::Kind kind, TcpSender::Sending sending = {});
  // Sends what may leave, sets the timer, and destroys this if it is done with.
  void proceed();
  Timer& timer();
  void expire();
  void fail(int error);

  Stack& stack_;
  Owner* owner_ = nullptr;
  const ConnectionId id_;
  ConnectionId peer_;
  std::uint64_t port_ = 0;
  std::uint32_t peer_node_;
  std::uint32_t own_node_ = 0;
  TcpSender sender_;
  TcpReceiver receiver_;
  Time last_sent_;
  Time last_heard_;
  // Null while it is idle, as most of millions are.
  std::unique_ptr<Timer> timer_;
  int error_ = 0;
  const Label label_;
  State state_ = State::kDialling;
  std::uint8_t greetings_ = 0;
  bool closed_ = false;
};

}  // namespace lh::sim
