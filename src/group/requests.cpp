#include "group/requests.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "group/absences.h"
#include "group/timing.h"
#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

// Past these, new requests are dropped, and their senders repeat them.
constexpr std::size_t opens_max = 4 * open_streams_max;
constexpr std::size_t amends_max = 32;

constexpr std::size_t former_rollups_max = 16;

// Each config has the owners of its streams, and must fit a message.
constexpr std::size_t owner_size_max = 2 << 10;

// Whatever grace an Open names, since it has not been judged.
constexpr Duration standby_awaited_max = 10s;

bool is_of_a_pair(const Open& open) { return open.after_silence && open.run == 0 && !open.side; }

void close(Stream& stream) {
  stream.closed = true;
  stream.claims = {};
  stream.found_absent = {};
}

Stream& open_stream(Config& config, Slot slot, Instant floor) {
  const StreamId id{++config.streams_opened};
  return config.streams.emplace_back(
      Stream{.id = id, .slot = slot, .floor = floor, .cut = {0, floor}});
}

// A sensor that another stream has is left out; the writer sees that in the config.
bool extend_claims(Config& config, Stream& stream, const std::vector<SensorId>& wanted) {
  std::vector<SensorId> free;
  std::ranges::copy_if(wanted, std::back_inserter(free),
                       [&](SensorId sensor) { return claimant_of(config, sensor) == nullptr; });
  const auto added = stream.claims.insert(stream.claims.end(), free.begin(), free.end());
  std::inplace_merge(stream.claims.begin(), added, stream.claims.end());
  return !free.empty();
}

// L2. Its floor is the bound, which no revision that is final can be past.
bool open_side_stream(Config& config, Nonce nonce, const Open& writer) {
  const Open open{.slot = side_slot(nonce), .side = true};
  if (nonce == Nonce{} || !config.has_side_streams() || config.find(nonce) != nullptr ||
      obstacle_to(open, config)) {
    return false;
  }
  RARE_PATH("term: side stream opened");
  Stream& stream = open_stream(config, open.slot, config.bound);
  stream.nonce = nonce;
  stream.grace = writer.grace;
  stream.owner = writer.owner;
  stream.writer = writer.writer;
  stream.side = true;
  stream.of_a_rival = writer.of_a_rival;
  return true;
}

// L1. A log from before side streams is rewritten no further than the bound, and with no logging
// stamps. So revisions begin there.
bool allow_side_streams(Config& config) {
  if (config.has_side_streams() || config.settings.kind != DatasetKind::live) return false;
  config.revisions_from = config.streams_opened == 0 ? beginning_of_time : config.bound;
  return true;
}

void note_claims(Config& config, Stream& stream, const Open& open, Instant started) {
  if (open.run == 0 && !open.after_silence)
    return note_found_absent(config, stream, open.past_arrivals);
  end_absences(config, stream, started);
}

bool apply_open(Config& config, const Open& open, std::optional<Duration> after_silence,
                const Circumstances& circumstances) {
  if (open.side) return open_side_stream(config, open.nonce, open);
  const Instant started = open.listens_since > Instant() ? open.listens_since - first_record_age_max
                                                         : beginning_of_time;
  if (const auto mine = std::ranges::find(config.streams, open.nonce, &Stream::nonce);
      mine != config.streams.end()) {
    if (mine->closed || !mine->takes_from(open.writer) ||
        !extend_claims(config, *mine, open.claims))
      return false;
    mine->hears_from = std::max(mine->hears_from, open.hears_from);
    note_claims(config, *mine, open, started);
    return true;
  }
  const Stream* latest = config.latest_in(open.slot);
  if (open.replaces != (latest != nullptr ? latest->id : StreamId{})) return false;
  if (obstacle_to(open, config)) return false;

  Instant floor = config.bound;
  if (latest != nullptr && !latest->closed) {
    if (after_silence && circumstances.silent_for(latest->id) < *after_silence) return false;
    RARE_PATH("term: takeover");
    if (config.settings.kind == DatasetKind::live) {
      floor = std::max(floor, latest->cut.seal);
      note_restart(config, *latest, started);
      begin_absence(config, *latest, open.still_absent);
    }
    close(*std::ranges::find(config.streams, latest->id, &Stream::id));
  }
  Stream& stream = open_stream(config, open.slot, floor);
  stream.nonce = open.nonce;
  stream.grace = open.grace;
  stream.owner = open.owner;
  stream.hears_from = open.hears_from;
  stream.answers_for_causes = open.answers_for_causes;
  stream.run = open.run;
  stream.writer = open.writer;
  stream.claims = open.claims;
  note_claims(config, stream, open, started);
  open_side_stream(config, open.with_side, open);
  return true;
}

bool begin_replacement(Config& config, Amend::Replace replace, const Circumstances& circumstances) {
  if (replace.after.value_or(config.replacements) != config.replacements ||
      !config.next_roster.empty() || !contains(config.roster, replace.leaving) ||
      contains(config.roster, replace.joining) || circumstances.proposer == replace.leaving) {
    return false;
  }
  ++config.replacements;
  config.next_roster = config.roster;
  std::ranges::replace(config.next_roster, replace.leaving, replace.joining);
  return true;
}

// R1. The newcomer has no vote until it has caught up: its empty disk would be the one bad disk
// that the new roster can bear. And the old roster goes only once the whole new one has accepted
// the joint config. A replica that stayed behind could revive it with the wiped one that left.
bool advance_replacement(Config& config, const Circumstances& circumstances) {
  if (config.next_roster.empty() || config.term != circumstances.accepted_by_next_roster ||
      !is_quorum({.roster = config.next_roster}, circumstances.present, false)) {
    return false;
  }
  if (config.joint) config.roster = std::exchange(config.next_roster, {});
  config.joint = !config.joint;
  return true;
}

bool amend_roster(Config& config, const Amend& amend, const Circumstances& circumstances) {
  if (amend.cancel_joining && contains(config.next_roster, *amend.cancel_joining) &&
      !contains(config.roster, *amend.cancel_joining)) {
    RARE_PATH("term: replacement cancelled");
    config.next_roster.clear();
    config.joint = false;
    return true;
  }
  return amend.replace && begin_replacement(config, *amend.replace, circumstances);
}

void note_former_rollup(Config& config, const Settings& next) {
  const Settings& last = config.settings;
  std::vector<FormerRollup>& former = config.former_rollups;
  if (!next.rollup) return former.clear();
  if (!last.rollup || !last.retention || config.bound <= beginning_of_time + *last.retention)
    return;
  const Instant due_through = config.bound - *last.retention;
  if (!former.empty() && former.back().due_through >= due_through) return;
  if (!former.empty() && former.back().step == *last.rollup) former.pop_back();
  if (former.size() == former_rollups_max) former.erase(former.begin());
  former.push_back({due_through, *last.rollup});
}

bool amend_dataset(Config& config, const Amend& amend) {
  bool changed = false;
  if (amend.settings && amend.settings->version > config.settings.version &&
      amend.settings->groups.size() >= config.settings.groups.size() &&
      amend.settings->kind == config.settings.kind && has_sane_durations(*amend.settings)) {
    note_former_rollup(config, *amend.settings);
    config.settings = *amend.settings;
    changed = true;
  }
  if (amend.finish && config.settings.kind == DatasetKind::archive && !config.finished()) {
    std::ranges::for_each(config.streams, close);
    config.bound = end_of_time;
    changed = true;
  }
  return changed;
}

// A closed clock stream holds no record, and the bound has what it sealed, so it is dropped.
bool tend_clock_stream(Config& config) {
  if (config.settings.kind != DatasetKind::live) return false;
  const auto is_clock = [](const Stream& stream) { return stream.slot == clock_slot; };
  const bool has_writer = std::ranges::any_of(config.streams, &Stream::writer_holds_frontier);
  if (has_writer) return std::erase_if(config.streams, is_clock) > 0;
  if (config.latest_in(clock_slot) != nullptr) return false;
  open_stream(config, clock_slot, config.bound).owner = "the clock";
  return true;
}

}  // namespace

bool has_sane_durations(const Settings& settings) {
  const auto sane = [](Duration span) {
    return span >= 0ns && span <= end_of_time.time_since_epoch();
  };
  return sane(settings.lateness) && sane(settings.max_skew) &&
         sane(settings.retention.value_or(0ns)) && sane(settings.rollup_retention.value_or(0ns)) &&
         (!settings.rollup || (*settings.rollup > 0ns && *settings.rollup <= 24h));
}

void close_abandoned(Config& config, Stream& stream) {
  begin_absence(config, stream, stream.claims);
  close(stream);
}

bool raise_level(Config& config, const Circumstances& circumstances, bool forced) {
  const auto is_upgraded = [&](NodeId node) {
    return contains(circumstances.upgraded, node) ||
           (forced && std::ranges::count(circumstances.present, node, &Voter::node) == 0);
  };
  if (config.level >= own_level || !std::ranges::all_of(config.replicas(), is_upgraded))
    return false;
  config.level = own_level;
  return true;
}

void Requests::add(Open open, Now now) {
  if (open.slot == clock_slot || open.nonce == Nonce{}) return;
  if (open.owner.size() > owner_size_max) open.owner.resize(owner_size_max);
  if (opens_.size() >= opens_max && !opens_.contains(open.nonce)) return;
  if (std::ranges::adjacent_find(open.claims, std::greater_equal()) != open.claims.end()) return;
  const Nonce nonce = open.nonce;
  silent_standbys_.erase(nonce);
  opens_[nonce] = {std::move(open), now.steady + timing::open_lifetime};
}

void Requests::add(const Finish& finish, Now now) {
  opens_.erase(finish.withdrawn);
  silent_standbys_.erase(finish.withdrawn);
  if (finishes_.size() < opens_max) {
    finishes_[{finish.stream, finish.withdrawn}] = {finish, now.steady + timing::request_lifetime};
  }
}

void Requests::add(const Amend& amend, Now now) {
  if (amend.trust_disks) {
    trust_until_ = now.steady + timing::trust_lifetime;
    trust_ = amend;
  }
  if (amends_.size() == amends_max) amends_.erase(amends_.begin());
  amends_.push_back({amend, now.steady + timing::request_lifetime});
}

bool Requests::is_needed_at_once(NodeId joining) const {
  return std::ranges::any_of(amends_, [joining](const Pending<Amend>& amend) {
    const std::optional<Amend::Replace>& replace = amend.request.replace;
    return replace && replace->joining == joining && replace->at_once;
  });
}

Config Requests::with_stand_ins(Config config, const Voters& present) const {
  Nodes up;
  for (const Voter& voter : present) up.push_back(voter.node);
  if (trust_.stand_ins.empty() || config.is_majority(up)) return config;
  config.next_roster.clear();
  config.joint = false;
  config.replacements += trust_.stand_ins.size();
  for (const Amend::Replace& each : trust_.stand_ins) {
    if (!contains(up, each.leaving) && !contains(config.roster, each.joining))
      std::ranges::replace(config.roster, each.leaving, each.joining);
  }
  return config;
}

void Requests::expire(Now now) {
  for (const auto& [nonce, open] : opens_) {
    const Open& lapsed = open.request;
    if (open.until > now.steady || !is_of_a_pair(lapsed) || silent_standbys_.size() >= opens_max)
      continue;
    silent_standbys_[nonce] = {
        {.replaces = lapsed.replaces, .hears_from = lapsed.hears_from},
        open.until - timing::open_lifetime + std::min(lapsed.grace, standby_awaited_max)};
  }
  std::erase_if(opens_, [&](const auto& entry) { return entry.second.until <= now.steady; });
  std::erase_if(silent_standbys_,
                [&](const auto& entry) { return entry.second.until <= now.steady; });
  std::erase_if(finishes_, [&](const auto& entry) { return entry.second.until <= now.steady; });
  std::erase_if(amends_, [&](const auto& pending) { return pending.until <= now.steady; });
}

bool Requests::apply(Config& config, const Circumstances& circumstances) const {
  bool changed = allow_side_streams(config);
  changed |= raise_level(config, circumstances, false);
  changed |= close_streams(config, circumstances);
  // Of a pair, the one that has been hearing its sensors for longer has the first turn. Otherwise
  // the one that asked last has, since the other may be its dead forerunner.
  std::vector<const Pending<Open>*> opens;
  opens.reserve(opens_.size());
  for (const auto& [nonce, open] : opens_) opens.push_back(&open);
  std::ranges::stable_sort(opens, [](const auto* one, const auto* other) {
    return std::tie(one->request.hears_from, other->until) <
           std::tie(other->request.hears_from, one->until);
  });
  for (const auto* open : opens) {
    if (gives_way(open->request, config)) continue;
    changed |= apply_open(config, open->request, silence_before(open->request), circumstances);
  }
  // A sensor that nobody has claimed may have late records, or records in a spool.
  config.sensors_claimed = std::max(config.sensors_claimed, circumstances.sensors_listed);
  for (const Stream& stream : config.streams) {
    if (stream.claims.empty()) continue;
    config.sensors_claimed =
        std::max(config.sensors_claimed, std::uint64_t{raw(stream.claims.back())} + 1);
  }
  // One step of a replacement at a time: each must be built on a majority of the last.
  bool roster_changed = advance_replacement(config, circumstances);
  for (const auto& amend : amends_) {
    changed |= amend_dataset(config, amend.request);
    roster_changed = roster_changed || amend_roster(config, amend.request, circumstances);
  }
  changed |= tend_clock_stream(config);
  return changed || roster_changed;
}

bool Requests::close_streams(Config& config, const Circumstances& circumstances) const {
  bool changed = false;
  for (Stream& stream : config.streams) {
    if (stream.closed || stream.slot == clock_slot) continue;
    const bool silent = closes_if_silent(stream, config) &&
                        circumstances.silent_for(stream.id) >= stream.grace &&
                        !awaits_standby(stream, config);
    if (silent) RARE_PATH("term: silent stream closed");
    const auto finish = finishes_.find({stream.id, {}});
    const bool finished = finish != finishes_.end() || finishes_.contains({{}, stream.nonce});
    if ((silent || finished) && config.settings.kind == DatasetKind::live) {
      begin_absence(config, stream,
                    !finished || leaves_nobody(stream) ? stream.claims
                    : finish != finishes_.end()        ? finish->second.request.still_absent
                                                       : stream.found_absent);
    }
    if (silent || finished || stream.split) {
      close(stream);
      changed = true;
    }
  }
  return changed;
}

// A script is expected to end, but a named gateway is not.
bool Requests::leaves_nobody(const Stream& stream) const {
  if (stream.run != 0) return true;
  return stream.hears_from != beginning_of_time &&
         std::ranges::none_of(opens_, [&](const auto& each) {
           return each.second.request.slot == stream.slot && each.first != stream.nonce;
         });
}

// Each of a pair has a grace of its own. Closing the stream would let the frontier pass what its
// standby has heard, so it is left to be taken over.
bool Requests::awaits_standby(const Stream& stream, const Config& config) const {
  const auto is_silent = [&](const auto& entry) {
    return entry.second.request.replaces == stream.id;
  };
  const auto takes_over = [&](const auto& entry) {
    const Open& open = entry.second.request;
    return is_of_a_pair(open) && open.slot == stream.slot && open.replaces == stream.id &&
           silence_before(open) <= stream.grace && config.find(open.nonce) == nullptr &&
           !obstacle_to(open, config);
  };
  return std::ranges::any_of(silent_standbys_, is_silent) ||
         std::ranges::any_of(opens_, takes_over);
}

// One that waits a whole grace may lack records. So it also waits out the grace of another that has
// heard more, whose Open may only have been lost. But once the stream is closed nothing holds the
// frontier for that other, and the wait would only make this one's records late too.
bool Requests::gives_way(const Open& open, const Config& config) const {
  const Stream* replaced = config.find(open.replaces);
  if (replaced == nullptr || replaced->closed) return false;
  const auto has_heard_more = [&](const auto& entry) {
    const Open& other = entry.second.request;
    return other.replaces == open.replaces && other.hears_from < open.hears_from;
  };
  return is_of_a_pair(open) && open.after_silence >= open.grace &&
         std::ranges::any_of(silent_standbys_, has_heard_more);
}

// A standby does not go before the other of its pair if that one has heard more, however their
// patiences were last told.
std::optional<Duration> Requests::silence_before(const Open& open) const {
  std::optional<Duration> silence = open.after_silence;
  if (!silence) return silence;
  for (const auto& [nonce, other] : opens_) {
    const Open& rival = other.request;
    if (rival.slot == open.slot && rival.replaces == open.replaces &&
        rival.hears_from < open.hears_from) {
      silence = std::max(silence, rival.after_silence);
    }
  }
  // One that waits for no silence knows the writer to be alive.
  if (!is_of_a_pair(open) || silence == 0ns) return silence;
  return std::max(*silence, std::min(allowance_(open.replaces), open.grace / 2));
}

Duration Requests::patience_with(const Stream& stream) const {
  Duration patience = stream.grace;
  for (const auto& [nonce, open] : opens_) {
    if (open.request.replaces == stream.id && open.request.after_silence) {
      patience = std::min(patience, silence_before(open.request).value_or(patience));
    }
  }
  return patience;
}

}  // namespace freezeframe::protocol
