#include "client/gateway_thread.h"

#include <fmt/ranges.h>

#include "client/timing.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::gateway {
namespace {

// No node has this id, so no message ends a sleep until it is heard.
constexpr NodeId nobody{UINT32_MAX};

std::string describe(const GatewayStatus::Span& span) {
  return fmt::format("from {} to {}", format_instant(span.from), format_instant(span.to));
}

std::string describe_unsent(const Core& core) {
  const std::vector<std::string>& files = core.spool()->unsent_files();
  return fmt::format(
      "its spool holds {} records of an earlier dataset or cluster of the same name, which are not "
      "sent: `freezeframe import SPOOL --amend {}` keeps them, and {} can then be removed",
      core.status().unsent, core.report().dataset, fmt::join(files, ", "));
}

std::unique_ptr<Interposer> network_hook_of(const GatewayOptions& options) {
  return options.hooks != nullptr && options.hooks->network ? options.hooks->network() : nullptr;
}

}  // namespace

CoreThread::CoreThread(std::unique_ptr<EventLoop> loop, Setup setup, CatalogPtr catalog,
                       std::string_view cluster)
    : spool_disk_(setup.options.spool.empty() ? nullptr : open_spool(setup.options, cluster)),
      loop_(std::move(loop)),
      hook_(network_hook_of(setup.options)),
      hooks_(setup.options.hooks),
      patience_(setup.options.patience),
      spool_follows_disk_(!setup.options.spool_bytes),
      heir_(spool_disk_ ? make_heir(setup.options) : nullptr),
      core_(hook_ ? *hook_ : static_cast<Interposer&>(carriers_), observed(std::move(setup)),
            std::move(catalog), loop_->now()) {
  core_.add_source(inbox_);
  if (!core_.has_spool()) heir_.reset();
  carriers_.life = core_.life();
  carriers_.machine = this;
  if (!hook_) return;
  hook_->network = &carriers_;
  hook_->machine = std::exchange(carriers_.machine, hook_.get());
}

CoreThread::~CoreThread() {
  if (started_ && core_.has_spool()) std::ignore = spool_the_rest();
  loop_->stop();
}

std::unique_ptr<SpoolHeir> CoreThread::make_heir(const GatewayOptions& options) {
  const auto on_own_thread = [this](const std::function<void(Core&)>& task) {
    loop_->call([&] { task(core_); });
  };
  return std::make_unique<SpoolHeir>(*spool_disk_, on_own_thread, options.standby,
                                     hooks_ != nullptr ? hooks_->newly_lost_from : nullptr,
                                     [this] { return let_go_if_stopped(); });
}

Setup CoreThread::observed(Setup setup) {
  setup.spool_disk = spool_disk_.get();
  setup.workers = &loop_->workers();
  if (hooks_ != nullptr) {
    setup.lost_from = hooks_->lost_from;
    setup.listens_since = hooks_->listens_since;
    setup.on_leftovers = hooks_->on_leftovers;
  }
  if (setup.options.adopts_on_arrival) {
    setup.on_leftovers = [this](std::span<const SensorId> sensors) {
      leftovers_.insert(leftovers_.end(), sensors.begin(), sensors.end());
    };
  }
  if (!setup.options.on_verdicts && !setup.options.on_saved)
    setup.options.on_saved = [](const SavedRuns& /*saved*/) {};
  setup.options.on_verdicts = [this, listener = setup.options.on_verdicts](const Verdicts& each) {
    rejections_.add(each, core_.clock());
    if (listener) listener(each);
  };
  if (hooks_ == nullptr || !hooks_->on_role) return setup;
  setup.on_event = [this, listener = setup.on_event](const Event& event) {
    const bool writes = event.kind == Event::Kind::stream_opened;
    if (event.group && (writes || event.kind == Event::Kind::standing_by))
      hooks_->on_role(*event.group, writes);
    if (listener) listener(event);
  };
  return setup;
}

Result<> CoreThread::start(const std::string& metrics_address) {
  if (!metrics_address.empty()) {
    loop_->monitor({[this](Metrics& metrics) { add_metrics(metrics); },
                    [this]() -> Result<> {
                      const GatewayStatus status = core_.status();
                      const bool ready =
                          status.groups_writing + status.groups_standing_by == status.groups;
                      if (ready && !status.trouble && !core_.full()) return {};
                      return fail(stalled(status));
                    }});
    TRY(loop_->listen(TRY(parse_address(metrics_address))));
  }
  if (heir_) heir_->prepare(core_);
  loop_->start(carriers_);
  follow_disk();
  if (heir_) TRY(heir_->start());
  started_ = true;
  return {};
}

void CoreThread::add_metrics(Metrics& metrics) const {
  const GatewayStatus status = core_.status();
  const auto number = [](auto count) { return static_cast<double>(count); };
  const auto seconds = [](Duration span) { return std::chrono::duration<double>(span).count(); };
  metrics.counter("gateway_offered_total", "Records offered", number(status.offered));
  metrics.counter("gateway_saved_total", "Records saved", number(status.saved));
  metrics.counter("gateway_rejected_total", "Records rejected", number(status.rejected));
  metrics.counter("gateway_batches_total", "Batches sent", number(status.batches));
  metrics.counter("gateway_streams_total", "Streams opened", number(status.streams_opened));
  metrics.gauge("gateway_pending", "Records with no verdict yet", number(status.pending));
  metrics.gauge("gateway_buffered_bytes", "Memory that they take", number(status.buffered_bytes));
  metrics.gauge("gateway_groups", "Groups of its sensors", number(status.groups));
  metrics.gauge("gateway_groups_writing", "Groups written", number(status.groups_writing));
  metrics.gauge("gateway_groups_standing_by", "Groups that the other of its pair writes",
                number(status.groups_standing_by));
  metrics.gauge("gateway_late_backlog", "Records with no verdict that no seal waits for",
                number(status.late_backlog));
  metrics.counter("gateway_lost_total", "Records heard, and neither stored nor in the late log",
                  number(status.lost));
  const bool may_be_lost = status.lost_span && status.lost_span->to > covered_through_.load();
  const Duration lost = may_be_lost ? status.lost_span->to - status.lost_span->from : 0ns;
  metrics.gauge("gateway_lost_span_seconds", "The span that the last run may have lost, if killed",
                seconds(lost));
  const GatewayStatus::Span shed = status.shed_span.value_or(GatewayStatus::Span{});
  metrics.counter("gateway_shed_total", "Frames lost because their group's share was full",
                  number(status.shed));
  metrics.gauge("gateway_shed_from_seconds", "When the first of those came, or 0",
                seconds(shed.from.time_since_epoch()));
  metrics.gauge("gateway_shed_to_seconds", "When the last came, or 0",
                seconds(shed.to.time_since_epoch()));
  metrics.gauge("gateway_spool_bytes", "Size of the spool", number(status.spooled_bytes));
  metrics.gauge("gateway_spool_limit_bytes", "Its limit, or 0 with no spool",
                number(status.spool_limit));
  metrics.gauge("gateway_spool_full_in_seconds",
                "Until a group's share is full, or 0 unless it grows",
                seconds(status.spool_full_in.value_or(0ns)));
  metrics.gauge("gateway_spool_ok", "0 while it is full or failing", status.spool_trouble ? 0 : 1);
  metrics.counter("gateway_spool_failures_total", "Times that it has become so",
                  number(status.spool_failures));
  metrics.gauge("gateway_wall_clock_error_seconds", "The wall clock minus the gateway's own",
                seconds(core_.wall_clock_error()));
  if (hooks_ != nullptr && hooks_->metrics) hooks_->metrics(metrics);
}

// ---- On the gateway's thread ----

void CoreThread::on_message(Peer from, Message&& message, Now now) {
  if (!has_let_go_) core_.on_message(from, std::move(message), now);
}

// The clock is read afresh, since arrivals are timed by it.
Uptime CoreThread::on_turn(Now /*at_start*/) {
  if (has_let_go_) return serve_waiters(loop_->now());
  if (hooks_ != nullptr && hooks_->check_right) {
    if (Result<> right = hooks_->check_right(); !right) core_.stop(std::move(right.error()));
  }
  const Now now = loop_->now();
  // P10. No seal waits for a sensor that only the spool names, but its next record may be coming.
  if (!leftovers_.empty()) std::ignore = core_.adopt(std::exchange(leftovers_, {}), now);
  if (now.steady >= dial_ahead_at_) dial_ahead();
  inbox_.begin_turn(now.steady);
  Uptime next = core_.on_turn(now);
  if (!inbox_.let_gather(core_.lets_gather(inbox_))) next = now.steady;
  if (core_.fatal() && !stopped_.exchange(true)) inbox_.close(*core_.fatal());
  if (hooks_ != nullptr && hooks_->on_spool_safe && core_.has_spool()) {
    hooks_->on_spool_safe(core_.spool()->safe_through(), core_.spool()->clock_confirmed());
  }
  // A source that is not being polled stays readable, and would keep the loop spinning.
  for (const Source* source : sources_) {
    if (source->descriptor() >= 0)
      std::ignore = watch(*source, !core_.full() && !core_.lets_gather(*source));
  }
  if (!waiters_.empty()) return std::min(next, serve_waiters(now));
  // A source's descriptor must wake the loop, and a carrier wakes it anyway.
  const std::optional<Uptime> acks_due =
      core_.let_acks_gather(watched_.empty() && carriers_.empty() ? next : now.steady);
  if (acks_due) loop_->sleep_until_heard(nobody);
  return acks_due.value_or(next);
}

Result<> CoreThread::watch(const Source& source, bool wanted) {
  const int descriptor = source.descriptor();
  if (descriptor < 0 || watched_.contains(descriptor) == wanted) return {};
  if (wanted) {
    TRY(loop_->watch(descriptor, EventLoop::Interest::readable, [] {}));
    watched_.insert(descriptor);
  } else {
    loop_->unwatch(descriptor);
    watched_.erase(descriptor);
  }
  return {};
}

void CoreThread::drop(Source& source) {
  if (std::erase(sources_, &source) == 0) return;
  std::ignore = watch(source, false);
  core_.remove_source(source);
}

Uptime CoreThread::serve_waiters(Now now) {
  const GatewayStatus status = core_.status();
  const std::uint64_t answered = status.offered - status.pending;
  Uptime next = never;
  waiters_.remove_if([&](Waiter& waiter) {
    if (std::exchange(waiter.answered, answered) != answered && !status.trouble) {
      waiter.deadline = now.steady + patience_;
    }
    std::optional<Result<>> result = (*waiter.goal)(core_);
    waiter.deadline = std::min(waiter.deadline, waiter.deadline_max);
    if (!result && (has_let_go_ || now.steady >= waiter.deadline)) result = fail(stalled(status));
    if (result) waiter.done.set_value(std::move(*result));
    next = std::min(next, result ? never : waiter.deadline);
    return result.has_value();
  });
  return next;
}

Error CoreThread::stalled(const GatewayStatus& status) const {
  if (has_let_go_ && !status.stopped) {
    return {ErrorCode::unavailable,
            fmt::format("the gateway has finished, and has left {} records in its spool",
                        status.pending)};
  }
  if (status.trouble) return *status.trouble;
  return carriers_.explain(
      {ErrorCode::unavailable,
       fmt::format("the cluster is not answering: {} of {} groups take records, "
                   "and {} records wait for a verdict; see `status`",
                   status.groups_writing, status.groups, status.pending)});
}

// ---- From other threads ----

Result<> CoreThread::wait_for(const Goal& goal, Uptime deadline_max) {
  return call([&](Core& /*core*/, Now now) {
           waiters_.push_back(
               {.goal = &goal, .deadline = now.steady + patience_, .deadline_max = deadline_max});
           return waiters_.back().done.get_future();
         })
      .get();
}

void CoreThread::add_carrier(std::unique_ptr<EventLoop> loop) {
  loop_->call([&] {
    carriers_.add(std::move(loop));
    dial_ahead();
  });
}

// An effect holds every picture until its cause's replicas have answered. A first contact with them
// takes two more round trips, or three with TLS, and in a large cluster most would be first
// contacts. See journal/dialling-ahead.md.
void CoreThread::dial_ahead() {
  dial_ahead_at_ = loop_->now().steady + timing::dial_ahead_every;
  if (hooks_ == nullptr || !hooks_->offers_no_effects) carriers_.dial_ahead(core_.rosters());
}

Result<> CoreThread::append(std::span<const Offer> offers) {
  if (TRY(inbox_.put(offers, patience_, steady_now()))) loop_->wake();
  return {};
}

Result<> CoreThread::wait_for_appended(const std::function<bool(Core&, Uptime)>& is_done,
                                       Uptime deadline_max) {
  const std::uint64_t appended = inbox_.put_count();
  std::optional<Uptime> all_offered_at;
  return wait_for(
      [&](Core& core) -> std::optional<Result<>> {
        if (core.fatal()) return fail(*core.fatal());
        if (inbox_.taken_count() < appended) return std::nullopt;
        if (!all_offered_at) all_offered_at = loop_->now().steady;
        return is_done(core, *all_offered_at) ? std::optional(Result<>{}) : std::nullopt;
      },
      deadline_max);
}

Result<> CoreThread::flush(Uptime deadline_max) {
  return wait_for_appended([](Core& core, Uptime at) { return core.oldest_pending() > at; },
                           deadline_max);
}

Result<> CoreThread::sync() {
  const auto is_safe = [this](Core& core, Uptime at) {
    const Uptime oldest = core.oldest_pending();
    return oldest > at || has_let_go_ ||
           (core.has_spool() && core.spool()->safe_through() >= at &&
            oldest <= loop_->now().steady - timing::verdicts_awaited);
  };
  return wait_for_appended(is_safe, never);
}

Result<> CoreThread::finish() {
  inbox_.close({ErrorCode::usage, "the gateway has finished"});
  loop_->call([&] {
    on_turn(loop_->now());  // For what has reached the sources since the last.
    if (hooks_ != nullptr && hooks_->has_successor) core_.expect_successor();
    while (!sources_.empty()) drop(*sources_.back());
    if (inbox_.taken_count() == inbox_.put_count()) core_.end_input();
  });
  const bool spools = core_.has_spool();
  Result<> flushed = flush(spools ? loop_->now().steady + timing::verdicts_awaited : never);
  const bool unanswered = !flushed && !loop_->call([&] { return core_.fatal().has_value(); });
  if (!unanswered) {
    loop_->call([&] { core_.finish(); });
    const auto closed = [](Core& core) {
      return core.finished() ? std::optional(Result<>{}) : std::nullopt;
    };
    std::ignore = wait_for(closed, loop_->now().steady + timing::closing_waits);
  }
  if (!spools) return flushed;
  const Result<> spooled = spool_the_rest();
  return unanswered ? spooled : flushed;
}

Result<> CoreThread::spool_the_rest() {
  std::call_once(heir_stopped_, [this] { heir_.reset(); });
  inbox_.close({ErrorCode::usage, "the gateway has finished"});
  loop_->call([&] {
    while (!sources_.empty()) drop(*sources_.back());
    core_.spool_all();
    tell_of_losses();
  });
  return wait_for([&](Core& core) -> std::optional<Result<>> {
    if (!has_let_go_ && !is_all_spooled()) return std::nullopt;
    let_go();
    if (has_let_go_) return Result<>{};
    const GatewayStatus status = core.status();
    return fail(status.spool_trouble->code, "up to {} records are lost, since the spool failed: {}",
                status.pending, status.spool_trouble->message);
  });
}

bool CoreThread::is_all_spooled() const {
  return inbox_.taken_count() == inbox_.put_count() && core_.spooled_all();
}

// The slot's next run waits for the spool, and this program may keep its gateway for long. One that
// has sources goes on spooling what they hear.
bool CoreThread::let_go_if_stopped() {
  if (!stopped_) return false;
  loop_->call([&] {
    tell_of_losses();
    if (sources_.empty() && is_all_spooled()) let_go();
  });
  return true;
}

// Unless some records are only in memory, since the disk may yet take them.
void CoreThread::let_go() {
  const GatewayStatus status = core_.status();
  if (has_let_go_ || (status.spool_trouble && status.pending > 0)) return;
  has_let_go_ = true;
  spool_disk_->let_go();
}

// The other half is for whatever shares the disk, such as the other of a pair.
void CoreThread::follow_disk() {
  if (!spool_follows_disk_ || !core_.has_spool()) return;
  const Result<std::uint64_t> free = spool_disk_->free_bytes();
  if (free) loop_->call([&] { core_.spool()->set_limit((*free + core_.spool()->bytes()) / 2); });
}

bool CoreThread::is_unaccounted(const GatewayStatus::Span& lost) const {
  return hooks_ != nullptr && hooks_->has_no_spool && lost.from <= any_time + 24h;
}

std::optional<std::string> CoreThread::alarm_of(const GatewayStatus::Span& lost) {
  if (wall_clock() >= lost.to + timing::lost_span_shown_for || lost.to <= covered_through_.load())
    return std::nullopt;
  if (is_unaccounted(lost)) {
    return fmt::format(
        "it has no spool for this cluster, so what it heard before {} is not accounted for",
        format_instant(lost.to));
  }
  if (hooks_ != nullptr && hooks_->has_no_gap && hooks_->has_no_gap(lost.from, lost.to)) {
    covered_through_ = lost.to;
    log_event(Level::info, "span_is_stored",
              {{"from", format_instant(lost.from)}, {"to", format_instant(lost.to)}});
    return std::nullopt;
  }
  return fmt::format(
      "its last run was killed or its spool is damaged, so what it heard {} may be lost",
      describe(lost));
}

void CoreThread::tell_of_losses() {
  if (const std::optional<Shedder::Loss> shed = core_.take_shed()) {
    log_event(Level::error, "frames_lost",
              {{"frames", std::to_string(shed->frames)},
               {"from", format_instant(shed->span.from)},
               {"to", format_instant(shed->span.to)},
               {"why", "their group has filled its share of the spool and buffer"}});
  }
  const std::size_t unsent = core_.has_spool() ? core_.spool()->unsent_files().size() : 0;
  if (std::exchange(unsent_files_told_, unsent) != unsent) {
    log_event(Level::error, "records_unsent", {{"why", describe_unsent(core_)}});
  }
  const std::optional<GatewayStatus::Span> lost = core_.status().lost_span;
  if (!lost || !core_.spool()->has_lost_span_to_tell()) return;
  log_event(Level::warning, is_unaccounted(*lost) ? "span_unaccounted" : "span_may_be_lost",
            {{"from", format_instant(lost->from)}, {"to", format_instant(lost->to)}});
  core_.on_lost_span_told();
}

Result<> CoreThread::add_source(Source& source) {
  return call([&](Core& core, Now /*now*/) -> Result<> {
    TRY(watch(source, true));
    sources_.push_back(&source);
    core.add_source(source);
    return {};
  });
}

void CoreThread::remove_source(Source& source) {
  loop_->call([&] { drop(source); });
}

std::optional<Duration> CoreThread::path_delay(SensorId sensor) const {
  return hooks_ != nullptr && hooks_->path_delay ? hooks_->path_delay(sensor) : std::nullopt;
}

// The gateway's thread only copies. The sentences are put together on the caller's.
GatewayReport CoreThread::report(const Dataset& dataset) {
  GatewayReport report;
  RejectionTally rejections;
  Duration wall_error{};
  GatewayStatus status;
  follow_disk();
  loop_->call([&] {
    report = core_.report();
    rejections = rejections_;
    wall_error = core_.wall_clock_error();
    status = core_.status();
    if (status.unsent > 0) report.alarms.push_back(describe_unsent(core_));
    tell_of_losses();
  });
  for (std::optional next = SensorId{0}; next;) {
    next = loop_->call([&] { return core_.report_clocks(*next, report.clocks); });
  }
  if (hooks_ != nullptr && hooks_->alarms)
    std::ranges::move(hooks_->alarms(), std::back_inserter(report.alarms));
  report.rejections =
      rejections.report(dataset, [this](SensorId sensor) { return path_delay(sensor); });
  if (status.spool_trouble) {
    report.alarms.push_back(fmt::format(
        "its spool takes no records, so a kill would lose what waits: {}; make room, or raise "
        "`spool_bytes`",
        status.spool_trouble->message));
  } else if (status.spool_full_in) {
    report.alarms.push_back(fmt::format(
        "its spool is growing, and will be full in about {}",
        describe_duration(std::chrono::ceil<std::chrono::seconds>(*status.spool_full_in))));
  }
  if (status.lost > status.shed) {
    report.alarms.push_back(fmt::format("{} records that it heard are neither stored nor logged",
                                        status.lost - status.shed));
  }
  if (status.shed_span) {
    report.alarms.push_back(fmt::format(
        "it lost {} frames {}, since their group had filled its share of the spool and buffer",
        status.shed, describe(*status.shed_span)));
  }
  if (auto alarm = status.lost_span ? alarm_of(*status.lost_span) : std::nullopt)
    report.alarms.push_back(std::move(*alarm));
  if (std::chrono::abs(wall_error) >= timing::wall_error_max) {
    report.alarms.push_back(fmt::format(
        "its wall clock has stepped or is wrong: it is {} {} the time that the gateway keeps; "
        "check "
        "that machine's time service",
        describe_duration(std::chrono::abs(wall_error)), wall_error > 0ns ? "ahead of" : "behind"));
  }
  return report;
}

}  // namespace freezeframe::gateway
