#include "client/contact.h"

#include <algorithm>

#include "directory/instances.h"
#include "roster/parameters.h"

namespace lh {
namespace {

// Between visits that fail to resume. The session itself decides when to give up.
constexpr Duration kResumePause = 1s;
// After this much silence, another host may have taken the place of a session's own.
constexpr Duration kTrustedFor = 10s;

// One of a period that is still over an allowance away was found by a fast clock, and the owner
// need not have published for that period yet.
bool has_expired(const RosterView& view, Period period) {
  const Calendar calendar = view->calendar();
  return view.now() >= calendar.expiry(period) ||
         (view.time_confirmed() && view.now() < calendar.publishing_deadline(period));
}

// All that a session keeps of a descriptor. The cache has the whole.
Fetched own_part(Fetched descriptor, const InstanceId& instance) {
  if (auto* contents = std::get_if<DescriptorContents>(&descriptor.reading))
    std::erase_if(contents->instances, [&](const Instance& it) { return it.id != instance; });
  return descriptor;
}

}  // namespace

KeyWatch::Network Contact::watched_network() {
  const auto roster = [this]() -> const RosterView& { return visits_.origin().roster(); };
  const auto has_old_hosts = [roster] {
    return !is_required(roster()->state(), Capability::kSteady, roster().now());
  };
  return {.port =
              [this](std::optional<Period> period) {
                return visits_.port_for_lookups(visitor_, period, client_key_);
              },
          .present = [roster] { return roster()->calendar().period_at(roster().now()); },
          .has_expired = [roster](Period period) { return has_expired(roster(), period); },
          .challenge =
              [this, roster, has_old_hosts](Period period) {
                // Once it is required, nothing but a proof confirms a host, whatever its start.
                if (!tunnel_ || (has_old_hosts() && !roster().has_started(Capability::kSteady)))
                  return false;
                tunnel_->challenge(period);
                return true;
              },
          .has_old_hosts = has_old_hosts};
}

Contact::Contact(Visits& visits, const Visitor& visitor)
    : visits_(visits),
      visitor_(visitor),
      keys_(visits.origin().loop(), visits.origin().random(), watched_network()),
      retry_(visits.origin().loop()) {
  keys_.in_use = [this] { return !over_ && (!calls_.empty() || streams() > 0); };
  keys_.on_change = [this] {
    if (!calls_.empty() || keys_.superseded()) settle_soon();
  };
}

Contact::~Contact() {
  for (Call* call : calls_) call->contact_ = nullptr;
}

bool Contact::takes_calls() const {
  if (over_ || keys_.superseded() || (tunnel_ && !tunnel_->accepts_streams())) return false;
  if ((is_resuming() && has_others_) || (tunnel_ && tunnel_->is_backlogged())) return false;
  const auto has_no_stream = [](const Call* call) { return !call->stream_; };
  return streams() + std::ranges::count_if(calls_, has_no_stream) < kMostClientStreams;
}

void Contact::add_evidence(const Call& call, CallEvidence& evidence) {
  evidence.request_sent = has_sent(call);
  evidence.host_answers_late = tunnel_ && tunnel_->answers_late(kWaitForSlowHost);
  evidence.failed_lookups = keys_.confirmed() ? 0 : keys_.failures();
  if (visit_ && evidence.event == Call::Event::kWaited)
    evidence.visit = visit_->failure_of_call(call.made_);
}

void Contact::add(Call& call) {
  call.contact_ = this;
  calls_.push_back(&call);
  ++calls_taken_;
  keys_.wake();
  if (tunnel_) return settle_soon();
  if (visit_) return;
  first_ = &call;
  early_ = std::make_shared<EarlyData>(
      visits_.origin().loop(),
      [this] { return first_ != nullptr && first_->early_bytes ? first_->early_bytes() : Bytes(); },
      [this] { return first_ != nullptr && keys_.confirms(visit_->descriptor()); });
  visit_ =
      visits_.start(call.destination_, std::nullopt, early_, std::nullopt, {.last = call.left_});
  visit_->on_begun = [this](const Fetched& descriptor) { keys_.follow(descriptor, std::nullopt); };
  visit_->on_met = [this](Meeting& meeting) {
    visits_.on_met(visitor_, visit_->progress());
    met(meeting);
  };
  visit_->on_failed = [this](const Failure& failure) {
    visits_.on_failed(visitor_, visit_->progress(), visit_->last_evidence());
    over_ = true;
    settle_soon();
    judge_calls(Call::Event::kVisitFailed, failure, visit_->evidence_since());
  };
}

void Contact::remove(Call& call) {
  if (const auto stream = std::exchange(call.stream_, std::nullopt)) tunnel_->reset(*stream);
  call.contact_ = nullptr;
  call.held_ = nullptr;
  if (first_ == &call) first_ = nullptr;
  if (std::exchange(call.asking_, false)) *std::ranges::find(asking_, &call) = nullptr;
  calls_.remove(&call);
  if (calls_.empty()) settle_soon();
}

void Contact::attach(Call& call, std::unique_ptr<Pipe> pipe, ByteSpan to_socket,
                     ByteSpan already_read) {
  if (const auto stream = std::exchange(call.stream_, std::nullopt)) {
    tunnel_->attach(*stream, std::move(pipe), to_socket, already_read);
  } else {
    only_asking_ = false;
    tunnel_->attach(tunnel_->open(call.destination_.port, already_read), std::move(pipe),
                    to_socket);
  }
  remove(call);
}

void Contact::met(Meeting& meeting) {
  const wire::Greeted verdict = meeting.established.greeting.verdict;
  const std::uint16_t port = meeting.established.port;
  confirmed_ = now();
  instance_ = visit_->instance();
  const Fetched& descriptor = *visit_->descriptor();
  home_ = own_part(descriptor, instance_);
  client_key_ = meeting.client_key;
  note_instances(descriptor);
  keys_.follow(descriptor, instance_, visit_->take_lookup());
  tunnel_ = visits_.open_session(visitor_.service, meeting);
  tunnel_->on_idle = [this] {
    second_visit_.reset();
    leaving_visit_.reset();
    settle_soon();
  };
  tunnel_->on_overdue = [this] { hedge_request(); };
  tunnel_->on_slow = [this] { seek_second_circuit(); };
  tunnel_->on_clogged = [this] { leave_clogged_circuit(); };
  tunnel_->on_needs_circuit = [this] { resume(Visit::Run::kDraining); };
  tunnel_->on_promise = [this](bool given) { answered(given); };
  tunnel_->on_proof = [this](const wire::KeyProof& proof) {
    if (keys_.awaits_proof(proof.certificate.period))
      keys_.take_proof(visits_.proven_key(visitor_, proof, tunnel_->transcript()));
  };
  tunnel_->on_recovered = [this] { stop_resuming(); };
  tunnel_->on_closed = [this] {
    over_ = true;
    settle_soon();
  };
  tunnel_->on_ended = [this] { settle_soon(); };
  visit_.reset();
  settle_soon();
  const auto early = std::move(early_);
  if (verdict == wire::Greeted::kPortOpen) return open_promised(port, early->sent());
  // Other calls may be newer than the greeting, and ask for themselves.
  if (verdict != wire::Greeted::kPortCrowded && first_ != nullptr)
    turn_away(*first_, Call::Event::kRefused);
}

// The greeting promises one stream, which goes to the call that started the visit.
void Contact::open_promised(std::uint16_t port, ByteSpan sent) {
  open_port_ = port;
  if (sent.empty()) {
    if (first_ != nullptr) confirm(*first_);
    return;
  }
  visits_.count_early_request();
  const wire::StreamId stream = tunnel_->open_early(port, sent);
  if (first_ == nullptr) return tunnel_->reset(stream);
  first_->stream_ = stream;
  first_->sent_early_ = sent.size();
  confirm(*first_);
}

void Contact::note_instances(const Fetched& descriptor) {
  const DescriptorContents* contents = descriptor.contents();
  // A new visit would at least say why it cannot be read.
  has_others_ = contents == nullptr;
  shares_ = false;
  if (contents == nullptr) return;
  for (const auto& tier : tiers(*contents)) {
    const auto own = std::ranges::count(tier, instance_, &Instance::id);
    has_others_ = has_others_ || std::ssize(tier) > own;
    shares_ = shares_ || (own > 0 && tier.size() > 1);
  }
}

Fetched Contact::way_back() const {
  const wire::frame::WayBack& way = tunnel_->way_back();
  Fetched home = home_;
  if (way.points.empty()) return home;
  home.reading = DescriptorContents{{{.id = instance_, .points = way.points}}};
  home.is_private = way.is_private;
  return home;
}

std::unique_ptr<Visit> Contact::revisit(Visit::Run if_draining, bool resumes) {
  const Visit::Run run = tunnel_->way_back().points.empty() ? Visit::Run::kServing : if_draining;
  return visits_.start({visitor_}, tunnel_->ticket(), nullptr, way_back(),
                       {.only = instance_, .run = run, .resumes = resumes}, client_key_,
                       resumes ? late_joins_ : nullptr);
}

void Contact::resume(Visit::Run if_draining) {
  settle_soon();
  // Its calls will go elsewhere, and it has nothing else to resume.
  if (has_others_ && only_asking_) {
    over_ = true;
    return;
  }
  second_visit_.reset();
  retry_.stop();
  if (!late_joins_) {
    late_joins_ = std::make_shared<LateJoins>(visits_.origin().loop());
    late_joins_->on_met = [this](Meeting& meeting) { move_to(meeting); };
  }
  visit_ = revisit(if_draining, true);
  visit_->on_newer = [this](const Fetched& descriptor) {
    note_instances(descriptor);
    keys_.consider(descriptor);
    settle_soon();
  };
  visit_->on_met = [this](Meeting& meeting) {
    home_ = own_part(*visit_->descriptor(), instance_);
    move_to(meeting);
  };
  visit_->on_failed = [this, if_draining](const Failure& failure) {
    resume_failed(failure, failure.fault == Fault::kTimeout ? Visit::Run::kPaused : if_draining);
  };
}

void Contact::move_to(Meeting& meeting) {
  tunnel_->resume(std::move(meeting.circuit), std::move(meeting.established));
  second_visit_.reset();
  leaving_visit_.reset();
  stop_resuming();
}

void Contact::resume_failed(const Failure& failure, Visit::Run if_draining) {
  const Time asked = visit_->evidence_since();
  if (visit_->descriptor() && tunnel_->way_back().points.empty())
    home_ = own_part(*visit_->descriptor(), instance_);
  visit_.reset();
  if (failure.fault == Fault::kRefused || failure.fault == Fault::kKeyRejected)
    return tunnel_->end();
  retry_.start(kResumePause, [this, if_draining] { resume(if_draining); });
  judge_calls(Call::Event::kResumeFailed, failure, asked);
}

void Contact::stop_resuming() {
  retry_.stop();
  late_joins_.reset();
  visit_.reset();
}

// A second circuit would share that link, and only take a second share from the other sessions.
bool Contact::link_to_guard_is_full() {
  // The queue of a full link drains now and then.
  constexpr Duration kQueueRemembered = 3s;
  if (tunnel_->is_legacy()) return false;
  if (visits_.origin().has_queue_to_guard(other(colour_of(visitor_.service)))) queue_seen_ = now();
  return queue_seen_ > now() - kQueueRemembered;
}

bool Contact::may_hedge() {
  if (is_resuming() || second_visit_ || leaving_visit_ || link_to_guard_is_full()) return false;
  return visits_.origin().hedger(other(colour_of(visitor_.service))).allow(second_circuits_);
}

// A resume goes ahead of new visits, and in a full network every request is overdue. A client that
// has been idle knows nothing of that, so it first asks its guard.
void Contact::hedge_request() {
  Origin& origin = visits_.origin();
  const Colour colour = other(colour_of(visitor_.service));
  if (!origin.roster().has_started(Capability::kFixes2) || origin.strained(colour)) return;
  const auto trunk = origin.guard_trunk(colour);
  if (!trunk) return;
  // The echo tells the origin of any queue or lottery there.
  trunk->time_queue(lifetime_.guard([this, colour](Duration /*queued*/) {
    if (visits_.origin().own_path(colour) == OwnPath::kSound && tunnel_->could_hedge() &&
        may_hedge())
      tunnel_->hedge();
  }));
}

void Contact::seek_second_circuit() {
  if (!may_hedge()) return;
  second_visit_ = revisit(Visit::Run::kDraining);
  second_visit_->on_met = [this](Meeting& meeting) {
    second_visit_.reset();
    if (link_to_guard_is_full()) return;
    tunnel_->add_circuit(std::move(meeting.circuit), std::move(meeting.established));
  };
  second_visit_->on_failed = [this](const Failure& /*failure*/) { second_visit_.reset(); };
}

// Relays drop what they hold for a circuit that closes.
void Contact::leave_clogged_circuit() {
  if (leaving_visit_) return;
  tunnel_->allow_purges();
  second_visit_.reset();
  leaving_visit_ = revisit(Visit::Run::kDraining);
  leaving_visit_->on_met = [this](Meeting& meeting) { move_to(meeting); };
  leaving_visit_->on_failed = [this](const Failure& /*failure*/) { leaving_visit_.reset(); };
}

void Contact::settle_soon() {
  if (std::exchange(settling_, true)) return;
  visits_.origin().loop().defer(lifetime_.guard([this] { settle(); }));
}

// Calls come and go inside callbacks, so all that follows from that is done here, afterwards.
void Contact::settle() {
  settling_ = false;
  if (keys_.superseded() && !over_) leave_superseded();
  while (over_ && !calls_.empty()) strand(*calls_.front());
  if (over_) return wind_up();
  if (!tunnel_) {
    if (calls_.empty()) on_over();
    return;
  }
  // A new visit takes no longer than a resume, and does not need this instance to be alive.
  for (auto call = calls_.end();
       is_resuming() && has_others_ &&
       (call = std::ranges::find(calls_, false, &Call::committed_)) != calls_.end();) {
    strand(**call);
  }
  const auto is_held = [](const Call* call) { return call->held_ != nullptr; };
  for (auto call = calls_.end();
       keys_.confirmed() && (call = std::ranges::find_if(calls_, is_held)) != calls_.end();) {
    std::exchange((*call)->held_, nullptr)();
  }
  for (auto call = calls_.end();
       (call = std::ranges::find_if(calls_, &Call::unserved)) != calls_.end();) {
    serve(**call);
  }
  if (calls_.empty() && tunnel_->idle()) on_idle();
}

// It stays for as long as a stream has bytes for its reader, and meanwhile sends nothing.
void Contact::wind_up() {
  if (streams() == 0) return on_over();
  tunnel_->end();
  stop_resuming();
  second_visit_.reset();
  leaving_visit_.reset();
}

// A call goes on to the new host, unless some of its bytes have left for the old one.
void Contact::leave_superseded() {
  over_ = true;
  for (Call* call : calls_) call->committed_ = has_sent(*call);
}

// What may leave before the call is confirmed.
Bytes Contact::request_of(const Call& call) const {
  return call.early_bytes && keys_.confirmed() ? call.early_bytes() : Bytes();
}

// A request that has left can go to no other host, should this one have been lost unnoticed.
bool Contact::may_send_with_open() const {
  if (is_resuming() || shares_) return false;
  const Time heard = tunnel_->is_legacy() ? confirmed_ : tunnel_->last_heard().value_or(confirmed_);
  return now() < heard + kTrustedFor;
}

void Contact::serve(Call& call) {
  if (!tunnel_->accepts_streams()) return strand(call);
  const std::uint16_t port = call.destination_.port;
  if (visits_.quick_connect() && open_port_ == port && !is_resuming()) return confirm(call);
  const Bytes request = may_send_with_open() ? request_of(call) : Bytes();
  if (!request.empty()) return open(call, request);
  has_others_ ? ask(call) : open(call, {});
}

void Contact::ask(Call& call) {
  only_asking_ = only_asking_ || tunnel_->idle();
  call.asking_ = true;
  asking_.push_back(&call);
  tunnel_->ask(call.destination_.port);
}

void Contact::answered(bool promised) {
  confirmed_ = now();
  Call* const call = asking_.front();
  asking_.pop_front();
  if (call == nullptr) return;
  call->asking_ = false;
  if (!tunnel_->accepts_streams()) return strand(*call);
  if (!promised) return open(*call, request_of(*call));
  open_port_ = call->destination_.port;
  confirm(*call);
}

void Contact::open(Call& call, ByteSpan request) {
  only_asking_ = false;
  call.committed_ = has_others_ || !request.empty();
  call.sent_early_ = request.size();
  call.stream_ = tunnel_->open(call.destination_.port, request,
                               [this, &call](OpenOutcome outcome) { opened(call, outcome); });
}

void Contact::opened(Call& call, OpenOutcome outcome) {
  open_port_.reset();
  if (outcome == OpenOutcome::kConfirmed) {
    confirmed_ = now();
    open_port_ = call.destination_.port;
    return confirm(call);
  }
  call.stream_.reset();
  if (outcome == OpenOutcome::kRefused) return turn_away(call, Call::Event::kRefused);
  if (outcome == OpenOutcome::kBusy) return turn_away(call, Call::Event::kBusy);
  if (outcome == OpenOutcome::kDeclined) call.committed_ = false;
  tunnel_->drain();
  strand(call);
}

void Contact::confirm(Call& call) {
  if (!keys_.confirmed()) {
    call.committed_ = call.stream_.has_value();
    call.held_ = [this, &call] {
      call.stream_ || tunnel_->accepts_streams() ? confirm(call) : strand(call);
    };
    return;
  }
  Call* const waiting = &call;
  call.deadline_.stop();
  call.on_open();
  if (std::ranges::count(calls_, waiting) > 0) remove(*waiting);
}

// Its backend has had nothing. That of an instance which shares may be better off.
void Contact::turn_away(Call& call, Call::Event answer) {
  if (!shares_ || call.left_) return call.judge(answer);
  call.committed_ = false;
  tunnel_->drain();
  strand(call);
}

void Contact::strand(Call& call) {
  if (call.committed_) return call.judge(Call::Event::kSessionLost);
  remove(call);
  call.sent_early_ = 0;
  if (tunnel_) call.left_ = instance_;
  on_stranded(call);
}

void Contact::judge_calls(Call::Event event, const Failure& failure, Time asked) {
  const auto owed = [&](const Call* call) {
    return call->made_ <= asked && call->error(call->evidence(event, failure));
  };
  // Those that a callback adds have not had their turn.
  for (auto left = std::ranges::count_if(calls_, owed); left > 0; --left) {
    const auto call = std::ranges::find_if(calls_, owed);
    if (call != calls_.end()) (*call)->judge(event, failure);
  }
}

}  // namespace lh
