#pragma once

#include <functional>
#include <memory>
#include <utility>

// The rules for every callback in this code: it never runs inside the call that asked for it, it
// never runs once the object that holds it is destroyed, and it may destroy that object.
namespace lh {

using Task = std::function<void()>;

// An event that an owner may handle. Unset, it does nothing.
template <class... Args>
class Callback {
 public:
  Callback& operator=(std::function<void(Args...)> handler) {
    handler_ = std::move(handler);
    return *this;
  }
  void operator()(Args... args) const {
    // A copy, since the handler may replace or destroy this.
    if (const auto handler = handler_) handler(std::forward<Args>(args)...);
  }

 private:
  std::function<void(Args...)> handler_;
};

// A member that tells others whether its owner still exists.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Take one before a callback, and test `expired()` after it.
  std::weak_ptr<void> watch() const { return token_; }

  // Expires all that was watched or guarded so far.
  void renew() { token_ = std::make_shared<char>(); }

  // Wraps `handler` to do nothing once the owner is gone.
  template <class Handler>
  auto guard(Handler handler) const {
    return [alive = watch(), handler = std::move(handler)](auto&&... args) mutable {
      if (!alive.expired()) handler(std::forward<decltype(args)>(args)...);
    };
  }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

// Lets one lambda for each alternative serve std::visit.
template <class... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <class... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace lh
