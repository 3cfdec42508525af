// Strikes a cluster with faults drawn from the seed. Each run uses only some kinds, at a pace of
// its own: when every kind is always on, they mask one another and runs all look alike.
#pragma once

#include "cluster.h"

namespace freezeframe::sim {

class Faults {
 public:
  // Within the promises' model, one node at a time has a bad disk until it has caught up. Beyond
  // it, any number of disks are wiped or damaged.
  // The first three keep the gateways' clocks right, so that it is known which records are on time.
  // One strikes only nodes and their links, one only clients, and one both, on a lossy network.
  enum class Reach { storage_only, gateways_only, both, within_model, beyond_model };

  Faults(Cluster& cluster, Reach reach);

  void begin();

  // Ends every fault, and starts every process.
  void heal();

  // Clock errors stay within this, except on one process in each run, or in some runs on any.
  static constexpr Duration skew_max = Cluster::skew_max;
  bool had_several_wild_clocks() const { return had_several_wild_clocks_; }

  // Whether all that fails is one node and its links.
  bool strikes_one_node() const { return lone_victim_ != nullptr; }

 private:
  using Strike = void (Faults::*)(Process&);

  void spoil_weather();
  void spoil_clocks();
  void schedule_next();
  void strike(Process& victim);
  void watch_for_moment(Process& sender, const Message& message);
  Process& draw_victim();
  bool is_calm() const { return reach_ < Reach::within_model; }
  Duration draw_duration();
  void undo_later(Action undo);
  void restart_later(Process& process);
  void block_a_while(const Fabric::Block& block);
  bool may_harm_disk(Process& process);
  bool history_outlives(NodeId node);

  // Of processes.
  void pause(Process& victim);
  void overload(Process& victim);
  void stop(Process& victim);
  void kill(Process& victim);
  void lose_power(Process& victim);
  void lose_all_power(Process& victim);
  void crash_while_writing(Process& victim);
  void jump_clock(Process& victim);
  void jump_clocks_together();

  // Of the network.
  void cut_one_way(Process& victim);
  void isolate(Process& victim);
  void maroon_two(Process& victim);
  void block_one_kind(Process& victim);
  void narrow_link(Process& victim);
  void reset_connections(Process& victim);

  // Of disks.
  void slow_disk(Process& victim);
  void fill_disk(Process& victim);
  void fail_disk(Process& victim);
  void wipe_disk(Process& victim);
  void restore_old_disk(Process& victim);
  void damage_disk(Process& victim);

  // Of the tier.
  void spoil_tier(Process& victim);
  void harm_object(Process& victim);

  // By the operator.
  void replace_replica(Process& victim);
  void replace_the_dead(Process& victim);
  void change_settings(Process& victim);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Reach reach_;
  std::vector<Strike> strikes_;
  std::vector<Strike> client_strikes_;  // In place of those, in a calm run.
  Duration mean_gap_;
  Duration duration_max_;
  bool active_ = false;
  std::string awaited_kind_;  // The next fault strikes whoever next sends one of these.
  Process* lone_victim_ = nullptr;
  Process* wild_clock_ = nullptr;
  bool bad_time_server_ = false;
  bool had_several_wild_clocks_ = false;
  Process* bad_disk_ = nullptr;
  std::optional<NodeId> taken_for_dead_;  // The last that was to be replaced at once.
  std::map<NodeId, std::vector<Drive::Image>> backups_;
};

}  // namespace freezeframe::sim
