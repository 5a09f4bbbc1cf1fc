#include "client/key_reader.h"

#include "client/client_key.h"
#include "crypto/address.h"

namespace lh {
namespace {

constexpr Duration kLongestRead = 1s;

}  // namespace

KeyReader::KeyReader(Loop& loop, Path state)
    : loop_(loop), state_(std::move(state)), thread_(loop, 1) {
  std::error_code none;
  for (const Path& file : std::filesystem::directory_iterator(state_ / "keys", none)) {
    const auto parsed = parse_address(file.stem().string());
    const auto* service = std::get_if<ServiceKey>(&parsed);
    if (service != nullptr) note(*service, load_client_key(state_, *service));
  }
}

void KeyReader::find(const ServiceKey& service, const Found& found) {
  if (overdue_ > 0) return found(last_read(service));
  // The job owns it, but only the loop touches it.
  const auto patience = std::make_shared<Timer>(loop_);
  patience->start(kLongestRead, lifetime_.guard([this, service, found] {
    ++overdue_;
    found(last_read(service));
  }));
  thread_.compute([state = state_, service] { return load_client_key(state, service); },
                  lifetime_.guard([this, service, found, patience](const KeyReading& reading) {
                    note(service, reading);
                    if (!patience->running()) {
                      --overdue_;
                      return;
                    }
                    patience->stop();
                    found(last_read(service));
                  }));
}

void KeyReader::note(const ServiceKey& service, const KeyReading& reading) {
  if (reading.failed) return;
  keys_.erase(service);
  if (reading.key) keys_.emplace(service, *reading.key);
}

std::optional<DhKey> KeyReader::last_read(const ServiceKey& service) const {
  const auto found = keys_.find(service);
  return found != keys_.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace lh
