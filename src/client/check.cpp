#include "client/check.h"

#include "client/call_verdict.h"

namespace lh {

Check::Check(Visits& visits, const ServiceKey& service, std::optional<std::uint16_t> port)
    : visits_(visits), started_(visits.origin().loop().now()), deadline_(visits.origin().loop()) {
  visit_ = visits.start({{visits.origin().random().draw<Digest>(), service}, port.value_or(0)});
  visit_->on_failed = [this](const Failure& failure) { finish(failure); };
  visit_->on_met = [this, service, port](Meeting& meeting) {
    if (port) return connect(service, meeting, *port);
    finish(std::nullopt);
  };
}

void Check::connect(const ServiceKey& service, Meeting& meeting, std::uint16_t port) {
  tunnel_ = visits_.open_session(service, meeting);
  deadline_.start(kWaitForSlowHost, [this] {
    finish(Failure{Fault::kTimeout, visits_.trouble()});
  });
  tunnel_->open(port, {}, [this](OpenOutcome outcome) {
    using Event = CallEvidence::Event;
    const auto fail = [this](Event event) { finish(verdict({event}, visits_.origin().random())); };
    if (outcome == OpenOutcome::kRefused) return fail(Event::kRefused);
    if (outcome == OpenOutcome::kBusy) return fail(Event::kBusy);
    if (outcome != OpenOutcome::kConfirmed) return fail(Event::kSessionLost);
    connected_ = visits_.origin().loop().now() - started_;
    finish(std::nullopt);
  });
}

void Check::finish(const std::optional<Failure>& failure) {
  deadline_.stop();
  tunnel_.reset();
  const Visit::Progress& progress = visit_->progress();
  Report report{.attempts = progress.attempts, .failure = failure};
  if (progress.met) {
    report.instance = visit_->instance();
    report.descriptor = visit_->descriptor();
  }
  const std::array<std::pair<std::string_view, std::optional<Duration>>, 4> ends{
      {{"lookup", progress.found},
       {"introduce", progress.introduced},
       {"rendezvous", progress.met},
       {"connect", connected_}}};
  // A point may well have had the introduction before it failed in one of these ways.
  const bool turned_away = failure && !progress.met &&
                           (failure->fault == Fault::kBusy || failure->fault == Fault::kOffline);
  Duration begun{};
  for (const auto& [name, end] : ends) {
    if (!end || (turned_away && name == "introduce")) {
      if (failure) report.failed_step = name;
      break;
    }
    report.steps.push_back({name, *end - std::exchange(begun, *end)});
  }
  on_done(report);
}

}  // namespace lh
