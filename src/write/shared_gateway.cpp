#include "write/shared_gateway.h"

#include "base/fail.h"
#include "base/host.h"
#include "runtime/monitoring/log.h"

namespace freezeframe {
namespace {

// Only after this long does a caller also wait for the records that others appended before its own.
constexpr Duration own_verdicts_awaited = 100ms;

}  // namespace

Result<std::unique_ptr<Gateway>> open_for_callers(const std::string& cluster_file,
                                                  GatewayOptions options) {
  options.adopts_on_arrival = true;
  std::unique_ptr<Gateway> gateway = TRY(Gateway::open(cluster_file, options));
  if (options.slot.empty() || !gateway->catalog()->find(options.dataset)->archive) return gateway;
  return fail(ErrorCode::usage,
              "'{}' is an archive, and a writer with a slot or a spool writes only live datasets",
              options.dataset);
}

void log_if_not_stored(Verdict verdict) {
  if (verdict == Verdict::saved || verdict == Verdict::late) return;
  log_event(Level::error, "record_rejected", {{"status", std::string(name_of(verdict))}});
}

Result<std::unique_ptr<SharedGateway>> SharedGateway::open(const std::string& cluster_file,
                                                           GatewayOptions options) {
  std::unique_ptr<SharedGateway> shared(new SharedGateway(options));
  options.on_verdicts = std::bind_front(&SharedGateway::pass_on, shared.get());
  shared->gateway_ = TRY(open_for_callers(cluster_file, std::move(options)));
  return shared;
}

void SharedGateway::pass_on(const Verdicts& verdicts) {
  const std::lock_guard lock(mutex_);
  for (std::size_t from = 0, to = 0; from < verdicts.size(); from = to) {
    const auto found = callers_.upper_bound(verdicts.tickets[from]);
    if (found == callers_.end() || verdicts.tickets[from] < found->second->first_ticket_) {
      log_if_not_stored(verdicts.verdicts[to++]);
      continue;
    }
    Caller& caller = *found->second;
    while (to < verdicts.size() && verdicts.tickets[to] >= caller.first_ticket_ &&
           verdicts.tickets[to] < caller.end_ticket_)
      ++to;
    caller.listener_({verdicts, from, to, caller.first_ticket_});
    caller.unanswered_ -= to - from;
    if (caller.unanswered_ == 0) caller.all_answered_.notify_all();
  }
}

SharedGateway::Caller::Caller(SharedGateway& shared, std::uint64_t tickets, Listener listener)
    : shared_(shared), listener_(std::move(listener)) {
  const std::lock_guard lock(shared_.mutex_);
  first_ticket_ = shared_.next_ticket_;
  end_ticket_ = shared_.next_ticket_ += tickets;
  shared_.callers_[end_ticket_] = this;
}

SharedGateway::Caller::~Caller() {
  const std::lock_guard lock(shared_.mutex_);
  shared_.callers_.erase(end_ticket_);
}

Result<> SharedGateway::Caller::append(std::span<Offer> offers) {
  if (offers.empty()) return {};
  for (Offer& offer : offers) offer.ticket += first_ticket_;
  std::unique_lock lock(shared_.mutex_);
  unanswered_ += offers.size();
  lock.unlock();
  Result<> appended = shared_.gateway_->append(offers);
  if (appended) return {};
  for (Offer& offer : offers) offer.ticket -= first_ticket_;
  lock.lock();
  unanswered_ -= offers.size();
  return appended;
}

Result<> SharedGateway::Caller::settle() {
  std::unique_lock lock(shared_.mutex_);
  if (all_answered_.wait_for(lock, own_verdicts_awaited, [this] { return unanswered_ == 0; }))
    return {};
  lock.unlock();
  Result<> synced = shared_.gateway_->sync();
  lock.lock();
  return unanswered_ == 0 ? Result<>() : synced;
}

}  // namespace freezeframe
