// How a Service saves its points, and takes them up again after a restart.
#include "directory/instances.h"
#include "service/service.h"

namespace lh {
namespace {

// Link round trips to a directory and back.
constexpr double kToDirectory = 4;

// A recorded hello opens again after a restart, which with early data could deliver a request
// twice. A private service's points go with its list of clients. The rest expect other hosts.
bool may_resume(const ServiceConfig& config) {
  return !config.key && !config.clients && !config.early_data && !config.shared &&
         config.precedence == Precedence::kNewcomer;
}

}  // namespace

// Nothing unless it was sealed with the keys that this has now, and lists one instance.
std::optional<Instance> Service::instance_in(const SavedPublication& saved) const {
  const auto descriptor = parse_descriptor(saved.descriptor);
  const auto own = descriptor ? identity_.delegation(descriptor->certificate.period,
                                                     origin_.roster()->parameters().period)
                              : std::nullopt;
  if (!own || own->certificate.signer != descriptor->certificate.signer) return std::nullopt;
  const auto contents = siblings_.read(*descriptor);
  if (!contents || contents->instances.size() != 1) return std::nullopt;
  return contents->instances.front();
}

void Service::restore(const ServiceConfig& config) {
  auto saved = config.key ? std::nullopt : commons_.saved.read(config.name);
  if (!saved) return;
  const Period present = origin_.roster()->calendar().period_at(network_time());
  const auto is_present = [&](const SavedPublication& one) {
    return one.certificate().period == present && instance_in(one);
  };
  // The process that it replaces still has those points.
  if (!may_resume(config) || config.replaces || shut_ ||
      std::ranges::none_of(saved->publications, is_present)) {
    return commons_.saved.erase(config.name);
  }
  points_.restore(saved->points);
  resumption_.emplace(publisher_.context(), upkeep_.watch.work(), std::move(*saved), network_time(),
                      [this] { return origin_.patience(colour_of(key()), kToDirectory); });
  resumption_->on_done = [this](bool held) { held ? resume() : start_afresh(); };
}

void Service::follow_saving(const ServiceConfig& config) {
  if (may_resume(config)) {
    saved_as_ = config.name;
  } else if (const auto name = std::exchange(saved_as_, std::nullopt)) {
    commons_.saved.erase(*name);
    if (resumption_) start_afresh();
  }
}

void Service::resume() {
  std::optional<Instance> newest;
  std::vector<SavedPublication> publications;
  for (const SavedPublication& one : resumption_->saved().publications) {
    const auto entry = instance_in(one);
    if (!entry) continue;
    publications.push_back(one);
    if (!newest || entry->version > newest->version) newest = entry;
  }
  if (!newest || is_stopping()) return start_afresh();
  resumption_.reset();
  loops().remove_instance(instance());
  membership_.resume(*newest);
  loops().add_instance(instance());
  publisher_.resume(publications, membership_.contents());
  // The last run may have accepted hellos at the seats.
  close_seat_points();
  audit_later();
  follow_points();
}

// A host that has published since may know the saved instance for dead, and have taken its place.
void Service::start_afresh() {
  resumption_.reset();
  points_.start_afresh();
  if (saved_as_) commons_.saved.erase(*saved_as_);
}

void Service::save() {
  if (!saved_as_ || resumption_ || is_stopping() || loops().lent) return;
  if (shut_ || !membership_.siblings().empty()) return commons_.saved.erase(*saved_as_);
  // Its points and seats would see which release it has.
  if (!origin_.roster().has_started(Capability::kSteady)) return;
  SavedService saved{.points = points_.saved(), .publications = publisher_.saved()};
  if (serving() && !saved.points.empty() && !saved.publications.empty())
    commons_.saved.save(*saved_as_, std::move(saved));
}

}  // namespace lh
