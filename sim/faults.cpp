#include "faults.h"

#include "world/describe.h"

#include "node/node.h"

namespace freezeframe::sim {
namespace {

// The steps of a change of epoch last microseconds, so chance alone would seldom hit them.
constexpr std::array delicate_kinds{"Wedge",   "Report", "Install", "Committed", "Fetch",
                                    "Fetched", "Hello",  "Open",    "FileChunk"};
constexpr std::array busy_kinds{"Append", "Append", "RowUpdate", "RowUpdate", "ReadReply"};

}  // namespace

Faults::Faults(Cluster& cluster, Reach reach)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      reach_(reach),
      mean_gap_(random_.any_scale(4ms, 120ms)),
      duration_max_(random_.any_scale(8ms, 600ms)) {
  const std::array all{
      &Faults::pause,           &Faults::overload,         &Faults::kill,
      &Faults::lose_power,      &Faults::lose_all_power,   &Faults::crash_while_writing,
      &Faults::jump_clock,      &Faults::cut_one_way,      &Faults::isolate,
      &Faults::maroon_two,      &Faults::block_one_kind,   &Faults::reset_connections,
      &Faults::slow_disk,       &Faults::fill_disk,        &Faults::fail_disk,
      &Faults::wipe_disk,       &Faults::restore_old_disk, &Faults::damage_disk,
      &Faults::replace_replica, &Faults::change_settings,  &Faults::stop};
  strikes_ = {&Faults::block_one_kind};
  for (const Strike strike : all) {
    strikes_.insert(strikes_.end(), random_.pick({0, 0, 0, 1, 1, 3}), strike);
  }
  strikes_.insert(strikes_.end(), std::ranges::count(strikes_, &Faults::replace_replica),
                  &Faults::replace_the_dead);
  if (cluster.has_tier()) {
    strikes_.insert(strikes_.end(), random_.pick({0, 1, 3}), &Faults::spoil_tier);
    strikes_.insert(strikes_.end(), random_.pick({0, 3}), &Faults::crash_while_writing);
    // A replica that copies a base relies on the receipts, so that would be a second bad disk.
    if (random_.one_in(4)) {
      for (const Strike strike :
           {&Faults::wipe_disk, &Faults::restore_old_disk, &Faults::damage_disk,
            &Faults::replace_replica, &Faults::replace_the_dead})
        std::erase(strikes_, strike);
      strikes_.insert(strikes_.end(), 3, &Faults::harm_object);
    }
  }
  if (!is_calm() && random_.one_in(3)) strikes_.insert(strikes_.end(), 3, &Faults::narrow_link);
  bad_time_server_ = !is_calm() && random_.one_in(4);
  if (bad_time_server_) strikes_.insert(strikes_.end(), 3, &Faults::jump_clock);
  if (cluster.trusts_disks()) std::erase(strikes_, &Faults::restore_old_disk);
  if (cluster.has_directory()) {
    // It would undo what it had not asked for.
    std::erase(strikes_, &Faults::replace_replica);
    std::erase(strikes_, &Faults::replace_the_dead);
    std::erase(strikes_, &Faults::change_settings);
  }
  if (reach == Reach::storage_only && random_.one_in(3)) {
    lone_victim_ = random_.pick(cluster.nodes());
    std::erase(strikes_, &Faults::lose_all_power);
    std::erase(strikes_, &Faults::maroon_two);
    std::erase(strikes_, &Faults::replace_the_dead);
  } else if (reach == Reach::gateways_only || reach == Reach::both) {
    client_strikes_ = {&Faults::reset_connections};
    for (const Strike strike :
         {&Faults::pause, &Faults::stop, &Faults::kill, &Faults::lose_power, &Faults::isolate,
          &Faults::isolate, &Faults::fill_disk, &Faults::fail_disk, &Faults::slow_disk}) {
      client_strikes_.insert(client_strikes_.end(), random_.pick({0, 0, 3}), strike);
    }
    if (reach == Reach::gateways_only) mean_gap_ = random_.any_scale(30ms, 500ms);
  } else if (reach == Reach::beyond_model) {
    // No replica can know that its disk is an old copy, so nobody could refuse.
    std::erase(strikes_, &Faults::restore_old_disk);
    strikes_.insert(strikes_.end(), 3, &Faults::wipe_disk);
    strikes_.insert(strikes_.end(), 3, &Faults::damage_disk);
  }
}

void Faults::begin() {
  active_ = true;
  if (reach_ >= Reach::both) spoil_weather();
  if (!is_calm()) spoil_clocks();
  wild_clock_ = &draw_victim();
  for (Process* process : cluster_.processes()) {
    process->on_halt = [this, process] {
      if (random_.one_in(2)) process->drive().lose_power();
      restart_later(*process);
    };
  }
  cluster_.fabric().add_tap(
      [this](Process& sender, const Message& message) { watch_for_moment(sender, message); });
  schedule_next();
}

void Faults::spoil_weather() {
  cluster_.fabric().weather = {.delay_max = random_.any_scale(50us, 2ms),
                               .in_order = random_.one_in(2),
                               .loss_odds = random_.pick<std::uint64_t>({0, 0, 200, 30, 8}),
                               .repeat_odds = random_.pick<std::uint64_t>({0, 0, 100, 10}),
                               .stray_odds = random_.pick<std::uint64_t>({0, 0, 200, 20})};
}

void Faults::spoil_clocks() {
  const Duration skew = random_.pick<Duration>({0ms, 1ms, skew_max});
  for (Process* process : cluster_.processes()) process->clock_error = random_.between(-skew, skew);
}

void Faults::heal() {
  world_.note("every fault ends");
  active_ = false;
  cluster_.fabric().weather = {};
  cluster_.bucket().weather = {};
  // Or what the blocks have held would queue behind an overload that is over.
  for (Process* process : cluster_.processes()) process->time_per_batch = {};
  cluster_.fabric().widen_all();
  cluster_.fabric().lift_all();
  for (Process* process : cluster_.processes()) {
    process->clock_error = {};
    process->job_time_max = Process::usual_job_time_max;
    process->drive().cancel_halt();
    process->drive().fail_one_in(0);
    process->drive().set_full(false);
    process->resume();
    process->start();
  }
}

void Faults::schedule_next() {
  world_.after(random_.one_in(4) ? random_.between(0ms, 2ms) : random_.between(0ms, 2 * mean_gap_),
               [this] {
                 if (!active_) return;
                 if (random_.one_in(3)) awaited_kind_ = random_.pick(delicate_kinds);
                 strike(draw_victim());
                 schedule_next();
               });
}

void Faults::watch_for_moment(Process& sender, const Message& message) {
  if (awaited_kind_.empty() || awaited_kind_ != kind_of(message)) return;
  awaited_kind_.clear();
  world_.after(random_.any_scale(1us, 1ms), [this, &sender] {
    if (active_) strike(random_.one_in(2) ? sender : draw_victim());
  });
}

void Faults::strike(Process& victim) {
  if (reach_ == (victim.node() ? Reach::gateways_only : Reach::storage_only)) return;
  const Strike drawn = random_.pick(is_calm() && !victim.node() ? client_strikes_ : strikes_);
  (this->*drawn)(strikes_one_node() ? *lone_victim_ : victim);
}

Process& Faults::draw_victim() {
  const bool client = !cluster_.clients().empty() &&
                      (reach_ < Reach::both ? reach_ == Reach::gateways_only : random_.one_in(4));
  return *random_.pick(client ? cluster_.clients() : cluster_.nodes());
}

Duration Faults::draw_duration() { return random_.any_scale(500us, duration_max_); }

void Faults::undo_later(Action undo) { world_.after(draw_duration(), std::move(undo)); }

void Faults::restart_later(Process& process) {
  undo_later([this, &process] {
    if (!active_) return;
    process.start();
    if (!process.up()) restart_later(process);
  });
}

// ---- Processes ----

void Faults::pause(Process& victim) {
  world_.note("{} pauses", victim.name());
  victim.pause();
  undo_later([this, &victim] {
    world_.note("{} resumes", victim.name());
    victim.resume();
  });
}

// It lasts longer than other faults, because queues take a while to fill.
void Faults::overload(Process& victim) {
  const Duration time_per_batch = random_.any_scale(1ms, 16ms);
  const Duration duration = random_.any_scale(50ms, 2s);
  const bool all = random_.one_in(2) && !strikes_one_node();
  for (Process* each : all ? cluster_.nodes() : std::vector{&victim}) {
    if (each->time_per_batch > 0ns) continue;
    world_.note("{} is overloaded", each->name());
    each->time_per_batch = time_per_batch;
    world_.after(duration, [each] { each->time_per_batch = {}; });
  }
}

void Faults::stop(Process& victim) {
  if (victim.on_stop) victim.post(victim.on_stop);
  if (!victim.node()) return;
  victim.post([this, &victim] {
    dynamic_cast<Node&>(*victim.machine()).take_leave(victim.now());
    world_.after(0ns, [this, &victim] {
      victim.kill();
      active_ ? restart_later(victim) : victim.start();
    });
  });
}

void Faults::kill(Process& victim) {
  victim.kill();
  restart_later(victim);
}

void Faults::lose_power(Process& victim) {
  world_.note("{} loses power", victim.name());
  kill(victim);
  victim.drive().lose_power();
}

void Faults::lose_all_power(Process& /*victim*/) {
  for (Process* node : cluster_.nodes()) lose_power(*node);
}

void Faults::crash_while_writing(Process& victim) {
  if (random_.one_in(4)) kill(victim);  // So that the crash falls in its recovery.
  victim.drive().halt_after(1 + random_.below(random_.pick({3, 12, 60})));
}

void Faults::jump_clock(Process& victim) {
  if (is_calm() && &victim != wild_clock_) return;  // Two nodes could outvote a gateway.
  if (bad_time_server_ && random_.one_in(2)) return jump_clocks_together();
  const Duration error = &victim == wild_clock_ ? random_.any_scale(50ms, 100h) : skew_max;
  victim.clock_error = random_.between(-error, error);
  world_.note("{}'s clock jumps to {}", victim.name(), show(victim.now().wall));
}

// To one wrong time, or back to the right one.
void Faults::jump_clocks_together() {
  had_several_wild_clocks_ = true;
  const Duration size = random_.any_scale(50ms, 100h);
  const Duration error = size * random_.pick({-1, 0, 1, 1});
  const bool all = random_.one_in(2);
  for (Process* process : cluster_.processes()) {
    if (!all && random_.one_in(3)) continue;
    process->clock_error = error;
    world_.note("{}'s clock jumps to {}", process->name(), show(process->now().wall));
  }
}

// ---- The network ----

void Faults::block_a_while(const Fabric::Block& block) {
  undo_later([this, id = cluster_.fabric().block(block)] { cluster_.fabric().lift(id); });
}

void Faults::cut_one_way(Process& victim) {
  block_a_while({&victim, &draw_victim(), "", random_.one_in(2)});
}

void Faults::isolate(Process& victim) {
  const bool holds = random_.one_in(2);
  if (!random_.one_in(4)) block_a_while({&victim, nullptr, "", holds});
  if (!random_.one_in(4)) block_a_while({nullptr, &victim, "", holds});
}

// Two nodes hear each other and nobody else, for long enough to take every writer for silent.
void Faults::maroon_two(Process& victim) {
  Process* const mate = random_.pick(cluster_.nodes());
  const Duration duration = random_.any_scale(20ms, 800ms);
  if (!victim.node()) return;
  std::vector<Process*> others = cluster_.processes();
  others.push_back(&cluster_.operator_process());
  for (Process* other : others) {
    if (other == &victim || other == mate) continue;
    for (const Fabric::Block& block :
         {Fabric::Block{other, &victim}, {&victim, other}, {other, mate}, {mate, other}}) {
      world_.after(duration,
                   [this, id = cluster_.fabric().block(block)] { cluster_.fabric().lift(id); });
    }
  }
}

void Faults::block_one_kind(Process& victim) {
  Fabric::Block block{
      .kind = random_.one_in(2) ? random_.pick(delicate_kinds) : random_.pick(busy_kinds),
      .holds = random_.one_in(2)};
  if (is_calm() || random_.one_in(3)) block.from = &draw_victim();
  if (is_calm() || !random_.one_in(4)) block.to = &victim;
  block_a_while(block);
}

// It lasts long, so that other faults meet it.
void Faults::narrow_link(Process& victim) {
  const double width = random_.pick({0.5, 1.2, 1.5, 3.0});
  world_.note("{}'s link carries {} times its traffic", victim.name(), width);
  cluster_.fabric().narrow(victim, width);
  world_.after(random_.any_scale(50ms, 2s),
               [this, &victim] { cluster_.fabric().narrow(victim, 0); });
}

void Faults::reset_connections(Process& victim) {
  world_.note("{}'s connections are reset", victim.name());
  cluster_.fabric().disconnect(victim);
}

// ---- Disks ----

void Faults::slow_disk(Process& victim) {
  world_.note("{}'s disk is slow", victim.name());
  victim.job_time_max = random_.any_scale(1ms, victim.node() ? 50ms : 500ms);
  undo_later([&victim] { victim.job_time_max = Process::usual_job_time_max; });
}

void Faults::fill_disk(Process& victim) {
  world_.note("{}'s disk is full", victim.name());
  victim.drive().set_full(true);
  undo_later([&victim] { victim.drive().set_full(false); });
}

void Faults::fail_disk(Process& victim) {
  world_.note("{}'s disk gives errors", victim.name());
  victim.drive().fail_one_in(random_.pick({1, 4, 20}));
  undo_later([&victim] { victim.drive().fail_one_in(0); });
}

bool Faults::may_harm_disk(Process& process) {
  if (!process.node()) return false;
  const bool other_is_bad =
      bad_disk_ != nullptr && bad_disk_ != &process &&
      (bad_disk_->drive().damaged() || !cluster_.caught_up(*bad_disk_->node()));
  if (reach_ != Reach::beyond_model &&
      (other_is_bad || (taken_for_dead_ && !history_outlives(*process.node())))) {
    return false;
  }
  bad_disk_ = &process;
  cluster_.excuse_disk(*process.node());
  return true;
}

// While newcomers fetch the history, each group must keep one sound copy besides this node's.
bool Faults::history_outlives(NodeId node) {
  return std::ranges::all_of(cluster_.checkers(), [&](const auto& group) {
    return std::ranges::any_of(group.second.latest().roster, [&](NodeId other) {
      return other != node && (other != taken_for_dead_ || !cluster_.amending()) &&
             cluster_.has_history(other, group.first) && !cluster_.node(other).drive().damaged();
    });
  });
}

void Faults::wipe_disk(Process& victim) {
  if (!may_harm_disk(victim)) return;
  kill(victim);
  world_.note("{}'s disk is wiped", victim.name());
  victim.drive().restore({});
}

void Faults::restore_old_disk(Process& victim) {
  if (!victim.node()) return;
  std::vector<Drive::Image>& backups = backups_[*victim.node()];
  if (backups.empty() || random_.one_in(3)) {
    for (Process* node : cluster_.nodes()) {
      if (node->drive().damaged()) continue;
      backups_[*node->node()].push_back(node->drive().image());
    }
    return;
  }
  const Drive::Image& backup = random_.pick(backups);
  if (!may_harm_disk(victim)) return;
  kill(victim);
  world_.note("{}'s disk goes back to an old copy", victim.name());
  victim.drive().restore(backup);
}

void Faults::damage_disk(Process& victim) {
  if (!may_harm_disk(victim)) return;
  world_.note("{}'s disk is damaged", victim.name());
  victim.drive().flip_a_bit(reach_ == Reach::beyond_model || cluster_.trusts_disks());
  if (random_.one_in(2)) kill(victim);
}

// ---- The tier ----

void Faults::spoil_tier(Process& /*victim*/) {
  world_.note("the tier is unwell");
  cluster_.bucket().weather = random_.pick<Bucket::Weather>({{.down = true},
                                                             {.full = true},
                                                             {.failure_odds = 4},
                                                             {.failure_odds = 40},
                                                             {.garble_odds = 2}});
  undo_later([this] { cluster_.bucket().weather = {}; });
}

void Faults::harm_object(Process& /*victim*/) { cluster_.tier_checker().harm_an_object(); }

// ---- The operator ----

void Faults::replace_replica(Process& victim) {
  const auto& [group, checker] = random_.pick(cluster_.checkers());
  const Config& config = checker.latest();
  if (!victim.node() || contains(config.roster, *victim.node())) return;
  if (contains(config.next_roster, *victim.node())) {
    cluster_.cancel(group, *victim.node());
  } else if (!cluster_.amending()) {
    cluster_.replace(group, random_.pick(config.roster), *victim.node());
  }
}

// As the directory does. The replica may return at any point of that.
void Faults::replace_the_dead(Process& victim) {
  const auto& [group, checker] = random_.pick(cluster_.checkers());
  const Nodes roster = checker.latest().roster;
  const NodeId dead = random_.pick(roster);
  if (!victim.node() || contains(roster, *victim.node()) || cluster_.amending() ||
      !history_outlives(dead)) {
    return;
  }
  taken_for_dead_ = dead;
  lose_power(cluster_.node(dead));
  cluster_.replace(group, dead, *victim.node(), true);
}

void Faults::change_settings(Process& /*victim*/) {
  const auto& [group, checker] = random_.pick(cluster_.checkers());
  Settings settings = checker.latest().settings;
  if (settings.kind == DatasetKind::live) settings.majority_frontier = random_.one_in(3);
  if (settings.retention) settings.retention = random_.any_scale(40ms, 1s);
  if (settings.retention && random_.one_in(2)) {
    const Instant from = world_.now() - random_.between(0ms, 2 * *settings.retention);
    settings.holds.push_back({from, from + random_.any_scale(1ms, 300ms)});
  }
  if (!settings.holds.empty() && random_.one_in(6)) settings.holds.erase(settings.holds.begin());
  if (cluster_.has_tier()) {
    settings.tier.local_retention = random_.any_scale(1ms, 200ms);
    if (random_.one_in(4)) settings.tier.local_retention.reset();
  }
  cluster_.change_settings(group, std::move(settings));
}

}  // namespace freezeframe::sim
