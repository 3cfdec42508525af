#include "group/group_clock.h"

#include <algorithm>

#include "base/check.h"
#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// A thread may wait for a core between its readings of the two clocks.
constexpr Duration leap_slack = 100ms;

Instant instant_at(Duration offset, Now now) {
  return Instant{now.steady.time_since_epoch() + offset};
}

bool is_a_time(Instant instant) { return instant > beginning_of_time && instant < end_of_time; }

bool is_an_uptime(Duration uptime) {
  return uptime > -std::chrono::years(50) && uptime < std::chrono::years(50);
}

}  // namespace

void GroupClock::on_hello(NodeId from, const Hello& hello) {
  Reading& reading = readings_[from];
  reading.committed = hello.committed;
  if (hello.wall && is_a_time(*hello.wall)) reading.just_heard = hello.wall;
  if (std::exchange(reading.incarnation, hello.incarnation) != hello.incarnation) {
    reading.ceiling.reset();
    reading.ceiling_just_heard.reset();
    reading.recalled.reset();
    reading.recalled_just_heard.reset();
    reading.uptime.reset();
  }
  if (hello.uptime && is_an_uptime(*hello.uptime)) reading.uptime_just_heard = hello.uptime;
  if (!hello.uptime) reading.uptime.reset();
  reading.offset_max.reset();
  for (const UptimeEcho& echo : hello.echoes) {
    if (echo.node == state_.self && echo.incarnation == state_.incarnation && hello.wall &&
        is_a_time(*hello.wall) && is_an_uptime(echo.uptime)) {
      reading.offset_max = hello.wall->time_since_epoch() - echo.uptime;
    }
  }
  if (is_a_time(hello.ceiling)) reading.ceiling_just_heard = hello.ceiling;
  if (is_a_time(hello.recalled_ceiling)) reading.recalled_just_heard = hello.recalled_ceiling;
}

void GroupClock::on_create(const Create& create) { made_untimed_ = !create.clock; }

void GroupClock::on_client_clock(Peer from, Instant clock) {
  if (is_node(from) || !is_a_time(clock)) return;
  if (lacks_a_ceiling()) witnesses_.hear(from, clock);
  // A group with no sensors has no writer to go by, and no record that a reader could make late.
  if (state_.current && state_.current->settings.idle) hear_leader(from, clock);
}

// Only its own word or its silence takes a leader's back.
void GroupClock::hear_leader(Peer from, Instant clock) {
  if (!ceiling_ || !state_.current) return;
  clock = std::clamp(clock, beginning_of_time, end_of_time);
  const Instant shown = leader_.just_heard.value_or(instant_at(leader_.offset, now_));
  const bool is_wild = clock > instant_at(*ceiling_, now_) + skew_allowed() + timing::presence;
  if (from != leader_.client &&
      (is_wild || (clock <= shown && now_.steady < leader_.at + timing::presence))) {
    return;
  }
  leader_.client = from;
  leader_.just_heard = clock;
}

// C5. No clock that is right shows a time that has yet to come, so these wall clocks are wrong.
bool GroupClock::keeps_its_time(Now now) const {
  if (!ceiling_ || !state_.current || has_leapt_ ||
      now.steady >= leader_.at + timing::witness_stays) {
    return false;
  }
  const Duration skew = skew_allowed();
  return leader_.offset > offset_of(now.wall, now) + skew &&
         leader_.offset >= kept_offset() - skew - state_.current->settings.lateness &&
         leader_.offset <= kept_offset() + skew && !end_of_leap_second(now);
}

void GroupClock::on_time_of_siblings(Instant time, Now now) {
  if (is_a_time(time) && lacks_a_ceiling()) of_siblings_ = offset_of(time, now);
}

void GroupClock::on_writer_clock(Peer from, StreamId stream, Instant clock) {
  if (!lacks_a_ceiling()) return hear_leader(from, clock);
  on_client_clock(from, clock);
  if (state_.committed && state_.committed->find(stream) != nullptr) writers_heard_.insert(stream);
}

bool GroupClock::lacks_a_ceiling() const {
  const Config* config = state_.latest();
  return !ceiling_ && (config == nullptr || config->settings.kind == DatasetKind::live);
}

void GroupClock::tell(Hello& hello) const {
  hello.wall = now_.wall;
  if (ceiling_) hello.ceiling = instant_at(*ceiling_, now_);
  if (!lacks_a_ceiling() || now_.steady == long_ago) return;
  if (recalled_) hello.recalled_ceiling = instant_at(*recalled_, now_);
  hello.uptime = now_.steady.time_since_epoch();
  for (const auto& [node, reading] : readings_) {
    if (reading.uptime)
      hello.echoes.push_back({node, reading.incarnation, *hello.uptime + *reading.uptime});
  }
}

// None, unless this is the last second of a day, and the clock has stepped back a second into it.
std::optional<Instant> GroupClock::end_of_leap_second(Now now) const {
  if (now_.steady == long_ago || !is_a_time(now.wall)) return std::nullopt;
  const Instant midnight = std::chrono::ceil<std::chrono::days>(now.wall + 1ns);
  if (midnight - now.wall > 1s) return std::nullopt;
  const Duration step = offset_of(now_.wall, now_) - offset_of(now.wall, now);
  const bool has_leapt = leap_ends_ == midnight || std::chrono::abs(step - 1s) < leap_slack;
  return has_leapt ? std::optional(midnight) : std::nullopt;
}

// Writers had sealed up to midnight before the step, and their batches must not be called early.
Instant GroupClock::standing_through_a_leap(Now now) const {
  const std::optional<Instant> midnight = end_of_leap_second(now);
  return midnight ? *midnight - 1ns : now.wall;
}

void GroupClock::advance(Now now) {
  leap_ends_ = end_of_leap_second(now);
  now_ = now;
  if (ceiling_) surplus_ = std::clamp(*ceiling_ - offset_of(now.wall, now), 0ns, surplus_);
  has_leapt_ =
      ceiling_ &&
      (leap_ends_ || (has_leapt_ && offset_of(now.wall, now) < kept_offset() - timing::jump_min));
  if (const auto clock = std::exchange(leader_.just_heard, std::nullopt))
    std::tie(leader_.offset, leader_.at) = std::pair(offset_of(*clock, now), now.steady);
  bool news = false;
  for (auto& [node, reading] : readings_) {
    if (const auto ceiling = std::exchange(reading.ceiling_just_heard, std::nullopt))
      reading.ceiling = offset_of(*ceiling, now);
    if (const auto recalled = std::exchange(reading.recalled_just_heard, std::nullopt))
      reading.recalled = offset_of(*recalled, now);
    if (const auto uptime = std::exchange(reading.uptime_just_heard, std::nullopt))
      reading.uptime = *uptime - now.steady.time_since_epoch();
    if (!reading.just_heard) continue;
    reading.offset = offset_of(*std::exchange(reading.just_heard, std::nullopt), now);
    reading.at = now.steady;
    news = true;
  }
  witnesses_.advance(now);
  if (news || !ceiling_) inherit();
  if (!state_.current || state_.current->settings.kind != DatasetKind::live) return;
  if (!ceiling_ && state_.working()) begin(now);
  if (ceiling_ && news) rise(now);
  if (ceiling_ && news) note_clocks_beneath(now);
  in_doubt_ = in_doubt_ && !ceiling_;
}

std::vector<Duration> GroupClock::offsets_since(Uptime since, Now now) const {
  std::vector<Duration> offsets{offset_of(now.wall, now)};
  for (const auto& [node, reading] : readings_) {
    if (reading.offset && reading.at >= since && state_.current &&
        contains(state_.current->roster, node)) {
      offsets.push_back(*reading.offset);
    }
  }
  std::ranges::sort(offsets);
  return offsets;
}

// A ceiling that a slow link set too low would outvote right gateways. So a peer is taken to have
// this replica's own clock, if a round trip allows that.
std::vector<Duration> GroupClock::offsets_at_a_start(Now now) const {
  const Duration own = offset_of(now.wall, now);
  std::vector<Duration> offsets{own};
  for (const auto& [node, reading] : readings_) {
    if (!reading.offset || !contains(state_.current->roster, node)) continue;
    const bool may_agree = reading.offset_max && own > *reading.offset &&
                           own <= *reading.offset_max + timing::jump_min &&
                           own <= *reading.offset + timing::hello_delay_max;
    offsets.push_back(may_agree ? own : *reading.offset);
  }
  std::ranges::sort(offsets);
  return offsets;
}

// Only from a run that shares a term with this one: a dead one's last Hello may be of any age. That
// Hello is enough to get it a name, so it must also have reported to the term, or have heard of it.
void GroupClock::inherit() {
  const std::optional<Config>& config = state_.committed;
  if (!config || !has_name(config->names, state_.self, state_.incarnation)) return;
  for (const auto& [node, reading] : readings_) {
    if (has_name(config->names, node, reading.incarnation) &&
        (contains(config->first_members, node) || reading.committed >= config->term)) {
      ceiling_ = std::max(ceiling_, reading.ceiling);
    }
  }
  // A peer's has lost the time of its trip.
  if (ceiling_) ceiling_ = std::max(ceiling_, recalled_);
}

bool GroupClock::may_yet_inherit() const {
  return std::ranges::any_of(readings_, [this](const auto& each) {
    return each.second.ceiling &&
           has_name(state_.current->names, each.first, each.second.incarnation);
  });
}

std::optional<Duration> GroupClock::highest_recalled() const {
  std::optional<Duration> highest = recalled_;
  for (const auto& [node, reading] : readings_) {
    if (contains(state_.current->roster, node)) highest = std::max(highest, reading.recalled);
  }
  return highest;
}

// C2. No replica has been running, so only the clocks can say for how long. One that is behind the
// frontier is plainly wrong. But if one says that less time has passed, the others may be. So does
// the monotonic clock of a machine that has stayed up.
void GroupClock::begin(Now now) {
  const Config& config = *state_.current;
  working_since_ = std::min(working_since_, now.steady);
  const std::vector<Duration> offsets = offsets_at_a_start(now);
  const bool awaits_more = now.steady < working_since_ + timing::all_clocks_heard;
  if (offsets.size() < (awaits_more ? config.roster.size() : 2)) return;
  if (awaits_more && may_yet_inherit()) return;
  const Duration middle = offsets[offsets.size() - 2];
  if (middle_since_ == never || std::chrono::abs(middle - middle_) > skew_allowed()) {
    std::tie(middle_, middle_since_) = std::pair(middle, now.steady);
    dissent_.reset();
  }
  const std::optional<Duration> recalled = highest_recalled();
  const bool has_jumped =
      recalled && middle > *recalled + skew_allowed() && !has_outlasted(middle - *recalled, now);
  outrun_ = has_jumped ? recalled : std::nullopt;
  const bool disputed = has_jumped || is_disputed(middle, offsets.front(), now);
  if (disputed || !is_borne_out(middle, now)) {
    RARE_PATH("clock: a group starts in doubt");
    const auto word = witness() ? witness() : witnesses_.latest();
    if (word && word->offset < middle - skew_allowed())
      dissent_ = {word->client, middle - word->offset};
    in_doubt_ = (disputed || dissent_) && !awaits_more;
    borne_out_.reset();
    return;
  }
  // Hellos that were delayed would set the ceiling too low, so fresher ones are awaited. If it is
  // this clock that is ahead, a peer begins, or this replica once a round trip shows that peer's.
  if (!borne_out_) borne_out_ = {middle, now.steady};
  borne_out_->greatest = std::max(borne_out_->greatest, middle);
  if (awaits_more && !has_heard_its_writers()) return;
  const auto is_surely_middle = [&](const auto& each) {
    const Reading& reading = each.second;
    return reading.offset == middle &&
           (!reading.uptime ||
            (reading.offset_max && *reading.offset_max <= middle + skew_allowed()));
  };
  if (offset_of(now.wall, now) <= middle + timing::jump_min) {
    ceiling_ = middle;
  } else if (now.steady >= borne_out_->since + timing::all_clocks_heard &&
             std::ranges::any_of(readings_, is_surely_middle)) {
    ceiling_ = borne_out_->greatest;
  }
  if (ceiling_) ceiling_ = std::max(ceiling_, recalled);
}

// Any client that is not plainly wrong may know better than all the others. A new group has no
// frontier to show which clocks were never set, so there the latest counts.
std::optional<Witnesses::Word> GroupClock::witness() const {
  const Config& config = *state_.current;
  if (config.bound == beginning_of_time) return witnesses_.latest();
  return witnesses_.earliest_from(
      offset_of(config.bound - config.settings.max_skew, {.steady = working_since_}));
}

// By the least of the nodes' clocks. A client can settle a small difference. It may be on a wrong
// machine, so not a large one, except in a new group.
bool GroupClock::is_disputed(Duration middle, Duration least, Now now) const {
  const Config& config = *state_.current;
  const auto is_credible = [&](Duration offset) {
    return instant_at(offset, now) + config.settings.max_skew >= config.bound;
  };
  if (!is_credible(middle)) return true;
  const Duration dissent = middle - least;
  if (!is_credible(least) || dissent <= skew_allowed()) return false;
  if (dissent > timing::clocks_differ && config.bound > beginning_of_time) return true;
  const auto word = witness() ? witness() : witnesses_.latest();
  if (word && word->offset > middle - dissent / 2) return false;
  return witness() || !has_outlasted(std::min(dissent, timing::clocks_differ), now);
}

// Nodes that all boot with a wrong time take it for a long outage. So whatever part of that no
// client bears out is a jump, and is followed as any other (C3).
bool GroupClock::is_borne_out(Duration middle, Now now) const {
  const Instant bound = state_.current->bound;
  const bool is_new = bound == beginning_of_time;
  if (is_new && made_untimed_) return true;
  const auto is_near = [&](Duration offset) {
    return offset >= middle - skew_allowed() || has_outlasted(middle - offset, now);
  };
  if (const auto word = witness()) return is_near(word->offset);
  RARE_PATH("clock: an outage awaits a witness");
  const auto latest = witnesses_.latest();
  // A group that no writer uses may hear no client at all.
  if (!latest && of_siblings_ && is_near(*of_siblings_)) return true;
  return (latest && is_near(latest->offset)) ||
         (!is_new && is_near(offset_of(bound, {.steady = working_since_})));
}

bool GroupClock::has_outlasted(Duration difference, Now now) const {
  return (now.steady - middle_since_) / timing::jump_outlasted >= difference;
}

// They hold the frontier in any case, and may not be as quick as a command on a node's machine.
bool GroupClock::has_heard_its_writers() const {
  return std::ranges::all_of(state_.current->streams, [this](const Stream& stream) {
    return !stream.writer_holds_frontier() || writers_heard_.contains(stream.id);
  });
}

Duration GroupClock::skew_allowed() const {
  return std::max(state_.current->settings.max_skew, 2 * timing::jump_min);
}

// C3. Clocks that were behind do get set right, so a jump is followed once it has lasted.
void GroupClock::rise(Now now) {
  const std::vector<Duration> offsets = offsets_since(now.steady - timing::presence, now);
  Duration agreed = *ceiling_;
  if (offsets.size() >= 2) {
    // A far peer's clock seems slow by the time of its trip, which must not keep the ceiling low.
    const Duration second = offsets[offsets.size() - 2];
    agreed = std::clamp(offset_of(now.wall, now), second, second + state_.round_trip / 2);
  }
  if (agreed <= *ceiling_) {
    passed_since_ = never;
    return;
  }
  if (passed_since_ == never) {
    passed_since_ = now.steady;
    passed_by_ = Duration::max();
  }
  passed_by_ = std::min(passed_by_, agreed - *ceiling_);
  if ((now.steady - passed_since_) / timing::jump_outlasted < passed_by_) return;
  *ceiling_ += passed_by_;
  passed_since_ = never;
}

// The ceiling itself never falls. But after a leap second, say, it is no longer the time, and a
// later step back has to be judged from where the clocks have settled.
void GroupClock::note_clocks_beneath(Now now) {
  const std::vector<Duration> offsets = offsets_since(now.steady - timing::presence, now);
  const Duration beneath_by = kept_offset() - offsets.back();
  const bool are_beneath = beneath_by > timing::jump_min;
  const bool all_say_so = are_beneath && offsets.size() > 2 && !keeps_its_time(now);
  beneath_since_ = all_say_so ? std::min(beneath_since_, now.steady) : never;
  if (!all_say_so || (now.steady - beneath_since_) / timing::jump_outlasted < beneath_by) return;
  surplus_ += beneath_by;
  beneath_since_ = never;
}

Instant GroupClock::kept(Now now) const {
  return ceiling_ ? instant_at(kept_offset(), now) : beginning_of_time;
}

std::optional<Instant> GroupClock::outrun(Now now) const {
  return in_doubt_ && outrun_ ? std::optional(instant_at(*outrun_, now)) : std::nullopt;
}

Now GroupClock::vouched(Now now) const {
  if (keeps_its_time(now)) return {kept(now), now.steady};
  now.wall = ceiling_ ? std::min(standing_through_a_leap(now), instant_at(*ceiling_, now))
                      : beginning_of_time;
  return now;
}

Now GroupClock::steadied(Now now) const {
  const bool jumped = ceiling_ && offset_of(now.wall, now) > *ceiling_ + timing::jump_min;
  return jumped || keeps_its_time(now) ? vouched(now) : now;
}

// A time service may have stepped every clock, the writer's too. Its batches then wait for the
// ceiling. To close its stream would make its records late until the ceiling has followed.
Now GroupClock::tolerated(Now now) const {
  const Now steady = steadied(now);
  if (now.wall - timing::jump_waited_out > steady.wall || steady.wall > now.wall) return steady;
  now.wall = standing_through_a_leap(now);
  return now;
}

Now GroupClock::shown(Now now) const { return lacks_a_ceiling() ? vouched(now) : steadied(now); }

Now GroupClock::middle(Now now) const {
  const std::vector<Duration> offsets = offsets_since(now.steady - timing::presence, now);
  if (offsets.size() < 3) return now;
  const Duration middle = offsets[offsets.size() - 2];
  if (std::chrono::abs(middle - offset_of(now.wall, now)) > timing::presence)
    now.wall = instant_at(middle, now);
  return now;
}

}  // namespace freezeframe::protocol
