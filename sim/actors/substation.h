// One site: the product's gateway, perhaps with a standby, and the records that await verdicts.
#pragma once

#include "actors/former_run.h"
#include "check/samples.h"
#include "cluster.h"
#include "freezeframe/gateway.h"

namespace freezeframe::sim {

class Substation {
 public:
  using Hearers = unsigned;  // A bit for each of the site's gateways.
  static constexpr Hearers everyone = 3;

  struct Setup {
    std::vector<SensorId> sensors;
    GatewayOptions options;
    // A gateway that restarts is offered again what had no verdict, and what came while it was
    // down. If not, it has only its spool.
    bool replays = true;
    std::function<CatalogPtr()> catalog;  // Gives the latest, in place of the directory.
    bool has_former_run = false;
    bool spool_decays = false;  // A bit of it may flip between two runs.
    bool starts_later = false;
    std::optional<Duration> give_up_after;  // As the `gateway` command does with a silent device.
  };

  Substation(Cluster& cluster, Samples& samples, Setup setup);

  void start();
  void on_move() { outages_.on_move(); }
  bool may_start() const { return may_start_; }
  void arrive(const Key& key, Hearers hearers);

  // A key that has its verdict comes again, perhaps with other values. It may be lost.
  void arrive_again(const Key& key, bool impostor);

  // Notes which gateways are out now. Gives the time up to which the site has had a reason to hold
  // the frontier.
  Instant watch(Instant sealed);
  Outages& outages() { return outages_; }
  bool is_pair() const { return options_.standby; }
  bool gives_up() const { return give_up_after_.has_value(); }

  // Whether on-time records are protected: a gateway has had all its streams open.
  bool ready() const { return ready_; }

  // P11: a record that was heard before `instant`, and has no verdict or, of a pair, is in no log.
  std::optional<Key> unanswered_before(Instant instant) const;
  std::uint64_t saved() const { return saved_; }

 private:
  class Station;

  struct Offered {
    Instant at;          // By its gateway's clock.
    Duration running{};  // As in its gateway's Run.
  };

  struct Heard {
    Instant at;
    Hearers by = 0;
    std::array<std::optional<Offered>, 2> offered;  // To each gateway.
  };

  // Of a gateway's latest run.
  struct Run {
    Duration running{};  // With all earlier ones, and without pauses.
    Instant could_send_at = beginning_of_time;
    bool was_paused = false;
    bool stopped_cleanly = false;
    bool unmarked = false;           // Its disk would not take even the word that it runs.
    bool spool_lagged = false;       // Ever. Then a kill may lose more than the last moments.
    std::uint64_t counted_lost = 0;  // As unreadable, with all earlier ones.
    std::vector<Fabric::BlockId> blocks;
    std::map<SensorId, Instant> heard_at;  // Of those that time their records.
  };

  // P10 is not owed to a sensor that returns after all the gateways had it away at one moment.
  struct Absent {
    Hearers for_some = 0;
    Instant for_all_until = beginning_of_time;  // The end of time, until each has heard it again.
  };

  void on_away(std::size_t gateway, SensorId sensor, bool is_away);
  Instant own_seal() const;
  CatalogPtr catalog_to_start_with();
  void before_start(std::size_t gateway, Process& process);
  void forgive_losses(std::size_t gateway, const GatewayStatus& successor);
  void on_verdicts(const Verdicts& verdicts);

  Cluster& cluster_;
  Samples& samples_;
  std::vector<SensorId> sensors_;
  GatewayOptions options_;
  bool replays_;
  bool spool_decays_;
  bool may_start_;
  std::optional<Duration> give_up_after_;
  std::map<SensorId, Absent> absent_;
  Instant reads_slowly_until_ = beginning_of_time;
  Instant unheld_at_ = start_of_run;
  Instant awaits_caller_until_ = beginning_of_time;
  std::optional<FormerRun> former_;
  std::function<CatalogPtr()> catalog_;
  CatalogPtr first_catalog_ = catalog_();
  std::vector<Process*> gateways_;
  std::array<Run, 2> runs_;
  std::map<Key, Heard> unanswered_;
  Outages outages_;

  std::uint64_t saved_ = 0;
  bool ready_ = false;
};

}  // namespace freezeframe::sim
