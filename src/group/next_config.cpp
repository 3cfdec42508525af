#include "group/next_config.h"

#include <algorithm>

#include "base/check.h"
#include "group/given_up.h"
#include "group/labels_steps.h"
#include "group/split_streams.h"
#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// Closed streams that a config keeps in any case, so that a slow writer can still learn its end.
constexpr std::size_t closed_streams_kept = 16;

const Report::Entry* entry_for(const Report& report, StreamId stream) {
  const auto found = std::ranges::find(report.entries, stream, &Report::Entry::stream);
  return found != report.entries.end() ? &*found : nullptr;
}

// Cuts the ragged edge at the most that anyone holds. A delivered batch is on a majority, so it is
// within the cut.
void trim(Config& config, const Reports& reports) {
  for (Stream& stream : config.streams) {
    if (stream.closed) continue;
    for (const auto& [node, report] : reports) {
      const Report::Entry* entry = entry_for(report, stream.id);
      if (entry == nullptr || !means_same(report, stream)) continue;
      stream.cut = std::max(stream.cut, entry->held);
      stream.reach = std::max(stream.reach, entry->reach);
    }
  }
}

// It comes from what is held, not from anyone's frontier, because a replica that did not report may
// have served further than any that did.
void raise_bound(Config& config) {
  std::optional<Instant> least_seal;
  for (const Stream& stream : config.streams) {
    if (stream.closed) continue;
    if (!stream.side) least_seal = std::min(least_seal.value_or(end_of_time), stream.cut.seal);
  }
  if (least_seal && config.settings.kind == DatasetKind::live) {
    config.bound = std::max(config.bound, *least_seal);
  }
}

// Drops old closed streams that every reporter has folded into its base, so that a config does
// not grow with each run of a script. A replica that lacks one of them must copy a base instead.
void forget_old_streams(Config& config, const Reports& reports) {
  Instant base = end_of_time;
  for (const auto& [node, report] : reports) base = std::min(base, report.base);
  std::size_t closed = std::ranges::count(config.streams, true, &Stream::closed);
  std::erase_if(config.streams, [&](const Stream& stream) {
    if (!stream.closed || closed <= closed_streams_kept || stream.cut.seal >= base) return false;
    for (const auto& [node, report] : reports) {
      const Report::Entry* entry = entry_for(report, stream.id);
      if (entry == nullptr || !entry->beneath_base || entry->held.count != stream.cut.count)
        return false;
    }
    RARE_PATH("term: closed stream forgotten");
    config.forgotten = std::max(config.forgotten, base);
    --closed;
    return true;
  });
}

// I9. By the directory's word, the group has not gone to other nodes.
bool is_listed_as(const Config& base, const Report& report) {
  return base.level >= FeatureLevel::release_0_9 &&
         std::ranges::all_of(base.roster,
                             [&](NodeId node) { return contains(report.listed_on, node); });
}

// S6. They are a quorum only by the operator's word.
bool rests_on_trust(const Config& base, const Voters& voters) {
  const Config wary{.roster = base.roster, .next_roster = base.next_roster, .joint = base.joint};
  return base.settings.trusts_disks && !is_quorum(wary, voters, false);
}

// S7. Two disks that have forgotten nothing have every committed term, and every delivered batch.
// A sighting from before their branch may be of what was given up.
bool lack_what_was_seen(const Config& base, const Reports& reports) {
  Config held = base;
  trim(held, reports);
  raise_bound(held);
  const auto is_beyond = [&](const Sighting& seen) {
    const Stream* stream = held.find(seen.stream);
    return seen.term >= base.recovery.value_or(Recovery()).term &&
           (seen.term > base.term || seen.frontier > held.bound ||
            (stream != nullptr && seen.acked > stream->cut.count));
  };
  return std::ranges::any_of(reports, [&](const auto& each) {
    return std::ranges::any_of(each.second.sightings, is_beyond);
  });
}

// S6, S7. They may have been given up while they were away, or one may be old after all.
bool bear_out_the_trust(const Config& base, const Reports& reports) {
  const auto has_canvassed = [&](const auto& each) {
    return each.second.canvassed || is_listed_as(base, each.second);
  };
  const auto has_listened = [](const auto& each) {
    return !each.second.verified && each.second.uptime >= timing::sightings_awaited;
  };
  return std::ranges::any_of(reports, has_canvassed) &&
         std::ranges::any_of(reports, has_listened) && !lack_what_was_seen(base, reports);
}

// R2. A replica that has left is empty, but not as a lost disk is: it knows that the group moved
// on. One verified reporter proves nothing, as it may have been cut off since it was replaced. A
// verified majority is at work, on a base that an operator chose to trust.
bool is_superseded(const Config& base, const Reports& reports) {
  const auto knows_better = [&](const auto& each) {
    const auto& [node, report] = each;
    const bool may_yet_know =
        report.canvassing && has_a_vote(base, node) && !is_listed_as(base, report);  // I6
    // A replica of release 0.8.0 that is canvassing claims to have retired in this very term.
    const bool has_retired = report.retired_in > base.term &&
                             (report.retired_in != report.term || has_a_vote(base, node));
    return may_yet_know || has_retired || report.branch_elsewhere > base.term;
  };
  Nodes verified;
  for (const auto& [node, report] : reports) {
    if (report.verified) verified.push_back(node);
  }
  if (base.is_majority(verified) || std::ranges::none_of(reports, knows_better)) return false;
  RARE_PATH("term: a former roster is not revived");
  return true;
}

// All that lack nothing, and as few others as make a majority: the term waits for each of them.
// T9. If the verified are a majority, they make it. A verified one that was left out might never
// learn that a node's process has been succeeded, and would then form a term with the old one.
Nodes first_members(const Config& config, const Reports& reports) {
  std::vector<std::pair<std::uint64_t, NodeId>> candidates;
  Nodes verified;
  for (const NodeId node : config.replicas()) {
    if (const auto report = reports.find(node); report != reports.end()) {
      candidates.emplace_back(batches_lacking(report->second, config), node);
      if (report->second.verified) verified.push_back(node);
    }
  }
  std::ranges::sort(candidates);
  Nodes members;
  Nodes counted;
  for (const auto& [lacking, node] : candidates) {
    const bool counts = contains(verified, node) || !config.is_majority(verified);
    if (lacking > 0 && (!counts || !has_a_vote(config, node) || config.is_majority(counted)))
      continue;
    members.push_back(node);
    if (counts) counted.push_back(node);
  }
  std::ranges::sort(members);
  return members;
}

// I4. A disk of another branch counts as an empty one, which it will be once it sees the config.
Reports on_branch_of(const Config& base, Reports reports) {
  for (auto& [node, report] : reports) {
    const Term accepted = report.accepted ? report.accepted->term : Term{};
    if (base.continues({node, accepted}, report.branch)) continue;
    RARE_PATH("term: a reporter is of another branch");
    report = {.term = report.term,
              .retired_in = report.retired_in,
              .settled = end_of_time,
              .canvassing = report.canvassing,
              .branch_elsewhere = report.branch_elsewhere,
              .listed_on = report.listed_on};
  }
  return reports;
}

// T9. A process that only hung is still verified in its own eyes, though another has since voted
// for its node.
void distrust_the_succeeded(const Config& base, const Names& names, Reports& reports) {
  for (const auto& [node, incarnation] : names) {
    const auto found = reports.find(node);
    if (found == reports.end() || !found->second.accepted) continue;
    if (has_name(found->second.accepted->names, node, incarnation) &&
        std::ranges::count(base.names, node, &Name::node) != 0 &&
        !has_name(base.names, node, incarnation)) {
      found->second.verified = false;
    }
  }
}

bool are_enough(const Config& base, const Reports& reports, const Voters& voters,
                bool trust_disks) {
  if (!is_quorum(base, voters, trust_disks)) return false;
  // A replica that missed its Create would be the one bad disk that the new group can bear.
  const auto blank = [](const auto& each) { return !each.second.accepted; };
  return trust_disks || (!is_superseded(base, reports) &&
                         (!rests_on_trust(base, voters) || bear_out_the_trust(base, reports)) &&
                         (base.term != Term{} || std::ranges::none_of(reports, blank)));
}

// Once a majority has accepted that an archive is finished, no replica can have more of it.
bool is_finished_for_good(const Config& base, const Reports& reports) {
  Nodes holders;
  for (const auto& [node, report] : reports) {
    if (report.intact && report.accepted && report.accepted->term == base.term)
      holders.push_back(node);
  }
  return base.finished() && base.is_majority(holders);
}

// I8. A majority of the roster reports, and knows that the group has not moved elsewhere.
bool roster_stands(const Config& base, const Reports& reports) {
  Nodes reporters;
  for (const auto& [node, report] : reports) reporters.push_back(node);
  return base.is_majority(reporters) && !is_superseded(base, reports);
}

// I4. The abandoned branch has given out stream ids that no reporter knows of. And a reporter that
// was catching up may have copied a base from it, which all must then have.
void begin_branch(Config& config, Term term, const Reports& reports) {
  RARE_PATH("term: forced");
  Recovery recovery{term};
  const Instant cut_at = config.bound;
  for (const auto& [node, report] : reports) {
    if (!report.accepted) continue;
    recovery.heard.push_back({node, report.accepted->term});
    config.bound = std::max(config.bound, report.settled);
    if (report.base > cut_at) config.forgotten = std::max(config.forgotten, report.base);
  }
  // One with no config has told of no stream, but may have been copying from the others.
  for (const auto& [node, report] : reports) {
    if (!report.accepted && report.settled <= config.bound) recovery.heard.push_back({node});
  }
  recovery.bound = config.bound;
  config.recovery = std::move(recovery);
  config.streams_opened = std::max(config.streams_opened, term.counter);
}

// An earlier release leaves the branch out of the configs that it builds.
Recovery latest_branch_in(const Reports& reports) {
  Recovery recovery;
  for (const auto& [node, report] : reports) {
    recovery.term = std::max(recovery.term, report.branch.value_or(Term{}));
  }
  return recovery;
}

Instant latest_clock_in(const Reports& reports) {
  Instant clock = beginning_of_time;
  for (const auto& [node, report] : reports) clock = std::max(clock, report.clock);
  return clock;
}

}  // namespace

bool means_same(const Report& report, const Stream& stream) {
  const Stream* theirs = report.accepted ? report.accepted->find(stream.id) : nullptr;
  return theirs != nullptr && theirs->nonce == stream.nonce && theirs->floor == stream.floor;
}

std::uint64_t batches_lacking(const Report& report, const Config& config) {
  std::uint64_t lacking = report.intact ? 0 : 1;
  for (const Stream& stream : config.streams) {
    if (stream.slot == clock_slot) continue;
    const Report::Entry* entry = entry_for(report, stream.id);
    lacking +=
        stream.cut.count - std::min(stream.cut.count, entry != nullptr ? entry->held.count : 0);
  }
  return lacking;
}

Duration agreed_silence(const Reports& reports, NodeId proposer, StreamId stream) {
  Duration silence = Duration::max();
  for (const auto& [node, report] : reports) {
    const Report::Entry* entry = entry_for(report, stream);
    const Duration reported = entry != nullptr ? entry->silent_for : Duration{};
    silence = std::min(silence, node == proposer ? reported : 2 * reported);
  }
  return silence;
}

bool show_an_old_disk(const Reports& reports) {
  const Config* base = base_of(reports);
  const auto is_intact = [](const auto& each) { return each.second.intact; };
  return base != nullptr && std::ranges::count_if(reports, is_intact) > 1 &&
         lack_what_was_seen(*base, reports);
}

const Config* base_of(const Reports& reports) {
  const Config* base = nullptr;
  for (const auto& [node, report] : reports) {
    if (!report.intact || !report.accepted) continue;
    if (base == nullptr || report.accepted->term > base->term) base = &*report.accepted;
  }
  return base;
}

std::optional<Config> next_config(const Wedge& wedge, const Reports& all_reports,
                                  const Requests& requests, Circumstances circumstances,
                                  bool trust_disks, std::set<StreamId>* undecided) {
  const NodeId proposer = wedge.term.proposer;
  const Config* highest = base_of(all_reports);
  if (highest == nullptr || !all_reports.contains(proposer)) return {};
  std::optional<Config> refilled;
  if (trust_disks) refilled = requests.with_stand_ins(*highest, circumstances.present);
  const Config* base = refilled ? &*refilled : highest;
  if (!may_propose(*base, proposer)) return {};
  Reports reports = on_branch_of(*base, all_reports);
  distrust_the_succeeded(*base, wedge.names, reports);
  Voters voters;
  for (const auto& [node, report] : reports)
    voters.push_back({node, report.verified, report.intact});
  if (!are_enough(*base, reports, voters, trust_disks)) return {};

  Config config = *base;
  if (!config.recovery) config.recovery = latest_branch_in(reports);
  trim(config, reports);
  const bool in_doubt = settle_splits(config, *base, reports) == Splits::in_doubt;
  if (in_doubt && !trust_disks) {
    for (const Stream& stream : config.streams) {
      if (stream.split && undecided != nullptr) undecided->insert(stream.id);
    }
    return {};
  }
  raise_bound(config);
  const bool lacks_quorum =
      !are_enough(*highest, reports, voters, false) && !is_finished_for_good(*highest, reports);
  if (in_doubt || lacks_quorum) {
    begin_branch(config, wedge.term, reports);
    raise_level(config, circumstances, true);
    const Force force{.lacks_quorum = lacks_quorum,
                      .roster_stands = !in_doubt && roster_stands(*highest, reports),
                      .is_directory = circumstances.is_directory};
    if (!give_up_the_unknown(config, reports, requests.last_trust(), force)) return {};
  }
  forget_old_streams(config, reports);
  circumstances.silent_for = [&](StreamId stream) {
    return agreed_silence(reports, proposer, stream);
  };
  requests.apply(config, circumstances);
  note_labels_step(config, base->settings.labels_version, latest_clock_in(reports));
  config.term = wedge.term;
  config.names = wedge.names;
  if (!is_quorum(config, voters, trust_disks)) return {};  // Of a roster that this term adds.
  config.first_members = first_members(config, reports);
  CHECK(config.is_majority(config.first_members), "first members must be a majority");
  return config;
}

}  // namespace freezeframe::protocol
