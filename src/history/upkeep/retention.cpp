#include "history/upkeep/retention.h"

#include <algorithm>
#include <utility>

#include "group/absences.h"
#include "history/timing.h"

namespace freezeframe::storage {

Retention::Rules Retention::rules_of(const Settings& settings) {
  const bool live = settings.kind == DatasetKind::live;
  // A finished archive's frontier is plus infinity, so any retention would expire all of it.
  return {settings.version,
          live,
          live ? settings.retention : std::nullopt,
          merged(settings.holds),
          settings.rollup,
          settings.rollup_retention,
          settings.unchecked_from,
          merged(settings.rollup_holds)};
}

void Retention::set(const Settings& settings) {
  if (settings.version >= version()) committed_ = rules_of(settings);
}

void Retention::note_absences(const Config& config) {
  ended_absences_.clear();
  protocol::for_each_absence(config, [this](const auto&, const Hold& span) {
    if (span.to != end_of_time) ended_absences_.push_back(span);
  });
}

void Retention::press(const Settings* latest) {
  if (latest == nullptr) return pressed_.reset();
  if (!pressed_ || pressed_->version != latest->version) pressed_ = rules_of(*latest);
}

// An outage is left out, so that the operator's word of it comes before anything is deleted. But a
// full disk stalls the frontier, and would then never be freed.
void Retention::count(Instant stable, Instant others_stable, Uptime now) {
  if (!rules().live || (stable <= stable_ && !pressed_)) return;
  const Uptime before = std::exchange(counted_to_, now);
  if (before >= now - timing::count_step_max) ages_.count += now - before;
  stable_ = stable;
  ages_.note(pressed_ ? stable : std::min(stable, others_stable));
}

void Retention::inherit(const Base& base) {
  const std::uint64_t version = ages_.settings_version;
  ages_ = base.ages.value_or(Ages::of_base_at(base.at()));
  ages_.settings_version = std::max(ages_.settings_version, version);
  counted_to_ = long_ago;  // The peer has counted the time since.
}

void Retention::heed(const Base& base) {
  if (!base.ages) return;
  ages_.settings_version = std::max(ages_.settings_version, base.ages->settings_version);
}

Instant Retention::expiry_after(const std::optional<Duration>& span, Instant stable) const {
  if (!span || is_outdated()) return beginning_of_time;
  const Instant aged = ages_.older_than(*span);
  // Else a backlog would expire while it is still being worked off.
  return pressed_ || stable - aged >= *span ? aged : stable - *span;
}

// E2. A disk that is short of room waits for the triggers only through a brief outage.
Instant Retention::unchecked_from() const {
  constexpr Duration wait_max = 30s;
  if (!pressed_ || !rules().span) return rules().unchecked_from;
  return std::max(rules().unchecked_from, ages_.older_than(*rules().span + wait_max));
}

Instant Retention::expiry(Instant stable) const {
  return std::min(expiry_after(rules().span, stable), unchecked_from());
}

Instant Retention::rollup_expiry(Instant stable) const {
  if (rules().live && !rollup() && !is_outdated()) return end_of_time;
  return expiry_after(rules().rollup_span, stable);
}

Spans Retention::held_rollups() const {
  if (is_outdated()) return {{beginning_of_time, end_of_time}};
  return rollup() ? rules().rollup_holds : Spans();
}

Spans Retention::spans_in_force(const Base& peers) const {
  const Ages theirs = peers.ages.value_or(Ages::of_base_at(peers.at()));
  if (!rules().span || is_outdated() || rules().version < theirs.settings_version)
    return {{beginning_of_time, end_of_time}};
  const Instant aged = std::max(ages_.older_than(*rules().span), theirs.older_than(*rules().span));
  return either(holds(),
                {{std::max(std::min(aged, unchecked_from()), beginning_of_time), end_of_time}});
}

Spans Retention::spans_for_holds() const {
  std::vector<Hold> spans = holds();
  for (const Hold& absence : ended_absences_) {
    const auto hold = std::ranges::upper_bound(holds(), absence.from, {}, &Hold::to);
    if (hold != holds().end() && hold->to < absence.to) spans.push_back({absence.to, absence.to});
  }
  return merged(std::move(spans));
}

// The retention may have grown since the horizon passed a hold that is now dropped.
Spans Retention::spans_to_keep(const Base& base) const {
  if (is_outdated()) return base.kept;
  Spans spans = spans_for_holds();
  spans.push_back({std::max(expiry(stable_), beginning_of_time), end_of_time});
  return spans;
}

Duration Retention::stride() const {
  return std::clamp<Duration>(rules().span.value_or(Duration::max()) / 8, 1ns,
                              timing::brief_retention);
}

bool Retention::has_outrun(const Base& base) const {
  const Duration saved = base.ages ? base.ages->count : 0ns;
  return std::chrono::abs(ages_.count - saved) >= std::max(stride(), timing::slow_tick);
}

Ages Retention::ages_to_save() const {
  Ages ages = ages_;
  ages.settings_version = std::max(ages.settings_version, version());
  return ages;
}

bool Retention::is_brief() const {
  return rules().span && *rules().span <= timing::brief_retention;
}

}  // namespace freezeframe::storage
