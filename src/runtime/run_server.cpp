#include "runtime/run_server.h"

#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>

#include "base/version.h"
#include "collector/collector.h"
#include "directory/topology.h"
#include "node/hosted_group.h"
#include "runtime/clock.h"
#include "runtime/cluster/host_name.h"
#include "runtime/event_loop.h"
#include "runtime/files/ballast.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/shared_memory.h"
#include "runtime/monitoring/log.h"
#include "runtime/monitoring/node_monitoring.h"
#include "runtime/object_stores/open_store.h"
#include "runtime/object_stores/outage_guard.h"
#include "runtime/scheduling.h"
#include "runtime/timing.h"

namespace freezeframe {
namespace {

// Becomes readable on SIGTERM or SIGINT. Left unread, the signal stays pending, from which others
// can tell that this process is on its way out.
Result<Descriptor> catch_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A closed log pipe, or a limit on file size, must fail one call and not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  Descriptor caught(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!caught) return fail_errno("catch", "signals");
  return caught;
}

Hooks with_core(Hooks hooks, const ClusterFile& cluster, const NodeEntry& self) {
  const auto is_beside = [&](const NodeEntry& node) {
    return node.address.host == self.address.host;
  };
  const auto before = std::count_if(cluster.nodes.data(), &self, is_beside);
  const auto count = std::ranges::count_if(cluster.nodes, is_beside);
  const std::optional<int> core = runtime::core_for(std::size_t(before), std::size_t(count));
  if (core && !hooks.cpu) hooks.cpu = [core] { return *core; };
  return hooks;
}

std::vector<std::string> folders_set_aside(Disk& disk) {
  std::vector<std::string> names = disk.list("").value_or(std::vector<std::string>());
  std::erase_if(
      names, [](const std::string& name) { return name.find(former_infix) == std::string::npos; });
  return names;
}

tier::Host tier_host_of(const NodeEntry& self, const std::filesystem::path& folder,
                        const std::string& name) {
  std::error_code ignored;  // The folder has been opened.
  const std::string place = fmt::format("{} in {}", self.address.text(),
                                        std::filesystem::canonical(folder, ignored).native());
  return {.open = runtime::guard_against_outages(open_object_store),
          .name = name,
          .run{.place = place}};
}

Nodes nodes_in(const ClusterFile& cluster) {
  Nodes nodes;
  for (const NodeEntry& node : cluster.nodes) {
    if (!node.struck) nodes.push_back(node.id);
  }
  return nodes;
}

void keep_looking_at_disk(EventLoop& loop, Node& node, Disk& disk) {
  const auto seen = std::make_shared<std::pair<std::vector<std::string>, std::uint64_t>>();
  loop.workers().run(
      Lane::upkeep,
      [&disk, seen] {
        *seen = {folders_set_aside(disk), disk.free_bytes().value_or(0)};
      },
      [&loop, &node, &disk, seen] {
        node.set_former_folders(std::move(seen->first));
        node.set_free_bytes(seen->second);
        node.set_cluster(nodes_in(loop.reread_cluster()));
        loop.at(steady_now() + timing::tend_ballast_every,
                [&loop, &node, &disk] { keep_looking_at_disk(loop, node, disk); });
      });
}

void keep_logging_changes(EventLoop& loop, Node& node, const Hooks& hooks,
                          const NodeStatus& before) {
  loop.at(steady_now() + timing::log_changes_every, [&loop, &node, &hooks, before] {
    const NodeStatus after = node.notable_status(loop.now());
    log_changes(before, after);
    std::vector<std::string> warnings = loop.warnings();
    if (hooks.alarms) std::ranges::move(hooks.alarms(), std::back_inserter(warnings));
    node.set_warnings(std::move(warnings));
    if (const HostedGroup* directory = node.find(directory_group); hooks.on_catalog)
      hooks.on_catalog(directory != nullptr ? directory->settled_catalog() : nullptr);
    keep_logging_changes(loop, node, hooks, after);
  });
}

void keep_tending_ballast(EventLoop& loop, const std::filesystem::path& folder) {
  loop.workers().run(
      Lane::upkeep, [folder] { tend_ballast(folder, HistoryShape().reserve_bytes); },
      [&loop, folder] {
        loop.at(steady_now() + timing::tend_ballast_every,
                [&loop, folder] { keep_tending_ballast(loop, folder); });
      });
}

void monitor(EventLoop& loop, Node& node, const Hooks& hooks) {
  loop.monitor({.metrics =
                    [&](Metrics& metrics) {
                      add_node_metrics(metrics, node.status(loop.now()));
                      add_lag_metrics(metrics, node.lags());
                      add_spread_metrics(metrics, node.crowded_groups(), node.survival());
                      if (hooks.metrics) hooks.metrics(metrics);
                    },
                .health = [&]() -> Result<> {
                  TRY(node_health(node.notable_status(loop.now())));
                  if (!node.awaits_placement(loop.now())) return {};
                  return fail(ErrorCode::unavailable,
                              "it started empty, and has yet to hear which replicas it lacks");
                }});
  keep_logging_changes(loop, node, hooks, {});
}

void add_collector_metrics(Metrics& metrics, const Collector::Counts& counts) {
  metrics.counter("collector_requests_total", "Shares that readers asked for", counts.requests);
  metrics.counter("collector_refused_total", "Requests dropped for want of room", counts.refused);
  metrics.counter("collector_gathered_total", "Shares gathered whole", counts.gathered);
  metrics.counter("collector_failed_total", "Shares not gathered in time", counts.failed);
  metrics.counter("collector_evictions_total", "Evictions asked for", counts.evictions);
  metrics.gauge("collector_waiting", "Requests not yet answered", counts.waiting);
}

}  // namespace

Result<> run_collector(const ClusterFile& cluster, std::uint32_t number,
                       const std::filesystem::path& folder, const Hooks& hooks) {
  const NodeEntry* self = number < collectors_max ? cluster.find(collector_id(number)) : nullptr;
  if (self == nullptr) {
    return fail(ErrorCode::usage, "{} lists no collector {}", cluster.path.native(), number);
  }
  const Descriptor stop_signals = TRY(catch_stop_signals());
  start_logging();
  Descriptor lock;
  if (!folder.empty()) lock = TRY(lock_data_folder(folder, cluster.id, self->id));
  const std::unique_ptr<EventLoop> loop =
      TRY(EventLoop::create(cluster, {.node = self->id, .hooks = hooks}));
  TRY(loop->watch(stop_signals.get(), EventLoop::Interest::readable, [&] { loop->stop(); }));
  Collector collector(loop->network(), random_seed());
  TRY(loop->listen(self->address));
  loop->monitor(
      {.metrics = [&](Metrics& metrics) { add_collector_metrics(metrics, collector.counts()); }});
  log_event(Level::info, "collector_started",
            {{"collector", std::to_string(number)},
             {"address", self->address.text()},
             {"version", std::string(release_version())}});
  loop->run(collector);
  log_event(Level::info, "collector_stopped");
  return {};
}

Result<> run_node(const ClusterFile& cluster, NodeId id, const std::filesystem::path& folder,
                  const Hooks& hooks) {
  const NodeEntry* self = is_collector(id) ? nullptr : cluster.find(id);
  if (self == nullptr) {
    return fail(ErrorCode::usage, "{} lists no node {}", cluster.path.native(), raw(id));
  }
  if (self->struck) {
    return fail(
        ErrorCode::unsafe,
        "node {0} is struck from {1}. To use it again, run `freezeframe strike --undo {0}`, "
        "and first copy the file to every machine",
        raw(id), cluster.path.native());
  }
  const Descriptor stop_signals = TRY(catch_stop_signals());
  start_logging();
  std::optional<runtime::StartingPriority> starting(std::in_place);
  const Descriptor lock = TRY(lock_data_folder(folder, cluster.id, id));
  std::unique_ptr<Disk> disk = TRY(open_disk(folder));
  if (hooks.disk) disk = hooks.disk(std::move(disk));
  const Result<std::unique_ptr<BootMemory>> memory = open_boot_memory(folder);
  if (!memory) log_event(Level::warning, "no_crash_notes", {{"why", memory.error().message}});
  const bool in_memory = is_memory_backed(folder);
  const std::unique_ptr<EventLoop> loop =
      TRY(EventLoop::create(cluster, {.role = Role::node,
                                      .node = id,
                                      .disk_in_memory = in_memory,
                                      .hooks = with_core(hooks, cluster, *self)}));
  std::string host = hooks.host ? *hooks.host : own_host_at(self->address);
  std::unique_ptr<Node> node;
  TRY(loop->watch(stop_signals.get(), EventLoop::Interest::readable, [&] {
    node->take_leave(loop->now());
    loop->stop();
  }));
  node = TRY(Node::open(id, loop->network(), *disk, loop->workers(), random_seed(),
                        {random_seed(), random_seed()}, loop->now(),
                        {.rewrites_all = hooks.rewrites_all}, memory ? memory->get() : nullptr,
                        tier_host_of(*self, folder, host)));
  if (!hooks.host) {
    MachineName machine = own_machine_at(host);
    node->set_machine(std::move(machine.kernel), std::move(machine.network));
  }
  node->expect_directory();
  node->set_host(std::move(host));
  node->set_cluster(nodes_in(cluster));
  node->set_free_bytes(disk->free_bytes().value_or(0));
  node->set_site(std::string(directory::site_of(self->rack)));

  // Only now, so that peers are refused at once while the log is being checked.
  Result<> listening = loop->listen(self->address);
  if (listening) {
    monitor(*loop, *node, hooks);
    keep_tending_ballast(*loop, folder);
    keep_looking_at_disk(*loop, *node, *disk);
    log_event(Level::info, "node_started",
              {{"node", std::to_string(raw(id))},
               {"address", self->address.text()},
               {"storage", in_memory ? "memory, which survives no power loss" : "disk"},
               {"version", release_version()}});
  } else {
    loop->stop();  // It runs all the same, to end any jobs before the node is destroyed.
  }
  starting.reset();
  loop->run(*node);
  if (listening) log_event(Level::info, "node_stopped");
  return listening;
}

}  // namespace freezeframe
