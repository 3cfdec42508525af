#include "runtime/monitoring/node_monitoring.h"

#include <array>

#include "base/fail.h"
#include "group/unfetched.h"
#include "runtime/monitoring/log.h"

namespace freezeframe {
namespace {

using Standing = ReplicaStatus::Role;

constexpr std::array<std::string_view, 6> standing_names{"absent",  "failed", "recovering",
                                                         "learner", "member", "retired"};

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string group_label(GroupId group) {
  return group == directory_group ? "directory" : std::to_string(raw(group));
}

std::string list_of(const Nodes& nodes) {
  std::string text;
  for (const NodeId node : nodes) text += fmt::format("{}{}", text.empty() ? "" : ",", raw(node));
  return text;
}

bool follows_the_clock(const ReplicaStatus& replica) {
  return replica.config && replica.config->settings.kind == DatasetKind::live &&
         replica.frontier != beginning_of_time && replica.role != Standing::retired;
}

// These may be thousands, so they have no series of their own.
bool is_sound_archive(const ReplicaStatus& replica) {
  return replica.frontier == end_of_time && replica.role != Standing::recovering &&
         replica.role != Standing::failed && replica.trouble.empty();
}

std::string tier_trouble_of(const ReplicaStatus& replica) {
  return replica.tier ? replica.tier->trouble : "";
}

void add_replica_metrics(Metrics& metrics, GroupId group, const ReplicaStatus& replica) {
  const Metrics::Labels labels{{"group", group_label(group)}};
  const auto gauge = [&](std::string_view name, std::string_view help, auto value) {
    metrics.gauge(name, help, static_cast<double>(value), labels);
  };
  const auto counter = [&](std::string_view name, std::string_view help, auto value) {
    metrics.counter(name, help, static_cast<double>(value), labels);
  };
  for (std::size_t i = raw(Standing::failed); i < standing_names.size(); ++i) {
    metrics.gauge("replica_state", "1 for the state that the replica is in.",
                  i == raw(replica.role) ? 1 : 0,
                  {labels.front(), {"state", std::string(standing_names.at(i))}});
  }
  if (follows_the_clock(replica)) {
    gauge("frontier_lag_seconds", "This node's clock minus the replica's frontier.",
          seconds(replica.clock - replica.frontier));
    gauge("lateness_seconds", "How far the dataset lets its frontier trail, by design.",
          seconds(replica.config->settings.lateness));
    gauge("behind_seconds", "How much further than that it trails.",
          seconds(std::max(replica.clock - replica.frontier - replica.config->settings.lateness,
                           Duration{})));
    if (replica.frontier_speed) {
      gauge("frontier_speed_ratio",
            "Seconds that the frontier moves in a second. Above 1, it gains.",
            *replica.frontier_speed);
    }
  }
  gauge("group_members", "Members of the replica's epoch.", replica.view.members.size());
  gauge("open_streams", "Open streams, the clock stream included.", replica.streams.size());
  gauge("stored_bytes", "Size of the replica's files.", replica.stored_bytes);
  gauge("fetching_history", "1 while the replica votes, but has yet to fetch older history.",
        has_unfetched(replica));
  gauge("disk_free_bytes", "Free space where the replica's files are.", replica.free_bytes);
  gauge("disk_full", "1 while the replica has no room for more records.", replica.full);
  gauge("history_growth_bytes_per_second", "Growth of the blocks, before retention.",
        replica.growth);
  counter("written_bytes_total", "Bytes written to the log.", replica.written_bytes);
  counter("epoch_changes_total", "Views and terms entered.", replica.epoch_changes);
  counter("evictions_total", "Times that this replica was evicted.", replica.evictions);
  counter("learner_seconds_total", "Time spent as a learner.", seconds(replica.time_as_learner));
  gauge("tier_trouble", "1 while the tier is down, slow, full or damaged.",
        !tier_trouble_of(replica).empty());
  if (group == directory_group) {
    gauge("tier_unconfirmed_datasets", "Datasets whose branch in a tier awaits an operator's word.",
          replica.tier ? replica.tier->unconfirmed.size() : 0);
  }
  if (!replica.tier) return;
  counter("tier_uploaded_bytes_total", "Bytes written to the tier.", replica.tier->uploaded_bytes);
  counter("tier_evicted_bytes_total", "Bytes deleted here because the tier has them.",
          replica.tier->evicted_bytes);
  if (replica.tier->restorable_to > beginning_of_time) {
    gauge("tier_cut_age_seconds", "This node's clock minus the last cut that the replica knows of.",
          seconds(replica.clock - replica.tier->restorable_to));
  }
}

}  // namespace

void add_node_metrics(Metrics& metrics, const NodeStatus& status) {
  double archives = 0;
  double archive_bytes = 0;
  for (const auto& [group, replica] : status) {
    if (is_sound_archive(replica)) {
      ++archives;
      archive_bytes += static_cast<double>(replica.stored_bytes);
    } else if (replica.role != Standing::absent || replica.missing) {
      metrics.gauge("replica_missing", "1 for a replica that this node should have, and lacks.",
                    replica.missing ? 1 : 0, {{"group", group_label(group)}});
      if (!replica.missing) add_replica_metrics(metrics, group, replica);
    }
  }
  metrics.gauge("finished_archives", "Sound replicas of finished archives.", archives);
  metrics.gauge("finished_archives_bytes", "Size of their files.", archive_bytes);
}

void add_lag_metrics(Metrics& metrics, const std::map<GroupId, LagHistogram>& lags) {
  for (const auto& [group, lag] : lags) {
    metrics.histogram("frontier_lag_sampled_seconds",
                      "This node's clock minus the frontier, sampled about 100 times a second.",
                      {lag_bounds, lag.counts, lag.all.seconds}, {{"group", group_label(group)}});
  }
}

void add_spread_metrics(Metrics& metrics, const std::vector<CrowdedGroups>& crowded,
                        const std::optional<Survival>& survival) {
  if (survival) {
    metrics.gauge("survives",
                  "What the cluster could lose: 0 nothing, 1 a node, 2 a host, 3 a rack, 4 a site.",
                  raw(survival->now));
    metrics.gauge("survives_at_best", "The most that its layout allows.", raw(survival->at_best));
  }
  for (const CrowdedGroups& each : crowded) {
    for (const auto& [better, count] : {std::pair("up", each.movable), {"down", each.waiting}}) {
      metrics.gauge("crowded_groups",
                    "The cluster's groups whose copies share a host, rack or site, and need not.",
                    count, {{"shared", each.shared}, {"better_nodes", better}});
    }
  }
}

Result<> node_health(const NodeStatus& status) {
  for (const auto& [group, replica] : status) {
    if (replica.role == Standing::failed) {
      return fail(ErrorCode::failed, "group {} has failed: {}", group_label(group),
                  replica.trouble);
    }
    if (replica.missing) {
      return fail(ErrorCode::unavailable, "group {}: {}", group_label(group), replica.trouble);
    }
    if (replica.full) {
      return fail(ErrorCode::no_space, "group {} takes no records: {}", group_label(group),
                  replica.trouble);
    }
    if (has_unfetched(replica) && replica.role != Standing::retired) {
      return fail(ErrorCode::unavailable, "group {} has yet to fetch its older history",
                  group_label(group));
    }
    if (follows_the_clock(replica) && replica.role != Standing::recovering &&
        !replica.waiting_for.empty()) {
      return fail(ErrorCode::unavailable, "group {} has no majority, and waits for nodes {}",
                  group_label(group), list_of(replica.waiting_for));
    }
    // With no config it has only made a promise, perhaps to an old disk whose roster it has since
    // left. Then no peer will ever speak to it again, and it has nothing to recover.
    if (replica.role == Standing::recovering && replica.config) {
      return fail(ErrorCode::unavailable, "group {} is recovering{}{}", group_label(group),
                  replica.waiting_for.empty() ? "" : ", and waits for nodes ",
                  list_of(replica.waiting_for));
    }
  }
  return {};
}

void log_changes(const NodeStatus& before, const NodeStatus& after) {
  for (const auto& [group, replica] : after) {
    const auto old = before.find(group);
    const std::string tier_trouble = tier_trouble_of(replica);
    if (tier_trouble != (old != before.end() ? tier_trouble_of(old->second) : "")) {
      log_event(tier_trouble.empty() ? Level::info : Level::error, "tier_changed",
                {{"group", group_label(group)}, {"trouble", tier_trouble}});
    }
    if (old != before.end() && old->second.role == replica.role &&
        old->second.trouble == replica.trouble &&
        old->second.view.members == replica.view.members) {
      continue;
    }
    log_event(replica.trouble.empty() ? Level::info : Level::error, "replica_changed",
              {{"group", group_label(group)},
               {"state", std::string(standing_names.at(raw(replica.role)))},
               {"members", list_of(replica.view.members)},
               {"trouble", replica.trouble}});
  }
}

}  // namespace freezeframe
