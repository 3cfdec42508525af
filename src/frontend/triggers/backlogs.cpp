#include "frontend/triggers/backlogs.h"

#include <map>

#include "client/event_walk.h"
#include "client/moved_sensors.h"
#include "frontend/triggers/timing.h"
#include "log/spans.h"

namespace freezeframe::triggers {
namespace {

// By sensor: the span (from, to] of its late records.
using Backlogs = std::map<SensorId, Hold>;

// Adds those that were logged after that instant, up to `through` or a change of labels. Gives
// which.
Result<Instant> add_backlogs(Reader& reader, const Trigger& trigger, Instant after, Instant through,
                             Backlogs& backlogs) {
  ReadOptions options{.filter = trigger.filter,
                      .wait = timing::patience,
                      .derive = trigger.derive,
                      .classes = trigger.classes,
                      .allows_unmatched = true};
  const auto choose = [&] {
    return ReaderInside::of(reader).choose_for_conditions(through, options, {&trigger.condition, 1},
                                                          reads::Kin::all);
  };
  // The groups have then vouched for the catalogue.
  TRY(choose());
  through = reads::end_of_labels(*reader.dataset(), after, through);
  options.sensors = TRY(choose())->sensors;
  if (options.sensors->empty()) return through;
  options.derive.clear();
  options.counts = true;
  options.names_at = options.classes_at = options.revision = through;
  options.logged_after = after;
  // Nothing around an older one could be held.
  const std::optional<Duration> retention = reader.dataset()->retention;
  const Instant from =
      retention ? std::max(after - *retention, beginning_of_time) : beginning_of_time;
  TRY(reader.rejected(
      from, reads::last_instant - 1ns, options, [&](const Records& page, auto) -> Result<> {
        for (std::size_t row = 0; row < page.size(); ++row) {
          const Instant at = page.stamp[row];
          Hold& span = backlogs.try_emplace(page.sensor[row], Hold{at - 1ns, at}).first->second;
          span = {std::min(span.from, at - 1ns), std::max(span.to, at)};
        }
        return {};
      }));
  return through;
}

// The retention goes on meanwhile, so each further try leaves it a greater lead.
Result<> check_span(Reader& reader, const Trigger& trigger, Hold span, ReadOptions options,
                    Bursts& bursts) {
  options = TRY(reader.with_revision(span.to, options));
  for (Duration lead = 10ms; span.from < span.to; span.from += lead, lead *= 2) {
    reads::EventWalk walk(reader, span.from, {trigger.condition}, options,
                          reads::EventWalk::Manner::watching);
    Result<> read = walk.read_to(span.to, [&](std::span<const Event> events) -> Result<> {
      for (const Event& event : events) {
        if (event.begins && (event.flags & flag::late) != 0) add_to_bursts(event, trigger, bursts);
        span.from = event.stamp;
      }
      return {};
    });
    if (read || read.error().code != ErrorCode::expired) return read;
  }
  return {};
}

}  // namespace

Result<Bursts> find_late_firings(Reader& reader, const Trigger& trigger, Instant after,
                                 Instant through) {
  Backlogs backlogs;
  while (after < through) after = TRY(add_backlogs(reader, trigger, after, through, backlogs));
  std::vector<Hold> spans;
  for (const auto& [sensor, span] : backlogs) spans.push_back(span);
  std::vector<Hold> lost;
  for (const LostSpan& span : reader.dataset()->lost_spans())
    lost.push_back({span.after, span.through});
  Bursts bursts;
  for (const Hold& span : storage::without(storage::merged(spans), storage::merged(lost))) {
    ReadOptions options{.sensors = std::vector<SensorId>(),
                        .wait = timing::patience,
                        .with_late = true,
                        .derive = trigger.derive};
    for (const auto& [sensor, own] : backlogs) {
      if (own.from < span.to && span.from < own.to) options.sensors->push_back(sensor);
    }
    TRY(check_span(reader, trigger, span, std::move(options), bursts));
  }
  return bursts;
}

}  // namespace freezeframe::triggers
