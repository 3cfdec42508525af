#include "cluster.h"

#include <algorithm>

#include "collector/collector.h"
#include "node/hosted_group.h"
#include "node/node.h"
#include "wire/collector_id.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

Node* node_in(Process& process) { return static_cast<Node*>(process.machine()); }

// So some groups have two replicas on one host, and none has three.
std::string host_of(NodeId node) { return fmt::format("host{}", std::max(raw(node), 1U)); }

}  // namespace

Cluster::Cluster(World& world, const Plan& plan)
    : world_(world),
      fabric_(world),
      store_checker_(world, truth_),
      spot_check_odds_(plan.spot_check_odds) {
  fabric_.add_tap([this](Process& from, const Message& message) {
    if (const auto* create = std::get_if<Create>(std::get_if<GroupMessage>(&message.body))) {
      checkers_.try_emplace(message.group, message.group, create->config, truth_);
    }
    if (checkers_.contains(message.group)) checker(message.group).on_sent(from.node(), message);
  });
  for (std::uint32_t id = 0; id < plan.nodes; ++id) node_ids_.push_back(NodeId{id});
  for (const NodeId id : node_ids_) add_node(id, plan.shape);
  operator_ =
      &processes_.emplace_back(world_, fabric_, "operator", std::nullopt,
                               [](Process& self) { return std::make_unique<Administrator>(self); });
  operator_->start();
  for (std::uint32_t index = 0; index < plan.collectors; ++index) {
    Process& process = add_client(fmt::format("collector{}", index), [this](Process& self) {
      return std::make_unique<Collector>(self, world_.random().next());
    });
    fabric_.listen(process, collectors_.emplace_back(collector_id(index)));
    process.start();
  }

  for (std::uint32_t group = 0; group < plan.groups; ++group) {
    Nodes roster;
    for (std::uint32_t i = 0; i < 3; ++i) roster.push_back(NodeId{(group + i) % plan.nodes});
    Settings settings = plan.settings;
    if (plan.class_lateness && group + 1 == plan.groups) {
      settings.sensor_class = "other";
      settings.lateness = *plan.class_lateness;
    }
    create(plan.directory ? directory_group : GroupId{group}, first_config(roster, settings));
  }
  has_tier_ = !plan.settings.tier.url.empty();
  trusts_disks_ = plan.settings.trusts_disks;
  if (has_tier_) keep_making_cuts();
  const auto created = [this] {
    return std::ranges::all_of(nodes_, [this](Process* each) { return caught_up(*each->node()); });
  };
  REQUIRE(world_.run_until(created, 2s), "the groups never started\n{}", survey());
}

void Cluster::add_node(NodeId id, const HistoryShape& shape) {
  const auto program = [this, id, shape](Process& self) -> std::unique_ptr<Machine> {
    const std::uint64_t seed = world_.random().next();
    auto opened = Node::open(id, self, self.drive(), self, seed, {seed, raw(id)}, self.now(), shape,
                             &self.memory(), tier_host_of(self));
    if (!opened) return nullptr;
    // It claims room that it may lack, as when another program fills the disk later.
    (*opened)->set_free_bytes(std::uint64_t{1} << 40);
    (*opened)->set_cluster(node_ids_);
    return std::move(*opened);
  };
  Process& process = processes_.emplace_back(world_, fabric_, show(id), id, program);
  process.drive().on_removed = [this, id, &process](const std::string& path) {
    if (process.is_running(Lane::tier)) tier_checker_.on_removed(host_of(id), path);
  };
  process.after_turn = [this, id] { check_turn_of(id); };
  process.on_start = [this, id] {
    for (const auto& [group, checker] : checkers_) {
      if (const auto found = hosted(id, group)) checker.on_restart_of(id, *found->history);
    }
  };
  nodes_.push_back(&process);
  process.start();
}

// A node may die before or after any call to the bucket, and others may use it in between.
tier::Host Cluster::tier_host_of(Process& node) {
  const auto is_alive = [this, &node] {
    if (world_.random().one_in(8)) world_.random().pick(nodes_)->run_early(Lane::tier);
    node.drive().count_a_change();
    return !node.drive().halted();
  };
  const std::string host = host_of(*node.node());
  return {[=, this](const std::string&) { return bucket_.connect(host, is_alive); },
          host,
          TierChecker::timing,
          {.place = host}};
}

void Cluster::keep_making_cuts() {
  std::vector<std::pair<Voucher, TierStatus>> replicas;
  for (const auto& [group, checker] : checkers_) {
    for (const NodeId id : node_ids_) {
      const std::optional<Hosted> found = node(id).paused() ? std::nullopt : hosted(id, group);
      if (const auto tier = found ? found->history->usage().tier : std::nullopt)
        replicas.emplace_back(Voucher{group, id, tier->keeper_run}, *tier);
    }
  }
  tier_checker_.make_cuts(checkers_, replicas);
  const FileChunk chunk{.serial = unasked_serial, .vouchers = {tier_checker_.voucher()}};
  for (const auto& [replica, tier] : replicas) {
    node(replica.node).post([this, chunk, id = replica.node, group = replica.group] {
      if (const auto found = hosted(id, group))
        found->history->on_message(peer_of(id), CopyMessage(chunk), node(id).now());
    });
  }
  world_.after(2 * TierChecker::timing.round_pause, [this] { keep_making_cuts(); });
}

Process& Cluster::add_client(const std::string& name, Process::Program program) {
  clients_.push_back(
      &processes_.emplace_back(world_, fabric_, name, std::nullopt, std::move(program)));
  return *clients_.back();
}

std::vector<Process*> Cluster::processes() const {
  std::vector<Process*> all = nodes_;
  all.insert(all.end(), clients_.begin(), clients_.end());
  return all;
}

void Cluster::check_turn_of(NodeId node) {
  if (this->node(node).drive().damaged()) excuse_disk(node);
  for (auto& [group, checker] : checkers_) {
    const std::optional<Hosted> found = hosted(node, group);
    if (!found) continue;
    checker.on_time(world_.now());
    if (found->history->room() != Store::Room::plenty) checker.on_short_of_room();
    checker.on_turn_of(node, *found->replica);
    note_clocks_at_start(group);
    if (!world_.random().one_in(spot_check_odds_)) continue;
    this->node(node).post([this, node, group = group] {
      if (const auto subject = answering(node, group)) store_checker_.spot_check(*subject);
    });
  }
}

// The clocks are heard one by one, so they need not all have been wrong at once.
void Cluster::note_clocks_at_start(GroupId group) {
  const Nodes& roster = checker(group).latest().roster;
  const bool keeps_time = std::ranges::any_of(roster, [&](NodeId each) {
    const std::optional<Hosted> found = hosted(each, group);
    return found && found->replica->clock().vouched(node(each).now()).wall != beginning_of_time;
  });
  std::set<NodeId>& wrong = wrong_at_start_[group];
  if (keeps_time) return wrong.clear();
  for (const NodeId each : roster) {
    if (std::chrono::abs(node(each).clock_error) > skew_max) wrong.insert(each);
  }
  if (checker(group).latest().settings.kind == DatasetKind::live)
    most_wrong_at_a_start_ = std::max(most_wrong_at_a_start_, wrong.size());
}

std::optional<Cluster::Hosted> Cluster::hosted(NodeId node, GroupId group) {
  Node* machine = node_in(this->node(node));
  HostedGroup* found = machine != nullptr ? machine->find(group) : nullptr;
  if (found == nullptr || found->replica() == nullptr) return std::nullopt;
  return Hosted{found->replica(), found->history()};
}

std::optional<ReplicaStatus> Cluster::status(NodeId node, GroupId group) {
  Process& process = this->node(node);
  if (!process.up()) return std::nullopt;
  auto all = node_in(process)->status(process.now());
  if (!all.contains(group)) return std::nullopt;
  return std::move(all.at(group));
}

std::optional<StoreChecker::Subject> Cluster::answering(NodeId node, GroupId group) {
  const std::optional<Hosted> found = hosted(node, group);
  if (!found || !found->replica->verified()) return std::nullopt;
  const Standing& replica = *found->replica;
  const Instant last = replica.late_frontier() - 1ns;
  const bool has_revisions = last >= replica.current()->revisions_from.value_or(end_of_time);
  return StoreChecker::Subject{node,
                               group,
                               found->history,
                               &checker(group),
                               replica.frontier(),
                               has_revisions ? Revision(last) : std::nullopt};
}

bool Cluster::caught_up(NodeId node) {
  return std::ranges::all_of(checkers_, [&](const auto& entry) {
    return !contains(entry.second.latest().replicas(), node) || has_history(node, entry.first);
  });
}

bool Cluster::has_history(NodeId node, GroupId group) {
  const auto subject = answering(node, group);
  return subject && subject->history->keeping().unfetched.empty();
}

bool Cluster::keeps_holds(NodeId node, GroupId group) {
  const auto subject = answering(node, group);
  if (!subject) return false;
  const Keeping keeping = subject->history->keeping();
  return keeping.settings_version == checker(group).latest().settings.version &&
         keeping.lacking.empty();
}

std::function<bool()> Cluster::audit(NodeId node, GroupId group) {
  return [this, node, group, stable = checker(group).stable(), passed = std::make_shared<bool>(),
          ask_at = world_.now()]() mutable {
    const auto subject = answering(node, group);
    if (!has_history(node, group) || subject->frontier < stable) return false;
    if (status(node, group)->role == ReplicaStatus::Role::failed) return false;
    if (stable == beginning_of_time) return true;
    if (!*passed && world_.now() >= ask_at) {
      ask_at = world_.now() + 50ms;
      store_checker_.audit(*subject, [passed] { *passed = true; });
      this->node(node).post([] {});
    }
    return *passed;
  };
}

void Cluster::put_off_history(NodeId node, Duration time) {
  for (const auto& [group, checker] : checkers_) {
    if (const auto found = hosted(node, group))
      found->history->put_off_backfill(this->node(node).now().steady + time);
  }
}

void Cluster::excuse_disk(NodeId node) {
  for (auto& [group, checker] : checkers_) checker.on_disk_harmed(node);
}

void Cluster::ask(Administrator::Request request) {
  administrator().ask(std::move(request));
  operator_->post([] {});
}

void Cluster::create(GroupId group, const Config& first) {
  const GroupChecker& checker = checkers_.try_emplace(group, group, first, truth_).first->second;
  ask({{group, Create{first}},
       [&checker] { return checker.latest().term == Term() ? checker.latest().roster : Nodes(); }});
}

void Cluster::amend(GroupId group, const Amend& amend, std::function<bool(const Config&)> done) {
  ask({{group, amend}, [&checker = checker(group), done = std::move(done)] {
         return done(checker.latest()) ? Nodes() : checker.latest().replicas();
       }});
}

void Cluster::ask_status(GroupId group) {
  operator_->post([this, group] {
    for (const NodeId node : checker(group).latest().roster) {
      operator_->send(peer_of(node), {group, AskStatus{.clock = operator_->now().wall}});
    }
  });
}

void Cluster::watch_status(GroupId group, std::function<bool()> done) {
  if (done()) return;
  ask_status(group);
  world_.after(100ms, [this, group, done = std::move(done)] { watch_status(group, done); });
}

Duration Cluster::longest_lateness() const {
  Duration longest{};
  for (const auto& each : checkers_)
    longest = std::max(longest, each.second.latest().settings.lateness);
  return longest;
}

Duration Cluster::shortest_lateness() const {
  Duration shortest = longest_lateness();
  for (const auto& each : checkers_)
    shortest = std::min(shortest, each.second.latest().settings.lateness);
  return shortest;
}

void Cluster::change_settings(GroupId group, Settings settings) {
  const std::uint64_t version = ++settings.version;
  amend(group, {.settings = std::move(settings)},
        [version](const Config& config) { return config.settings.version >= version; });
}

void Cluster::replace(GroupId group, NodeId leaving, NodeId joining, bool at_once) {
  world_.note("{} is to replace {} in group {}{}", show(joining), show(leaving), raw(group),
              at_once ? ", at once" : "");
  const std::uint64_t after = checker(group).latest().replacements;
  amend(group, {.replace = Amend::Replace{leaving, joining, after, at_once}},
        [after](const Config& config) {
          return config.replacements > after && config.next_roster.empty();
        });
}

void Cluster::cancel(GroupId group, NodeId joining) {
  world_.note("{} is not to join group {} after all", show(joining), raw(group));
  cancelled_.insert(joining);
  amend(group, {.cancel_joining = joining},
        [](const Config& config) { return config.next_roster.empty(); });
}

std::string Cluster::survey() {
  std::string text;
  for (const auto& [group, checker] : checkers_) {
    text += fmt::format("  at {}, group {} is stable to {} in {}\n", show(world_.now()), raw(group),
                        show(checker.stable()), show(checker.latest()));
    for (const NodeId node : checker.latest().replicas()) {
      const std::optional<ReplicaStatus> found = status(node, group);
      text += fmt::format("    {}: {}\n", show(node), found ? show(*found) : "nothing");
    }
    text += tier_checker_.describe(group);
  }
  return text;
}

}  // namespace freezeframe::sim
