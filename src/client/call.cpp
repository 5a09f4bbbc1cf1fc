#include "client/call.h"

#include "client/contact.h"

namespace lh {

Call::Call(Scheduler& scheduler, const Destination& destination)
    : destination_(destination), made_(scheduler.now()), deadline_(scheduler) {}

Call::~Call() {
  if (contact_ != nullptr) contact_->remove(*this);
}

void Call::attach(std::unique_ptr<Pipe> pipe, ByteSpan to_socket, ByteSpan already_read) {
  contact_->attach(*this, std::move(pipe), to_socket, already_read);
}

void Call::fail(const Failure& failure) {
  deadline_.stop();
  if (contact_ != nullptr) contact_->remove(*this);
  on_failed(failure);
}

}  // namespace lh
