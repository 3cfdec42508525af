#include "world/process.h"

#include <algorithm>

#include "base/check.h"
#include "world/fabric.h"

namespace freezeframe::sim {
namespace {

// Long enough that several inputs sometimes share a turn.
constexpr Duration wake_up_time_max = 40us;

}  // namespace

Process::Process(World& world, Fabric& fabric, std::string name, std::optional<NodeId> node,
                 Program program)
    : world_(world),
      fabric_(fabric),
      name_(std::move(name)),
      node_(node),
      program_(std::move(program)),
      drive_(world) {
  if (node) fabric_.listen(*this, *node);
}

Process::~Process() = default;

Now Process::now() const {
  return {world_.now() + clock_error, Uptime(world_.now() - start_of_run + uptime_offset_)};
}

void Process::send(Peer to, const Message& message) {
  if (!drive_.halted()) fabric_.send(*this, to, message);
}

void Process::start() {
  if (up()) return;
  world_.note("{} starts", name_);
  ++starts_;
  const Duration uptime = world_.random().between(0s, 1000h);
  if (std::exchange(boot_, drive_.boot()) != drive_.boot()) uptime_offset_ = uptime;
  machine_ = program_(*this);
  if (die_if_halted()) return;
  if (!up()) {
    kill();
    return;
  }
  if (on_start) on_start();
  wake_in(0s);
}

void Process::kill() {
  if (up()) world_.note("{} dies", name_);
  ++life_;
  inbox_.clear();
  lanes_ = {};
  machine_.reset();
  paused_ = false;
  wake_at_ = end_of_time;
  drive_.cancel_halt();
  fabric_.disconnect(*this);
}

bool Process::die_if_halted() {
  if (!drive_.halted()) return false;
  RARE_PATH("sim: crash inside a change to the disk");
  kill();
  if (on_halt) on_halt();
  return true;
}

void Process::resume() {
  paused_ = false;
  if (up()) wake_in(0s);
}

void Process::post(Action action) {
  if (!up()) return;
  inbox_.push_back(std::move(action));
  if (!paused_) wake_in(0s);
}

void Process::wake_in(Duration delay) {
  if (wake_at_ <= world_.now() + delay + wake_up_time_max) return;
  delay += world_.random().between(1us, wake_up_time_max);
  wake_at_ = world_.now() + delay;
  world_.after(delay, [this] {
    if (wake_at_ != world_.now()) return;
    wake_at_ = end_of_time;
    if (!paused_) take_turn();
  });
}

void Process::take_turn() {
  for (; !inbox_.empty(); inbox_.pop_front()) inbox_.front()();
  const Uptime due = machine_->on_turn(now());
  if (die_if_halted()) return;
  if (after_turn) after_turn();
  if (due != never) wake_in(std::max(due, now().steady) - now().steady);
}

void Process::run(Lane lane, Action job, Action done) {
  std::deque<Job>& queue = lanes_.at(raw(lane));
  queue.push_back({std::move(job), std::move(done)});
  if (queue.size() == 1) schedule_job(lane);
}

void Process::schedule_job(Lane lane) {
  world_.after(world_.random().between(1us, job_time_max), [this, lane, life = life_] {
    if (life == life_) run_job(lane);
  });
}

void Process::run_early(Lane lane) {
  std::deque<Job>& queue = lanes_.at(raw(lane));
  if (running_ || queue.empty() || std::exchange(queue.front().has_run, true)) return;
  running_ = lane;
  queue.front().work();
  running_.reset();
}

// The workers of a paused process go on, as when only its main thread is held up.
void Process::run_job(Lane lane) {
  std::deque<Job>& queue = lanes_.at(raw(lane));
  run_early(lane);
  if (die_if_halted()) return;
  post([job = std::move(queue.front())] {
    if (job.done) job.done();
  });
  queue.pop_front();
  if (!queue.empty()) schedule_job(lane);
}

}  // namespace freezeframe::sim
