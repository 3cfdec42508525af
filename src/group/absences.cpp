#include "group/absences.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <tuple>
#include <utility>

#include "log/spans.h"

namespace freezeframe::protocol {
namespace {

// Every term writes the config to disk, so both lists are bounded. The former absences also have
// room for a few lists of all their sensors.
constexpr std::size_t bytes_max = 16 << 10;
constexpr std::size_t former_bytes_max = 128 << 10;
constexpr std::size_t whole_lists_max = 4;
constexpr std::size_t span_bytes = sizeof(std::uint32_t) + sizeof(Hold);

// As every release counts it.
std::size_t bytes_of(std::size_t sensors) { return 48 + sensors * sizeof(SensorId); }

// As encoded, with no span.
std::size_t bytes_of(const FormerAbsences& former) {
  return 3 * sizeof(std::uint32_t) + former.sensors.size() * sizeof(SensorId);
}

bool meets(const storage::Spans& holds, const Hold& span) {
  const auto hold = std::ranges::lower_bound(holds, span.from, {}, &Hold::to);
  return hold != holds.end() && hold->from <= span.to;
}

// They are joined wherever no hold lies between.
void note_unknown(Config& config, const storage::Spans& holds, std::vector<Hold> forgotten) {
  std::vector<Hold>& unknown = config.absences_unknown;
  forgotten.insert(forgotten.end(), unknown.begin(), unknown.end());
  unknown.clear();
  for (const Hold& span : storage::merged(std::move(forgotten))) {
    if (unknown.empty() || meets(holds, {unknown.back().to, span.from})) unknown.push_back(span);
    unknown.back().to = span.to;
  }
}

// The oldest go first, and those under a hold last.
void forget_if_full(Config& config) {
  std::size_t bytes = 0;
  std::size_t room = former_bytes_max;
  for (const FormerAbsences& former : config.former_absences) {
    bytes += bytes_of(former) + former.spans.size() * span_bytes;
    room = std::max(room, former_bytes_max + whole_lists_max * bytes_of(former));
  }
  if (bytes <= room) return;
  const storage::Spans holds = storage::merged(config.settings.holds);
  std::vector<std::tuple<bool, Instant, Instant, std::size_t>> by_worth;
  for (std::size_t place = 0; place < config.former_absences.size(); ++place) {
    for (const Hold& span : std::exchange(config.former_absences[place].spans, {}))
      by_worth.emplace_back(meets(holds, span), span.to, span.from, place);
  }
  std::ranges::sort(by_worth, std::greater());
  room -= former_bytes_max / 8;
  std::vector<Hold> forgotten;
  for (const auto& [held, to, from, place] : by_worth) {
    FormerAbsences& former = config.former_absences[place];
    const std::size_t needed = span_bytes + (former.spans.empty() ? bytes_of(former) : 0);
    const bool fits = forgotten.empty() && needed <= room;
    (fits ? former.spans : forgotten).push_back({from, to});
    if (fits) room -= needed;
  }
  std::erase_if(config.former_absences,
                [](const FormerAbsences& former) { return former.spans.empty(); });
  note_unknown(config, holds, std::move(forgotten));
}

void add_former(Config& config, const Absence& absence) {
  std::vector<FormerAbsences>& all = config.former_absences;
  auto same = std::ranges::find_if(all, [&](const FormerAbsences& former) {
    return former.until_record == absence.until_record && former.sensors == absence.sensors;
  });
  if (same == all.end()) same = all.insert(same, {absence.sensors, {}, absence.until_record});
  same->spans.push_back({absence.from, absence.to});
}

// Replaces what each absence that goes on has of the sensors, which are sorted, by whatever `end`
// adds to the list.
void end_among(Config& config, const std::vector<SensorId>& sensors, const auto& end) {
  std::vector<Absence> absences;
  for (const Absence& absence : config.absences) {
    Absence ending{{}, absence.from, absence.to, absence.until_record, absence.reach};
    Absence rest = ending;
    for (const SensorId sensor : absence.sensors) {
      const bool ends = absence.to == end_of_time && std::ranges::binary_search(sensors, sensor);
      (ends ? ending : rest).sensors.push_back(sensor);
    }
    if (!ending.sensors.empty()) end(std::move(ending), absences);
    if (!rest.sensors.empty()) absences.push_back(std::move(rest));
  }
  config.absences = std::move(absences);
}

void add_until(Instant to, Absence absence, std::vector<Absence>& absences) {
  absence.to = to;
  if (absence.from < absence.to) absences.push_back(std::move(absence));
}

}  // namespace

// One that has not ended stays, and no sensor has two of those.
void pack_absences(Config& config) {
  std::size_t bytes = 0;
  for (const Absence& absence : config.absences) bytes += bytes_of(absence.sensors.size());
  if (bytes <= bytes_max) return;
  std::vector<Absence> all = std::exchange(config.absences, {});
  for (Absence& absence : all) {
    if (bytes > bytes_max && absence.to != end_of_time && &absence != &all.back()) {
      bytes -= bytes_of(absence.sensors.size());
      add_former(config, absence);
    } else {
      config.absences.push_back(std::move(absence));
    }
  }
  forget_if_full(config);
}

std::vector<Stretch> absences_for(const Config& config, const RangeQuery& query,
                                  bool until_record) {
  std::vector<Stretch> found;
  const auto add = [&](const std::vector<SensorId>& sensors, const Hold& span) {
    for (const SensorId sensor : sensors) {
      if (std::ranges::binary_search(*query.sensors, sensor) &&
          step_max_for(query.steps, sensor) == any_step)
        found.push_back({sensor, span.from, span.to});
    }
  };
  for (const FormerAbsences& former : config.former_absences) {
    for (const Hold& span : former.spans) {
      if (former.until_record == until_record &&
          span.to > std::min(query.from, query.absences_from) && span.from < query.to)
        add(former.sensors, span);
    }
  }
  for (const Absence& absence : config.absences) {
    if (absence.until_record == until_record) add(absence.sensors, {absence.from, absence.to});
  }
  return found;
}

// Room is made only for another, which may itself have been dropped as empty since.
bool may_have_forgotten_absence(const Config& config, std::size_t sensors) {
  std::size_t bytes = 2 * bytes_of(sensors);
  for (const Absence& absence : config.absences) bytes += bytes_of(absence.sensors.size());
  return bytes > bytes_max;
}

void begin_absence(Config& config, const Stream& stream) {
  begin_absence(config, stream, stream.claims);
}

void begin_absence(Config& config, const Stream& stream, std::vector<SensorId> among) {
  std::ranges::sort(among);
  Absence absence{.from = stream.cut.seal, .reach = stream.reach};
  std::ranges::set_intersection(stream.claims, among, std::back_inserter(absence.sensors));
  if (absence.sensors.empty()) return;
  end_among(config, absence.sensors, [&](Absence earlier, std::vector<Absence>& absences) {
    // The record that ended it may be past the seal.
    const Instant to = earlier.until_record ? std::max(absence.from, stream.reach) : end_of_time;
    if (earlier.until_record) absence.reach = std::max(absence.reach, earlier.from);
    add_until(to, std::move(earlier), absences);
  });
  config.absences.push_back(std::move(absence));
  pack_absences(config);
}

void note_found_absent(Config& config, Stream& stream, Instant past_arrivals) {
  end_among(config, stream.claims, [&](Absence absence, std::vector<Absence>& absences) {
    if (absence.until_record) return absences.push_back(std::move(absence));
    std::ranges::copy(absence.sensors, std::back_inserter(stream.found_absent));
    const Instant claimed = std::max({absence.from, stream.cut.seal, absence.reach, past_arrivals});
    add_until(claimed, absence, absences);
    if (config.level >= FeatureLevel::release_0_9)
      absences.push_back({std::move(absence.sensors), claimed, end_of_time, true});
  });
  std::ranges::sort(stream.found_absent);
  pack_absences(config);
}

Instant start_of_listening(const Open& open, Instant clock) {
  if (open.listens_since <= Instant() || clock <= Instant() || open.listened_for < Duration::zero())
    return beginning_of_time;
  return std::min({open.listens_since, clock - open.listened_for, end_of_time});
}

void note_restart(Config& config, const Stream& stream, Instant started) {
  // An earlier stream may have told of the first part, and have sealed none of it.
  Instant from = stream.cut.seal;
  for_each_absence(config, [&](const std::vector<SensorId>& sensors, const Hold& span) {
    if (span.to > from && span.to != end_of_time && sensors == stream.claims) from = span.to;
  });
  if (stream.claims.empty() || started <= from) return;
  config.absences.push_back({stream.claims, from, started});
  pack_absences(config);
}

void end_absences(Config& config, const Stream& stream, Instant started) {
  end_among(config, stream.claims, [&](Absence absence, std::vector<Absence>& absences) {
    const Instant claimed = std::max(absence.from, stream.cut.seal);
    if (absence.until_record)
      return add_until(std::max(claimed, started), std::move(absence), absences);
    add_until(claimed, absence, absences);
    // It is kept apart, since a spool may yet bring records of that time.
    add_until(started, {std::move(absence.sensors), claimed}, absences);
  });
  pack_absences(config);
}

}  // namespace freezeframe::protocol
