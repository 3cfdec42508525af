#include "admin/holdup.h"

#include <algorithm>

#include "admin/clock_report.h"
#include "admin/losses_foreseen.h"
#include "base/fail.h"
#include "group/timing.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Kind = Holdup::Kind;

constexpr std::size_t majority = 2;

template <class Test>
Nodes replicas_where(const Group& group, const GroupStatus& status, Test test) {
  Nodes nodes;
  for (const NodeId node : group.roster) {
    const auto found = status.find(node);
    if (test(found == status.end() ? nullptr : &found->second)) nodes.push_back(node);
  }
  return nodes;
}

bool is_out(const ReplicaStatus* replica) {
  return replica == nullptr || replica->role == ReplicaStatus::Role::failed;
}

bool is_unverified(const ReplicaStatus* replica) {
  return replica == nullptr || !is_verified(*replica);
}

bool is_intact(const ReplicaStatus* replica) { return !is_out(replica) && replica->intact; }

std::string why_out(const Nodes& nodes, const GroupStatus& status) {
  if (std::ranges::none_of(nodes, [&](NodeId node) { return status.contains(node); })) {
    return nodes.size() == 1 ? "it does not answer" : "they do not answer";
  }
  std::string why;
  for (const NodeId node : nodes) {
    const auto found = status.find(node);
    why += fmt::format(
        "{}node {} {}", why.empty() ? "" : "; ", raw(node),
        found == status.end() ? "does not answer" : "has failed (" + found->second.trouble + ")");
  }
  return why;
}

// S7
bool has_an_old_disk(const GroupStatus& status) {
  return std::ranges::any_of(status, [](const auto& each) { return each.second.disks_are_old; });
}

// Why the replicas that answer are not enough, if they are a majority.
std::string why_untrusted(const Group& group, const GroupStatus& status) {
  if (replicas_where(group, status, is_out).size() >= majority) return {};
  if (has_an_old_disk(status))
    return ". The other disks lack records that the group is known to have saved, so one is old";
  const Nodes restarted = replicas_where(group, status, [](const ReplicaStatus* replica) {
    return !is_out(replica) && is_unverified(replica);
  });
  return fmt::format(". The disk of {} cannot be shown to be up to date, as after a power loss",
                     describe_nodes(restarted));
}

std::string other_way_out(const Group& group, const GroupStatus& status) {
  if (trusting_disks_would_help(group, status))
    return ", or run `freezeframe recover --trust-disks`" + why_untrusted(group, status);
  if (replicas_where(group, status, is_intact).empty()) return {};
  if (is_open_archive(group, status))
    return ", or drop the archive and load it again: it is not finished, so it cannot be forced";
  return ", or if they are gone for good, run `freezeframe recover --trust-disks`";
}

// With no writer, the catalogue may be from before any number of replacements. A node that was
// replaced has an empty folder too, so only a replica's own word shows that the roster stands.
bool is_roster_known(const Survey& survey, const Group& group, const GroupStatus& status) {
  return survey.has_writer || group.id == directory_group || best_informed(status) != nullptr ||
         std::ranges::any_of(status, [&](const auto& each) {
           return each.second.config &&
                  std::ranges::is_permutation(each.second.config->roster, group.roster);
         });
}

bool is_taken_on_trust(const ReplicaStatus* replica) {
  return is_intact(replica) && replica->config && replica->config->settings.trusts_disks;
}

// S6. They need not wait for the third replica.
bool has_trusted_majority(const Group& group, const GroupStatus& status) {
  return replicas_where(group, status, is_taken_on_trust).size() >= majority &&
         !has_an_old_disk(status);
}

// I6. A replica whose disk does not count: an empty one, or else one that may be old.
// S6. Disks that are trusted need one canvass between them, and none beside the third replica.
GroupStatus::const_iterator find_canvasser(const Group& group, const GroupStatus& status) {
  const auto has_canvassed = [](const ReplicaStatus* replica) {
    return is_intact(replica) && !replica->uncanvassed;
  };
  const bool are_cleared = has_trusted_majority(group, status) &&
                           (replicas_where(group, status, is_out).empty() ||
                            !replicas_where(group, status, has_canvassed).empty());
  const auto is_in_the_way = [&](const ReplicaStatus& replica) {
    return replica.uncanvassed && !(are_cleared && replica.intact && !replica.uncanvassed->empty());
  };
  const auto found = std::ranges::min_element(status, {}, [&](const auto& each) {
    return std::pair(!is_in_the_way(each.second), each.second.intact);
  });
  return found != status.end() && is_in_the_way(found->second) ? found : status.end();
}

std::string_view why_it_canvasses(const ReplicaStatus& replica) {
  if (is_taken_on_trust(&replica)) return "may have been given up while it was away";
  return replica.intact ? "cannot show that its disk is not an old one" : "has lost its disk";
}

Holdup held_by_canvass(const Group& group, NodeId canvasser, const ReplicaStatus& replica,
                       bool can_trust) {
  const Nodes& silent = *replica.uncanvassed;
  const std::string reason =
      silent.empty() ? "another node has begun a forced recovery of the group. Start every node"
                     : fmt::format(
                           "a forced recovery may have moved the group to {}, which do not answer. "
                           "Bring them back, or `freezeframe strike` those that are gone for good "
                           "and were never recovered onto",
                           describe_nodes(silent));
  return {.group = group.id,
          .kind = Kind::replica,
          .nodes = silent.empty() ? Nodes{canvasser} : silent,
          .why = fmt::format(
              "{} waits, because node {} {}, and {}{}", describe_group(group.id), raw(canvasser),
              why_it_canvasses(replica), reason,
              can_trust ? ". Failing that, run `freezeframe recover --trust-disks`" : "")};
}

// Enough are verified, but no two of them hear each other.
bool is_cut_apart(const Group& group, const GroupStatus& status) {
  const Nodes verified = replicas_where(group, status, std::not_fn(is_unverified));
  const auto hears = [&](NodeId one, NodeId other) {
    return !contains(status.at(one).unheard, other);
  };
  return verified.size() >= majority && std::ranges::none_of(verified, [&](NodeId one) {
           return std::ranges::any_of(verified, [&](NodeId other) {
             return one != other && hears(one, other) && hears(other, one);
           });
         });
}

Holdup held_by_cut(const Group& group, const GroupStatus& status) {
  const Nodes verified = replicas_where(group, status, std::not_fn(is_unverified));
  return {.group = group.id,
          .kind = Kind::replica,
          .nodes = verified,
          .why = fmt::format("{} waits, because {} cannot reach each other. Mend the network "
                             "between them",
                             describe_group(group.id), describe_nodes(verified))};
}

Holdup without_majority(const Survey& survey, const Group& group, const GroupStatus& status) {
  const std::string name = describe_group(group.id);
  const Nodes out = replicas_where(group, status, is_out);
  const bool can_trust = trusting_disks_would_help(group, status);
  if (survey.directory_is_unheard) {
    return {.group = group.id,
            .kind = Kind::replica,
            .nodes = out,
            .why = fmt::format(
                "no node that answers has the directory, so it can only be on {}. Bring {} back",
                describe_nodes(out), out.size() == 1 ? "it" : "them")};
  }
  if (!out.empty() && !has_trusted_majority(group, status)) {
    return {.group = group.id,
            .kind = Kind::replica,
            .nodes = out,
            .why = fmt::format("{} waits for {}: {}. Bring {} back{}", name, describe_nodes(out),
                               why_out(out, status), out.size() == 1 ? "it" : "them",
                               other_way_out(group, status))};
  }
  // One that has been replaced has lost nothing. It shows that this roster is out of date.
  const Nodes spoiled = replicas_where(group, status, [](const ReplicaStatus* replica) {
    return !is_intact(replica) &&
           (replica == nullptr || replica->role != ReplicaStatus::Role::retired);
  });
  if (const auto canvasser = find_canvasser(group, status);
      canvasser != status.end() && spoiled.size() < majority)
    return held_by_canvass(group, canvasser->first, canvasser->second, can_trust);
  if (group.state == Group::State::forming || spoiled.size() < majority ||
      !is_roster_known(survey, group, status)) {
    const Nodes late = replicas_where(group, status, [](const ReplicaStatus* replica) {
      return !is_out(replica) && is_unverified(replica);
    });
    return {.group = group.id,
            .kind = Kind::replica,
            .nodes = late,
            .why = fmt::format("{} waits for {} to catch up", name, describe_nodes(late))};
  }
  return {.group = group.id,
          .kind = Kind::lost,
          .nodes = spoiled,
          .why = fmt::format("{} has lost the disks of {}. Restore their data folders{}", name,
                             describe_nodes(spoiled),
                             can_trust ? ", or run `freezeframe recover --trust-disks`"
                                       : ", or see 'A lost group' in docs/recovery.md")};
}

const Stream* split_stream_in(const GroupStatus& status) {
  for (const auto& [node, replica] : status) {
    if (!replica.intact || !replica.config) continue;
    for (const Stream& stream : replica.config->streams) {
      if (stream.split && !stream.closed) return &stream;
    }
  }
  return nullptr;
}

Holdup held_by_split(const Group& group, const GroupStatus& status) {
  const Nodes third = replicas_where(group, status, std::not_fn(is_intact));
  return {.group = group.id,
          .kind = Kind::replica,
          .nodes = third,
          .why = fmt::format("gateway '{}' has sent the replicas of {} different batches, and only "
                             "the disk of {} can tell which count. Bring it back with its data, or "
                             "run `freezeframe recover --trust-disks`",
                             split_stream_in(status)->owner, describe_group(group.id),
                             describe_nodes(third))};
}

// The others can go on without one full disk, unless they are too few.
std::optional<Holdup> held_by_disks(const Group& group, const GroupStatus& status) {
  const auto is_full = [](const ReplicaStatus* replica) { return replica && replica->full; };
  const auto can_store = [](const ReplicaStatus* replica) {
    return !is_out(replica) && !replica->full;
  };
  const Nodes full = replicas_where(group, status, is_full);
  if (replicas_where(group, status, is_out).size() >= majority) return {};  // Room would not help.
  if (full.empty() || replicas_where(group, status, can_store).size() >= majority) return {};
  return Holdup{
      .group = group.id,
      .kind = Kind::disk,
      .nodes = full,
      .why = fmt::format("{} takes no records, because the disk of {} is full. Make room, or run "
                         "`freezeframe dataset set NAME --retention D` or `dataset drop NAME`",
                         describe_group(group.id), describe_nodes(full))};
}

// The most that any replica holds of a stream, and for how long all have heard nothing more.
ReplicaStatus::Progress furthest(const GroupStatus& status, ReplicaStatus::Progress progress) {
  for (const auto& [node, replica] : status) {
    for (const ReplicaStatus::Progress& other : replica.streams) {
      if (other.stream != progress.stream || !is_verified(replica)) continue;
      progress.held = std::max(progress.held, other.held);
      progress.silent_for = std::min(progress.silent_for, other.silent_for);
    }
  }
  return progress;
}

std::optional<Holdup> held_by_hold(const Survey& survey, const Group& group, const Stream& stream,
                                   Duration lag) {
  for (const GatewayReport& report : survey.reports) {
    if (report.dataset != group.dataset || report.gateway != stream.owner) continue;
    for (const LaggardReport& laggard : report.laggards) {
      if (laggard.group != group.id) continue;
      if (laggard.sensor == no_sensor) {
        return Holdup{
            .group = group.id,
            .kind = Kind::gateway,
            .gateway = stream.owner,
            .why = fmt::format("gateway '{}' {}, so it keeps {} back by {}", stream.owner,
                               laggard.why, describe_group(group.id), describe_duration(lag))};
      }
      const Sensor* sensor = survey.catalog->find(group.dataset)->find(laggard.sensor);
      if (sensor == nullptr) continue;
      return Holdup{
          group.id,
          Kind::sensor,
          {},
          stream.owner,
          sensor->name,
          fmt::format("sensor '{}' {}, so gateway '{}' keeps {} back by {}", sensor->name,
                      laggard.why, stream.owner, describe_group(group.id), describe_duration(lag))};
    }
  }
  return std::nullopt;
}

Holdup held_by_gateway(const Group& group, const Stream& stream, Duration silent_for,
                       Duration lag) {
  const std::string why =
      silent_for > lag_allowed
          ? fmt::format("gateway '{}' has sent {} nothing for {}. Its stream is closed after {}",
                        stream.owner, describe_group(group.id), describe_duration(silent_for),
                        describe_duration(stream.grace))
          : fmt::format(
                "gateway '{}' is sending to {}, but its seal is {} behind. It has a "
                "backlog, or its clock is slow",
                stream.owner, describe_group(group.id), describe_duration(lag));
  return {group.id, Kind::gateway, {}, stream.owner, {}, why};
}

// Some replica holds what the frontier needs, and a member does not.
Holdup held_by_member(const Group& group, const GroupStatus& status, const ReplicaStatus& best,
                      StreamId stream) {
  const auto held = [&](NodeId node) -> std::optional<Prefix> {
    const auto found = status.find(node);
    if (found == status.end()) return std::nullopt;
    const auto& streams = found->second.streams;
    const auto progress = std::ranges::find(streams, stream, &ReplicaStatus::Progress::stream);
    return progress == streams.end() ? Prefix{} : progress->held;
  };
  const Nodes members = best.view.members.empty() ? replicas_of(group) : best.view.members;
  const NodeId slowest = std::ranges::min(members, {}, held);
  return {.group = group.id,
          .kind = Kind::replica,
          .nodes = {slowest},
          .why = fmt::format("node {} {}, and {} has no better member to put in its place",
                             raw(slowest), held(slowest) ? "is behind" : "does not answer",
                             describe_group(group.id))};
}

std::optional<Holdup> holdup_of_live(const Survey& survey, const Group& group,
                                     const GroupStatus& status, const ReplicaStatus& best) {
  std::optional<ReplicaStatus::Progress> last;
  for (const ReplicaStatus::Progress& each : best.streams) {
    if (const Stream* of = best.config->find(each.stream); of != nullptr && of->side) continue;
    const ReplicaStatus::Progress progress = furthest(status, each);
    if (!last || progress.held.seal < last->held.seal) last = progress;
  }
  const Stream* stream = last ? best.config->find(last->stream) : nullptr;
  if (stream == nullptr) return std::nullopt;
  const Duration lag = lag_of(status);
  const bool idle = stream->slot == clock_slot;
  const Duration expected = best.config->settings.lateness + lag_allowed +
                            (idle ? 2 * protocol::timing::idle_clock_step : 0ms);
  const bool stream_is_behind = !idle && last->held.seal - frontier_of(status) < lag / 2;
  if (stream_is_behind && lag > lag_allowed) {
    if (last->silent_for <= lag_allowed) {
      if (std::optional<Holdup> holdup = held_by_hold(survey, group, *stream, lag)) return holdup;
    }
    if (lag > expected) return held_by_gateway(group, *stream, last->silent_for, lag);
  }
  if (lag <= expected) return std::nullopt;
  if (!best.awaits_time) return held_by_member(group, status, best, stream->id);
  return Holdup{.group = group.id,
                .kind = Kind::clock,
                .why = fmt::format("{} has just started, and its frontier moves once a reader or "
                                   "a writer has confirmed its clocks",
                                   describe_group(group.id))};
}

}  // namespace

std::string_view name_of(Holdup::Kind kind) {
  constexpr std::array names{"replica", "gateway", "sensor", "archive",
                             "lost",    "empty",   "disk",   "clock"};
  return names.at(static_cast<std::size_t>(kind));
}

// One wrong clock must neither blame anybody nor hide a stall. So it goes by the middle one, or by
// the earlier of two unless that is behind the frontier.
Duration lag_of(const GroupStatus& status) {
  const Instant frontier = frontier_of(status);
  std::vector<Instant> clocks;
  for (const auto& [node, replica] : status) {
    if (is_verified(replica)) clocks.push_back(replica.clock);
  }
  if (clocks.empty()) return {};
  std::ranges::sort(clocks);
  const bool first_is_wrong = clocks.size() == 2 && clocks.front() + timing::answer_wait < frontier;
  return std::max(clocks.at(first_is_wrong ? 1 : (clocks.size() - 1) / 2) - frontier, 0ns);
}

Nodes unasked_replicas(const Survey& survey, const Group& group) {
  const GroupStatus& status = survey.status.at(group.id);
  const ReplicaStatus* best = best_informed(status);
  Nodes nodes;
  if (best == nullptr || survey.nodes.empty()) return nodes;
  std::ranges::copy_if(group.roster, std::back_inserter(nodes), [&](NodeId node) {
    return !survey.nodes.contains(node) && !status.contains(node) &&
           contains(best->config->roster, node) && !contains(best->unheard, node);
  });
  return nodes;
}

std::optional<Holdup> holdup_of(const Survey& survey, const Group& group) {
  const GroupStatus& status = survey.status.at(group.id);
  const ReplicaStatus* best = best_informed(status);
  if ((best != nullptr && best->config->finished()) || survey.catalog->is_restoring(group))
    return std::nullopt;
  if (const Nodes unasked = unasked_replicas(survey, group);
      !unasked.empty() && lacks_majority(group, status)) {
    return Holdup{.group = group.id,
                  .kind = Kind::replica,
                  .nodes = unasked,
                  .why = fmt::format("{} is on {}, which this cluster file lacks. Copy the newest "
                                     "cluster file to this machine",
                                     describe_group(group.id), describe_nodes(unasked))};
  }
  if (std::optional<Holdup> holdup = held_by_disks(group, status)) return holdup;
  if (waits_on_a_split(group, status)) return held_by_split(group, status);
  if (is_cut_apart(group, status)) return held_by_cut(group, status);
  if (best == nullptr || lacks_majority(group, status))
    return without_majority(survey, group, status);
  if (group.id == directory_group) return std::nullopt;
  if (best->config->settings.kind == DatasetKind::live) {
    if (std::optional<Holdup> holdup = held_by_clocks(group, status)) return holdup;
    return holdup_of_live(survey, group, status, *best);
  }
  return Holdup{.group = group.id,
                .kind = Kind::archive,
                .why = fmt::format("archive '{0}' is still open. It can be read after "
                                   "`freezeframe dataset finish {0}`",
                                   group.dataset)};
}

Result<> check_nothing_is_lost(const Survey& survey) {
  for (const auto& [id, group] : survey.catalog->groups) {
    const std::optional<Holdup> holdup = holdup_of(survey, group);
    if (holdup && holdup->kind == Kind::lost) return fail(ErrorCode::lost, "{}", holdup->why);
  }
  return {};
}

bool lacks_majority(const Group& group, const GroupStatus& status) {
  return group.roster.size() < majority + replicas_where(group, status, is_unverified).size() ||
         is_cut_apart(group, status);
}

bool has_open_split(const GroupStatus& status) { return split_stream_in(status) != nullptr; }

bool waits_on_a_split(const Group& group, const GroupStatus& status) {
  return has_open_split(status) && replicas_where(group, status, is_intact).size() == majority;
}

bool trusting_disks_would_help(const Group& group, const GroupStatus& status) {
  if (waits_on_a_split(group, status)) return true;
  if (is_cut_apart(group, status) || is_open_archive(group, status)) return false;
  const std::size_t out = replicas_where(group, status, is_out).size();
  const std::size_t intact = replicas_where(group, status, is_intact).size();
  const bool recovers_by_itself = (out == 0 || has_trusted_majority(group, status)) &&
                                  intact >= majority &&
                                  find_canvasser(group, status) == status.end();
  return lacks_majority(group, status) && !recovers_by_itself &&
         group.roster.size() >= majority + out && intact > 0;
}

std::string describe_nodes(const Nodes& nodes) {
  std::string text = nodes.size() == 1 ? "node " : "nodes ";
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (i > 0) text += i + 1 == nodes.size() ? " and " : ", ";
    text += std::to_string(raw(nodes[i]));
  }
  return text;
}

}  // namespace freezeframe
