#include "bench/check/verdict_receiver.h"

#include <netinet/in.h>

#include <algorithm>
#include <set>

#include "bench/report/cpu_time.h"

namespace freezeframe::bench {

Result<std::unique_ptr<VerdictReceiver>> VerdictReceiver::listen(const Address& address,
                                                                 const Fleet& fleet,
                                                                 Welcome welcome) {
  SocketAddress local = TRY(resolve(address));
  Descriptor listener(::socket(local.get()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  auto* bound = reinterpret_cast<sockaddr*>(&local.storage);
  if (!listener || ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      ::bind(listener.get(), bound, local.size) != 0 || ::listen(listener.get(), SOMAXCONN) != 0 ||
      ::getsockname(listener.get(), bound, &local.size) != 0) {
    return fail_errno("listen at", address.text());
  }
  std::unique_ptr<VerdictReceiver> receiver(new VerdictReceiver(fleet, std::move(welcome)));
  receiver->address_ = TRY(parse_address(local.text()));
  receiver->listener_ = std::move(listener);
  receiver->acceptor_ = std::jthread(&VerdictReceiver::accept_all, receiver.get());
  return receiver;
}

VerdictReceiver::~VerdictReceiver() { finish(); }

void VerdictReceiver::accept_all() {
  while (true) {
    Descriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket && (errno == EINTR || errno == ECONNABORTED)) continue;
    if (!socket) return;
    const std::lock_guard lock(mutex_);
    callers_.remove_if([](const Caller& caller) { return !caller.line; });
    Caller& caller =
        callers_.emplace_back(Caller{.line = std::make_unique<Line>(std::move(socket))});
    caller.thread = std::jthread([this, &caller] {
      std::ignore = hear(caller);  // It ends when the line does, and a gateway may be killed.
      on_gone(caller);
    });
  }
}

Result<> VerdictReceiver::hear(Caller& caller) {
  const Note first = TRY(caller.line->receive());
  const auto* join = std::get_if<Join>(&first);
  if (join == nullptr || join->gateway >= fleet_.gateways() ||
      (join->standby && !fleet_.scenario().cluster.standby)) {
    return fail(ErrorCode::invalid, "the scenario has no such gateway");
  }
  {
    const std::lock_guard lock(mutex_);
    caller.who = *join;
  }
  Welcome welcome{welcome_.scenario, welcome_.ids, welcome_.dataset};
  if (!join->has_hops) welcome.hops = fleet_.hops_of(join->gateway);
  TRY(caller.line->send(std::move(welcome)));
  for (Duration counted{};;) {
    Note note = TRY(caller.line->receive());
    if (const auto* question = std::get_if<AskTime>(&note)) {
      TRY(caller.line->send(TellTime{question->sent, wall_now()}));
    } else if (auto* report = std::get_if<VerdictReport>(&note)) {
      TRY(on_report(caller, std::move(*report)));
    } else {
      TRY(on_ready(caller));
    }
    const Duration used = cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
    const std::lock_guard lock(mutex_);
    cpu_time_ = cpu_time_.load() + used - std::exchange(counted, used);
  }
}

Result<> VerdictReceiver::on_ready(Caller& caller) {
  const std::lock_guard lock(mutex_);
  caller.ready = true;
  return origin_ ? caller.line->send(Start{*origin_}) : Result<>{};
}

Result<> VerdictReceiver::on_report(Caller& caller, VerdictReport report) {
  const Scenario& scenario = fleet_.scenario();
  const std::lock_guard lock(mutex_);
  if (checker_ == nullptr || !report.news.runs.well_formed()) {
    return fail(ErrorCode::invalid, "malformed report of verdicts");
  }
  report.news.runs.undo_differences();
  if (!caller.reported_at) on_successor(*caller.who, report.now);
  caller.reported_at = report.now;
  caller.unreported = report.unreported;
  figures_.unreported += report.unreported_before;
  // A machine may freeze a process without any event asking for it.
  if (report.frozen_for > stream_may_close_after) {
    if (scenario.cluster.standby) ++figures_.interruptions;
    checker_->on_outage(
        {caller.who->gateway, caller.who->standby, report.now - report.frozen_for, report.now});
  }
  checker_->on_verdicts(caller.who->gateway, std::move(report.news.runs));
  figures_.ack.merge(report.news.ack);
  if (scenario.measures(report.now)) {
    figures_.behind.add(report.behind);
    if (figures_.rejection.empty()) figures_.rejection = report.news.rejection;
  }
  figures_.clock_error_bound = std::max(figures_.clock_error_bound, report.clock_error_bound);
  figures_.pushed_back |= report.full;
  caller.writing = report.writing;
  caller.pending = report.pending;
  caller.done = report.last;
  return {};
}

void VerdictReceiver::on_successor(const Join& who, Elapsed now) {
  std::erase_if(deaths_, [&](Death death) {
    if (death.gateway != who.gateway || death.standby != who.standby) return false;
    death.until = now;
    checker_->on_death(death);
    return true;
  });
}

void VerdictReceiver::on_gone(Caller& caller) {
  const std::lock_guard lock(mutex_);
  if (caller.ready && !caller.done) ++figures_.interruptions;
  // One that the run hangs up on has lived, and owes its verdicts.
  if (caller.reported_at && !caller.done && !hanging_up_) {
    // Its line closes as it dies, unless its machine went with it. Then one more report was due.
    const Elapsed dead_by =
        std::min(wall_now() - *origin_, *caller.reported_at + remote_report_period);
    deaths_.push_back(
        {caller.who->gateway, caller.who->standby, *caller.reported_at, forever, dead_by});
    if (tell_of_death_) tell_of_death_(deaths_.back());
    figures_.unreported += caller.unreported;
  }
  if (!fleet_.scenario().cluster.standby) figures_.unanswered += caller.pending;
  caller.line.reset();
}

std::uint32_t VerdictReceiver::ready(bool standby) const {
  const std::lock_guard lock(mutex_);
  std::set<std::uint32_t> gateways;
  for (const Caller& caller : callers_) {
    if (caller.line && caller.ready && caller.who->standby == standby)
      gateways.insert(caller.who->gateway);
  }
  return static_cast<std::uint32_t>(gateways.size());
}

void VerdictReceiver::start(Instant origin, Checker& checker) {
  const std::lock_guard lock(mutex_);
  origin_ = origin;
  checker_ = &checker;
  for (const Caller& caller : callers_) {
    if (caller.line && caller.ready) std::ignore = caller.line->send(Start{origin});
  }
}

void VerdictReceiver::tell_of_deaths(std::function<void(const Death&)> listener) {
  const std::lock_guard lock(mutex_);
  tell_of_death_ = std::move(listener);
}

bool VerdictReceiver::standby_writes(std::uint32_t gateway) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(callers_, [gateway](const Caller& caller) {
    return caller.line && caller.writing && caller.who->gateway == gateway && caller.who->standby;
  });
}

bool VerdictReceiver::all_done() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(callers_,
                             [](const Caller& caller) { return !caller.line || caller.done; });
}

GatewayFigures VerdictReceiver::so_far() const {
  const std::lock_guard lock(mutex_);
  return figures_;
}

GatewayFigures VerdictReceiver::finish() {
  ::shutdown(listener_.get(), SHUT_RDWR);
  if (acceptor_.joinable()) acceptor_.join();
  {
    const std::lock_guard lock(mutex_);
    hanging_up_ = true;
    for (const Caller& caller : callers_) {
      if (caller.line) caller.line->hang_up();
    }
  }
  for (Caller& caller : callers_) {
    if (caller.thread.joinable()) caller.thread.join();
  }
  for (const Death& death : std::exchange(deaths_, {})) checker_->on_death(death);
  return figures_;
}

}  // namespace freezeframe::bench
