// One gateway for many callers, such as the requests of `serve`. Each hears only its own verdicts.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "freezeframe/gateway.h"

namespace freezeframe {

// For callers that name their sensors in their records. It refuses a slot for an archive.
Result<std::unique_ptr<Gateway>> open_for_callers(const std::string& cluster_file,
                                                  GatewayOptions options);

// Some of the rows of `verdicts`, which are all of one caller's records.
struct CallersVerdicts {
  const Verdicts& verdicts;
  std::size_t from = 0;
  std::size_t to = 0;
  std::uint64_t first_ticket = 0;

  // The ticket that the caller gave.
  std::uint64_t ticket(std::size_t row) const { return verdicts.tickets[row] - first_ticket; }
};

// For a verdict that comes after its caller was told that the record is in the spool.
void log_if_not_stored(Verdict verdict);

// Thread-safe.
class SharedGateway {
 public:
  class Caller;

  // `options.on_verdicts` is not used.
  static Result<std::unique_ptr<SharedGateway>> open(const std::string& cluster_file,
                                                     GatewayOptions options);

  Gateway& gateway() { return *gateway_; }
  const GatewayOptions& options() const { return options_; }
  bool has_spool() const { return !options_.spool.empty(); }

 private:
  explicit SharedGateway(GatewayOptions options) : options_(std::move(options)) {}

  void pass_on(const Verdicts& verdicts);

  const GatewayOptions options_;
  std::mutex mutex_;
  std::map<std::uint64_t, Caller*> callers_;  // By the end of their tickets.
  std::uint64_t next_ticket_ = 1;             // An earlier run's records have ticket 0.
  std::unique_ptr<Gateway> gateway_;          // Last, so that its threads stop first.
};

// Thread-safe. Its records are written whether or not it stays for their verdicts.
class SharedGateway::Caller {
 public:
  // It runs on the gateway's thread, as `GatewayOptions::on_verdicts` does.
  using Listener = std::function<void(const CallersVerdicts&)>;

  // Each ticket that it gives must be below `tickets`.
  Caller(SharedGateway& shared, std::uint64_t tickets, Listener listener);
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  ~Caller();

  // As `Gateway::append`. The offers' tickets are changed unless it fails.
  Result<> append(std::span<Offer> offers);

  // Waits until each record that it has appended has its verdict, or is synced in the spool.
  Result<> settle();

 private:
  friend SharedGateway;

  SharedGateway& shared_;
  const Listener listener_;
  std::uint64_t first_ticket_ = 0;
  std::uint64_t end_ticket_ = 0;
  std::uint64_t unanswered_ = 0;
  std::condition_variable all_answered_;
};

}  // namespace freezeframe
