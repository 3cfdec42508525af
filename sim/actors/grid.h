// Sensors with every kind of clock, whose records come late, twice, out of order or with causes.
// They write through real gateways.
#pragma once

#include "actors/substation.h"
#include "actors/workload.h"
#include "faults.h"

namespace freezeframe::sim {

class Grid final : public Workload {
 public:
  Grid(Cluster& cluster, const Faults& faults, Faults::Reach reach, bool has_many_writers);

  std::function<std::string()> expect_progress() override;
  void review() override;
  std::optional<Duration> stall_max() const override;
  void place_sensors(reads::Placement& placement) const override;
  const Dataset* dated_classes() const override;

 private:
  enum class Keys { counted, in_sessions, automatic, mixed };

  // A newcomer makes no promise of its rates, and starts among writers that have sealed ahead.
  enum class SiteKind { drawn, fixed_rates, newcomer };

  struct Device {
    Key last;
    std::size_t site = 0;
    Duration period{};
    Timing timing;
    std::uint32_t flags = 0;
    Duration clock_offset{};
    double clock_drift = 0;
    std::uint64_t count = 0;  // Of its records, lost ones included.
    bool in_step = false;     // With the rest of its site, so that their records make frames.
    bool has_fixed_rate = false;
    bool promises_rate = false;  // Its gateway has been told so.
    bool is_early = false;       // Its next record comes before its period is up, all the same.
    Instant held_until = beginning_of_time;  // Its link holds its records until then.
    Instant first_arrival = end_of_time;     // At all its site's gateways.
    std::uint64_t spell = 0;                 // Records sent since `spell_from`.
    Instant spell_from = start_of_run;
    const Sample* measured_by = nullptr;        // The last of the first spell.
    Instant idles_until = beginning_of_time;    // From soon after the start.
    Substation* overheard_by = nullptr;         // A gateway with another slot.
    Instant unheard_until = beginning_of_time;  // Until then its records reach only these.
    Substation::Hearers heard_by = 0;
    SensorTime last_time;
    Keys keys = Keys::counted;
    std::uint32_t session = 1;
  };

  void add_site(SiteKind kind);
  void add_many_writers();
  void start_reporting(std::size_t site);
  void add_second_slot();
  void start_second_slot();
  Device draw_device(std::size_t site);
  Key next_key(Device& device);
  Substation::Hearers draw_hearers(Device& device);
  void report(Device& device);
  void retry_later(const Device& device, Sample& sample);
  void send(Device& device, Sample& sample, Substation::Hearers hearers);
  std::vector<Token> draw_causes();
  void watch_gateways();
  void check_stalls(Instant held_until);
  Duration lateness_assured(SensorId sensor);
  void move_a_sensor();
  CatalogPtr catalog();
  Dataset& dataset() { return catalog_.datasets["live"]; }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Faults::Reach reach_;
  Duration lateness_;  // The longest of any class.
  Duration batch_period_max_;
  Duration stall_max_;
  Samples samples_;
  Catalog catalog_;
  CatalogPtr published_;
  std::deque<Device> devices_;  // By sensor id.
  std::deque<Substation> sites_;
  std::optional<Substation> second_slot_;
  std::uint64_t cause_odds_;
  std::uint64_t mishap_odds_;                     // Of each thing that can go wrong with a record.
  bool names_later_records_ = random_.one_in(8);  // As causes, which may then form cycles.
  bool moves_sensors_ = false;
  bool checks_stalls_ = reach_ == Faults::Reach::gateways_only;
  std::map<std::pair<SensorId, GroupId>, StreamId> claimants_;
  std::map<GroupId, Instant> no_writer_at_;  // The last time.
};

}  // namespace freezeframe::sim
