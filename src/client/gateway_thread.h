// Runs a gateway's core on an event loop, and lets other threads wait for what it does.
#pragma once

#include <list>
#include <set>

#include "client/gateway_carriers.h"
#include "client/gateway_inbox.h"
#include "client/gateway_rejections.h"
#include "client/spool_heir.h"
#include "gateway/gateway_core.h"
#include "runtime/clock.h"
#include "runtime/event_loop.h"

namespace freezeframe::gateway {

class CoreThread final : private Machine {
 public:
  // Looked at after each turn, on the gateway's thread. Nothing means "not yet".
  using Goal = std::function<std::optional<Result<>>(Core&)>;

  CoreThread(std::unique_ptr<EventLoop> loop, Setup setup, CatalogPtr catalog,
             std::string_view cluster);
  ~CoreThread() override;

  Result<> start(const std::string& metrics_address);

  // ---- From any other thread ----

  template <class Task>
  auto call(Task task) {
    return loop_->call([&] { return task(core_, loop_->now()); });
  }

  // Fails with `unavailable` once no record has got a verdict for the gateway's patience.
  Result<> wait_for(const Goal& goal) { return wait_for(goal, never); }

  void add_carrier(std::unique_ptr<EventLoop> loop);
  Result<> append(std::span<const Offer> offers);
  Result<> flush() { return flush(never); }
  Result<> sync();
  Result<> finish();
  Result<> add_source(Source& source);
  void remove_source(Source& source);
  GatewayReport report(const Dataset& dataset);
  std::optional<Duration> path_delay(SensorId sensor) const;
  Key next_key(SensorId sensor) { return core_.next_key(sensor, steady_now()); }
  Instant wall_clock() const { return loop_->now().wall; }

 private:
  struct Waiter {
    const Goal* goal = nullptr;
    std::promise<Result<>> done;
    std::uint64_t answered = 0;
    Uptime deadline;
    Uptime deadline_max;
  };

  Setup observed(Setup setup);
  std::unique_ptr<SpoolHeir> make_heir(const GatewayOptions& options);
  Result<> wait_for(const Goal& goal, Uptime deadline_max);
  Result<> flush(Uptime deadline_max);
  // `is_done` is given a moment by which every record that was appended before had been offered.
  Result<> wait_for_appended(const std::function<bool(Core&, Uptime)>& is_done,
                             Uptime deadline_max);
  Result<> spool_the_rest();
  bool is_all_spooled() const;
  bool let_go_if_stopped();
  void let_go();
  void follow_disk();
  void dial_ahead();
  void tell_of_losses();
  bool is_unaccounted(const GatewayStatus::Span& lost) const;
  std::optional<std::string> alarm_of(const GatewayStatus::Span& lost);
  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override { core_.on_disconnect(peer, now); }
  Uptime on_turn(Now now) override;
  Uptime serve_waiters(Now now);
  Error stalled(const GatewayStatus& status) const;
  Result<> watch(const Source& source, bool wanted);
  void drop(Source& source);
  void add_metrics(Metrics& metrics) const;

  std::unique_ptr<SpoolFolder> spool_disk_;  // It outlives the loop, whose jobs use it.
  std::unique_ptr<EventLoop> loop_;
  Carriers carriers_{*loop_};
  std::unique_ptr<Interposer> hook_;  // Above the carriers, so that it sees every message.
  const Hooks* hooks_;
  Duration patience_;
  bool spool_follows_disk_;
  std::unique_ptr<SpoolHeir> heir_;  // Until the spool is closed.
  std::once_flag heir_stopped_;
  Inbox inbox_;
  RejectionTally rejections_;
  std::vector<SensorId> leftovers_;  // To be adopted in the next turn.
  Core core_;
  std::vector<Source*> sources_;
  std::set<int> watched_;
  Uptime dial_ahead_at_ = long_ago;
  bool started_ = false;
  std::atomic<bool> stopped_ = false;
  bool has_let_go_ = false;  // Of its spool. The core then takes no more turns.
  std::size_t unsent_files_told_ = 0;
  std::atomic<Instant> covered_through_ = beginning_of_time;  // The end of a lost span with no gap.
  std::list<Waiter> waiters_;
};

}  // namespace freezeframe::gateway
