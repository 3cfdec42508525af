// One program on a computer of its own: a Machine with its clock, its workers and its disk.
#pragma once

#include <array>
#include <deque>

#include "world/memory.h"

namespace freezeframe::sim {

class Fabric;

class Process final : public Network, public Workers {
 public:
  // Builds the machine at each start. Null means that it could not start.
  using Program = std::function<std::unique_ptr<Machine>(Process&)>;

  static constexpr Duration usual_job_time_max = 300us;

  Process(World& world, Fabric& fabric, std::string name, std::optional<NodeId> node,
          Program program);
  ~Process() override;

  void send(Peer to, const Message& message) override;
  void run(Lane lane, Action job, Action done) override;

  const std::string& name() const { return name_; }
  std::optional<NodeId> node() const { return node_; }
  Drive& drive() { return drive_; }
  Memory& memory() { return memory_; }
  Machine* machine() { return machine_.get(); }
  bool up() const { return machine_ != nullptr; }
  bool paused() const { return paused_; }
  std::uint64_t starts() const { return starts_; }
  Now now() const;

  void start();  // Unless it is up.
  void kill();   // What it wrote stays in the page cache, until the drive loses power.
  void pause() { paused_ = true; }
  void resume();

  // Runs on the machine's thread, before its next turn. Dropped if the process dies first.
  void post(Action action);

  // Runs the lane's next job now, in the middle of another process's.
  void run_early(Lane lane);
  bool is_running(Lane lane) const { return running_ == lane; }

  Duration clock_error{};
  Duration job_time_max = usual_job_time_max;
  Duration time_per_batch{};  // If it is overloaded: how long it takes to read each from a link.
  Action on_start;            // After the machine is built.
  Action after_turn;          // After each of its turns.
  Action on_stop;             // If it can stop cleanly. It must then end itself.
  Action on_halt;             // After it has died in the middle of a change to its disk.

 private:
  struct Job {
    Action work;
    Action done;
    bool has_run = false;
  };

  void wake_in(Duration delay);
  void take_turn();
  void schedule_job(Lane lane);
  void run_job(Lane lane);
  bool die_if_halted();

  World& world_;
  Fabric& fabric_;
  std::string name_;
  std::optional<NodeId> node_;
  Program program_;
  Drive drive_;
  Memory memory_{drive_};
  std::unique_ptr<Machine> machine_;
  std::deque<Action> inbox_;
  std::array<std::deque<Job>, all_lanes.size()> lanes_;
  std::uint64_t starts_ = 0;
  std::uint32_t life_ = 0;  // Rises at each death, which cancels all that was scheduled.
  std::optional<Lane> running_;
  bool paused_ = false;
  BootId boot_{};  // At its last start. Its uptime goes on until that changes.
  Duration uptime_offset_{};
  Instant wake_at_ = end_of_time;
};

}  // namespace freezeframe::sim
