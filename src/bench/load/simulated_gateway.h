// A real Gateway, fed by the simulated sensors that belong to it.
#pragma once

#include <mutex>

#include "bench/check/verdict_runs.h"
#include "bench/load/feed.h"
#include "bench/load/fleet_ids.h"
#include "bench/load/sampled_cpu.h"
#include "bench/load/true_clock.h"
#include "bench/report/histogram.h"
#include "freezeframe/gateway.h"

namespace freezeframe {
class Admin;
}

namespace freezeframe::bench {

// Registers the whole fleet, a gateway's sensors at a time, and gives the ids in fleet order.
Result<std::vector<SensorId>> register_fleet(Admin& admin, const std::string& dataset,
                                             const Fleet& fleet);

// The next instant, not too soon, from which every aligned sensor's ticks fall on the second.
Instant choose_origin(const Scenario& scenario, Instant now);

class SimulatedGateway : private Source {
 public:
  // What has happened since it was last taken.
  struct News {
    VerdictRuns runs;
    Histogram ack;          // From arrival to verdict, after the warm-up.
    std::string rejection;  // The gateway's words on one rejected record.
    std::uint64_t old = 0;  // Verdicts on records that had waited too long for a death to excuse.
  };

  // Returns once the gateway is ready for on-time records. Each of `News::old` is also added to
  // `old_verdicts` at once.
  static Result<std::unique_ptr<SimulatedGateway>> open(
      const std::string& cluster_file, GatewayOptions options, const Fleet& fleet,
      std::span<const SensorId> ids, std::uint32_t index, const TrueClock& clock,
      std::atomic<std::uint64_t>* old_verdicts = nullptr);

  // Offers what arrives from now on, of the records taken before `until`.
  Result<> start(Instant origin, Elapsed until);

  News take_news();
  Gateway& gateway() { return *gateway_; }

  // How long the oldest record that has arrived, and is not yet offered, has waited.
  Duration behind() const;
  bool exhausted() const { return next_arrival_.load() == forever; }

  // What the gateway's threads have spent on making records up, and on counting their verdicts.
  Duration simulator_cpu() const { return offering_cpu_.total() + counting_cpu_.total(); }

 private:
  // How the offers of one cohort are made.
  struct Recipe {
    std::uint32_t values_size;
    std::uint32_t is_unusual;  // Its clocks may be wrong, or its values are long.
  };

  SimulatedGateway(const Fleet& fleet, std::span<const SensorId> ids, std::uint32_t index,
                   const TrueClock& clock)
      : fleet_(fleet), index_(index), clock_(clock), ids_({ids.begin(), ids.end()}) {}

  Instant true_time_of(Instant gateway_clock);
  Progress poll(Instant now, Intake& intake) override;
  void start_feed(Elapsed from);
  void make_offers(std::span<const Arrival> arrived, Elapsed now);
  void finish_offer(const Arrival& record, std::size_t row);
  std::span<const Token> causes_of(const Arrival& record, Token& room) const;
  void tell_of_absences(Elapsed now, Intake& intake);
  void note_lost(std::span<const Arrival> lost);
  void on_verdicts(const Verdicts& verdicts);
  void on_saved(const SavedRuns& saved);
  void count_old(std::size_t count);
  void time_acks(std::span<const std::uint64_t> tickets);

  const Fleet& fleet_;
  std::uint32_t index_;
  const TrueClock& clock_;
  const IdTable ids_;
  std::optional<RunStart> start_;  // The verdicts on a former self's spool can come before it.
  Elapsed until_{};
  std::atomic<std::uint64_t>* old_verdicts_ = nullptr;
  std::size_t values_size_max_ = 0;

  // Of the gateway's thread.
  std::array<Duration, 3> clock_errors_{forever, forever, forever};  // At the last few polls.
  std::optional<Feed> feed_;
  std::vector<std::pair<SensorIndex, bool>> silenced_;  // At some time; with whether it is away.
  std::array<Offer, Feed::arrivals_at_once> offers_;
  std::array<Token, Feed::arrivals_at_once> causes_;
  std::array<std::uint8_t, Feed::arrivals_at_once>
      unusual_{};  // Rows that must be finished singly.
  std::size_t unusual_count_ = 0;
  std::vector<Recipe> recipes_;
  Bytes values_;
  SampledCpu offering_cpu_;

  std::atomic<Elapsed> next_arrival_{};
  std::mutex mutex_;
  News news_;
  VerdictFolder folder_;
  SampledCpu counting_cpu_;
  VerdictRuns::Size room_;            // Of the thread that takes the news.
  std::unique_ptr<Gateway> gateway_;  // Last, so that its thread ends first.
};

}  // namespace freezeframe::bench
