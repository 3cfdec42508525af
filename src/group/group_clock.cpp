#include "group/group_clock.h"

#include <algorithm>

#include "base/check.h"
#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

Duration offset_of(Instant instant, Now now) {
  return instant.time_since_epoch() - now.steady.time_since_epoch();
}

Instant instant_at(Duration offset, Now now) {
  return Instant{now.steady.time_since_epoch() + offset};
}

bool is_a_time(Instant instant) { return instant > beginning_of_time && instant < end_of_time; }

}  // namespace

void GroupClock::on_hello(NodeId from, const Hello& hello) {
  Reading& reading = readings_[from];
  reading.in_hellos = hello.wall.has_value();
  if (hello.wall) hear(from, *hello.wall);
  if (std::exchange(reading.incarnation, hello.incarnation) != hello.incarnation) {
    reading.ceiling.reset();
    reading.ceiling_just_heard.reset();
  }
  if (is_a_time(hello.ceiling)) reading.ceiling_just_heard = hello.ceiling;
  reading.had_no_ceiling |= !is_a_time(hello.ceiling);
}

void GroupClock::on_row(NodeId from, const Row& row) {
  if (!readings_[from].in_hellos) hear(from, row.clock);
}

void GroupClock::hear(NodeId from, Instant wall) {
  if (is_a_time(wall)) readings_[from].just_heard = wall;
}

void GroupClock::on_create(const Create& create, Now now) {
  if (create.clock && is_a_time(*create.clock)) creator_ = offset_of(*create.clock, now);
}

void GroupClock::on_client_clock(Instant clock) {
  if (!ceiling_ && is_a_time(clock)) client_clock_ = clock;
}

void GroupClock::tell(Hello& hello) const {
  hello.wall = now_.wall;
  if (ceiling_) hello.ceiling = instant_at(*ceiling_, now_);
}

void GroupClock::advance(Now now) {
  now_ = now;
  bool news = false;
  for (auto& [node, reading] : readings_) {
    if (const auto ceiling = std::exchange(reading.ceiling_just_heard, std::nullopt))
      reading.ceiling = offset_of(*ceiling, now);
    if (!reading.just_heard) continue;
    reading.offset = offset_of(*std::exchange(reading.just_heard, std::nullopt), now);
    reading.at = now.steady;
    news = true;
  }
  if (news || !ceiling_) inherit(now);
  if (!state_.current || state_.current->settings.kind != DatasetKind::live) return;
  if (!ceiling_ && state_.working()) begin(now);
  if (ceiling_ && news) rise(now);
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

// Only from a run that shares a term with this one: a dead one's last Hello may be of any age.
void GroupClock::inherit(Now now) {
  const std::optional<Config>& config = state_.committed;
  if (!config || !has_name(config->names, state_.self, state_.incarnation)) return;
  std::optional<Duration> highest = ceiling_;
  std::size_t cold = 1;
  for (const auto& [node, reading] : readings_) {
    if (!has_name(config->names, node, reading.incarnation)) continue;
    highest = std::max(highest, reading.ceiling);
    cold += reading.had_no_ceiling ? 1 : 0;
  }
  if (highest && !ceiling_) set_first_ceiling(*highest, cold >= config->replicas().size(), now);
  ceiling_ = highest;
}

void GroupClock::set_first_ceiling(Duration offset, bool cold, Now now) {
  ceiling_ = offset;
  if (cold) claim_ = std::min(offset_of(now.wall, now), offset + timing::clocks_differ);
}

// C2. No replica has been running, so only the clocks can say for how long. One that is behind the
// frontier is plainly wrong. But if one says that less time has passed, the others may be.
void GroupClock::begin(Now now) {
  const Config& config = *state_.current;
  working_since_ = std::min(working_since_, now.steady);
  const std::vector<Duration> offsets = offsets_since(long_ago, now);
  const bool awaits_more = now.steady < working_since_ + timing::all_clocks_heard;
  if (offsets.size() < (awaits_more ? config.roster.size() : 2)) return;
  const Duration middle = offsets[offsets.size() - 2];
  const auto is_credible = [&](Duration offset) {
    return instant_at(offset, now) + config.settings.max_skew >= config.bound;
  };
  const Duration dissent = is_credible(offsets.front()) ? middle - offsets.front() : 0ns;
  const Instant time = instant_at(middle, now);
  // New machines may all have one wrong date. Only a client can show that the directory has.
  const bool passes_creator = creator_ && middle - timing::long_outage > *creator_ &&
                              client_clock_ < time - timing::long_outage;
  const bool disputed = !is_credible(middle) || passes_creator || is_disputed(time, dissent, now);
  // A clock that is plainly wrong does not second the other two, and a client's doubt is not ended
  // by the third going as wrong as they.
  const bool trusted = is_credible(offsets.front()) && !contradicted_;
  const Duration slack = trusted ? timing::long_outage : skew_allowed();
  const bool waits = disputed || lacks_a_witness(time, slack, now);
  client_clock_ = beginning_of_time;
  if (waits) {
    RARE_PATH("clock: a group starts in doubt");
    in_doubt_ = (disputed || contradicted_) && !awaits_more;
    return;
  }
  set_first_ceiling(middle, true, now);
}

// A client can settle a small difference. It may be on a wrong machine, so not a large one; except
// in a new group, which has no frontier to show that one clock was never set.
bool GroupClock::is_disputed(Instant time, Duration dissent, Now now) {
  if (dissent <= skew_allowed()) return false;
  const bool large = dissent > timing::clocks_differ && state_.current->bound > beginning_of_time;
  if (client_clock_ > time - dissent / 2) return large;
  contradicted_ |= is_a_time(client_clock_);
  return large || contradicted_ ||
         (now.steady - working_since_) / timing::jump_outlasted <
             std::min(dissent, timing::clocks_differ);
}

// Nodes that all boot with a wrong date take it for a long outage. A client may know better, and a
// time server may yet set them right.
bool GroupClock::lacks_a_witness(Instant time, Duration slack, Now now) {
  const Instant bound = state_.current->bound;
  if (bound == beginning_of_time || time <= bound + slack) return false;
  const auto agrees = [&](Instant clock) {
    return clock > time - slack && clock < time + timing::long_outage;
  };
  if (agrees(client_clock_) || agrees(awaited_)) return false;
  RARE_PATH("clock: an outage awaits a witness");
  contradicted_ |= client_clock_ >= bound && client_clock_ < time;
  const Duration waited = now.steady - working_since_;
  return contradicted_ || waited < std::min(time - bound - waited, timing::long_outage);
}

Duration GroupClock::skew_allowed() const {
  return std::max(state_.current->settings.max_skew, 2 * timing::jump_min);
}

// C3. Clocks that were behind do get set right, so a jump is followed once it has lasted.
void GroupClock::rise(Now now) {
  const std::vector<Duration> offsets = offsets_since(now.steady - timing::presence, now);
  const Duration agreed = offsets.size() < 2 ? *ceiling_ : offsets[offsets.size() - 2];
  ceiling_ = std::max(*ceiling_, std::min(agreed, claim_));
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

Now GroupClock::vouched(Now now) const {
  now.wall = ceiling_ ? std::min(now.wall, instant_at(*ceiling_, now)) : beginning_of_time;
  return now;
}

Now GroupClock::steadied(Now now) const {
  const bool jumped =
      ceiling_ && offset_of(now.wall, now) > std::max(*ceiling_, claim_) + timing::jump_min;
  return jumped ? vouched(now) : now;
}

Now GroupClock::middle(Now now) const {
  const std::vector<Duration> offsets = offsets_since(now.steady - timing::presence, now);
  if (offsets.size() < 3) return now;
  const Duration middle = offsets[offsets.size() - 2];
  if (std::chrono::abs(middle - offset_of(now.wall, now)) > timing::presence)
    now.wall = instant_at(middle, now);
  return now;
}

}  // namespace freezeframe::protocol
