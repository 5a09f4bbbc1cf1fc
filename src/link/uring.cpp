#include "link/uring.h"

#include <poll.h>

#include "base/error.h"

namespace lh {

Uring::Uring(int epoll)
    : epoll_(epoll),
      offers_(static_cast<io_uring_buf_ring*>(aligned_alloc(4096, 4096))),
      buffers_(std::make_unique_for_overwrite<std::uint8_t[]>(kBuffers * kBufferSize)) {
  std::memset(offers_, 0, 4096);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uintptr_t>(offers_),
                                .ring_entries = kBuffers};
  if (io_uring_queue_init(256, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) ||
      io_uring_register_buf_ring(&ring_, &registration, 0)) {
    throw Error("cannot start io_uring");
  }
  for (unsigned buffer = 0; buffer < kBuffers; ++buffer) offer(buffer);
}

Uring::~Uring() {
  io_uring_queue_exit(&ring_);
  free(offers_);
}

// liburing's own helper misplaces the entries when compiled as C++.
void Uring::offer(unsigned buffer) {
  io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(offers_)[offers_->tail % kBuffers];
  entry.addr = reinterpret_cast<std::uintptr_t>(&buffers_[buffer * kBufferSize]);
  entry.len = kBufferSize;
  entry.bid = buffer;
  io_uring_buf_ring_advance(offers_, 1);
}

io_uring_sqe* Uring::next() {
  if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  return io_uring_get_sqe(&ring_);
}

void Uring::expect(io_uring_sqe* entry, Done done) {
  io_uring_sqe_set_data(entry, new Done(std::move(done)));
}

ByteSpan Uring::received(const io_uring_cqe& completion) {
  return {&buffers_[(completion.flags >> IORING_CQE_BUFFER_SHIFT) * kBufferSize],
          static_cast<std::size_t>(completion.res)};
}

bool Uring::wait(int milliseconds, const Task& woken) {
  if (!std::exchange(polling_, true)) {
    io_uring_sqe* entry = next();
    io_uring_prep_poll_add(entry, epoll_, POLLIN);
    expect(entry, [this](const io_uring_cqe& /*completion*/) { polling_ = false; });
  }
  __kernel_timespec limit{milliseconds / 1000, milliseconds % 1000 * 1'000'000};
  io_uring_cqe* first = nullptr;
  io_uring_submit_and_wait_timeout(&ring_, &first, 1, &limit, nullptr);
  woken();
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    if (io_uring_peek_cqe(&ring_, &first) != 0) break;
    const io_uring_cqe completion{first->user_data, first->res, first->flags};
    io_uring_cqe_seen(&ring_, first);
    Done* done = static_cast<Done*>(io_uring_cqe_get_data(&completion));
    if (done == nullptr) continue;
    (*done)(completion);
    if (completion.flags & IORING_CQE_F_BUFFER) offer(completion.flags >> IORING_CQE_BUFFER_SHIFT);
    if (!(completion.flags & IORING_CQE_F_MORE)) delete done;
  }
  return !polling_;
}

void RingIo::receive() {
  io_uring_sqe* entry = ring.next();
  io_uring_prep_recv_multishot(entry, descriptor, nullptr, 0, 0);
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = 0;
  Uring::expect(entry, [this, self = shared_from_this()](const io_uring_cqe& completion) {
    if (completion.res > 0) arrived = ring.received(completion);
    if (completion.res <= 0 && completion.res != -ENOBUFS) ended = true;
    if (const Task task = std::exchange(readable, nullptr)) task();
    arrived = {};
    if (!ended && !(completion.flags & IORING_CQE_F_MORE)) receive();
  });
}

Transfer RingIo::read(MutableBytes into) {
  if (arrived.empty()) return {ended ? Transfer::kEnded : Transfer::kWouldBlock};
  std::memcpy(into.first(arrived.size()).data(), arrived.data(), arrived.size());
  return {Transfer::kDone, std::exchange(arrived, {}).size()};
}

Transfer RingIo::write(ByteSpan bytes) {
  if (!sending.empty()) return {Transfer::kWouldBlock};
  sending = copy_of(bytes);
  io_uring_sqe* entry = ring.next();
  io_uring_prep_send(entry, descriptor, sending.data(), sending.size(), MSG_NOSIGNAL | MSG_WAITALL);
  Uring::expect(entry, [this, self = shared_from_this()](const io_uring_cqe& completion) {
    if (std::ssize(std::exchange(sending, {})) != completion.res && !ended) {
      shutdown(descriptor, SHUT_RDWR);
    }
    if (const Task task = std::exchange(writable, nullptr)) task();
  });
  return {Transfer::kDone, bytes.size()};
}

void RingIo::close() {
  ended = true;
  readable = writable = nullptr;
  io_uring_sqe* entry = ring.next();
  io_uring_prep_cancel_fd(entry, descriptor, IORING_ASYNC_CANCEL_ALL);
  io_uring_sqe_set_data(entry, nullptr);
  ring.submit();
}

}  // namespace lh
