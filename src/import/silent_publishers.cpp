#include "import/silent_publishers.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/iec61850/stream.h"

namespace freezeframe {
namespace {

std::span<const ImportedRows> imports_of(const Dataset& archive, const std::string& name) {
  const Sensor* sensor = archive.find(name);
  const auto found = sensor != nullptr ? archive.imports.find(sensor->id) : archive.imports.end();
  return found != archive.imports.end() ? std::span(found->second) : std::span<ImportedRows>();
}

}  // namespace

void SilentPublishers::add(const formats::Contents& contents) {
  Part part;
  Capture capture{.first = SensorTime::max(), .last = SensorTime::min()};
  for (const formats::Recording& recording : contents.recordings) {
    const formats::CaptureFacts& facts = recording.capture;
    if (facts.is_captured && recording.size() > 0) {
      capture.origin = recording.origin;
      capture.first = std::min(capture.first, facts.heard ? facts.span.first : recording.times[0]);
      capture.last =
          std::max(capture.last, facts.heard ? facts.span.second : recording.times.back());
      capture.sensors.insert(recording.sensor.name);
    }
    if (!facts.heard || recording.size() == 0) continue;
    part.first = facts.span.first;
    part.last = facts.span.second;
    part.publishers.insert(recording.sensor.name);
    heard_.emplace(recording.sensor.name, *facts.heard);
    if (facts.awaited_for == Duration::zero()) continue;
    if (facts.heard->first > facts.span.first + facts.awaited_for)
      capture.overdue_until[recording.sensor.name] = facts.heard->first - Duration(1);
    const auto last = static_cast<std::uint32_t>(recording.size() - 1);
    awaited_.push_back(
        {parts_.size(),
         captures_.size(),
         {std::max(facts.heard->second, recording.times[last]), recording.select({&last, 1})}});
  }
  if (!capture.sensors.empty()) captures_.push_back(std::move(capture));
  if (!part.publishers.empty()) parts_.push_back(std::move(part));
}

// Only a part that shares a publisher with its own is known to be of the same network. One that
// began after the publisher was due must itself have waited for a whole lifetime.
std::optional<SensorTime> SilentPublishers::overdue_at(const Awaited& awaited) const {
  const Duration lifetime = awaited.silence.row.capture.awaited_for;
  const SensorTime due = awaited.silence.heard_until + lifetime;
  const auto is_shared = [&](const std::string& publisher) {
    return parts_[awaited.part].publishers.contains(publisher);
  };
  std::optional<SensorTime> soonest;
  for (const Part& part : parts_) {
    const SensorTime at = part.first <= due ? due : part.first + lifetime;
    if (at < part.last && (!soonest || at < *soonest) &&
        std::ranges::any_of(part.publishers, is_shared))
      soonest = at;
  }
  return soonest;
}

std::vector<SilentPublishers::Silence> SilentPublishers::find() const {
  namespace status = formats::iec61850::status;
  std::vector<Silence> found;
  for (const Awaited& awaited : awaited_) {
    const std::optional<SensorTime> overdue = overdue_at(awaited);
    if (!overdue) continue;
    const SensorTime at = *overdue;
    const auto is_meanwhile = [&](const auto& each) {
      return each.second.second > awaited.silence.heard_until && each.second.first <= at;
    };
    const auto [first, end] = heard_.equal_range(awaited.silence.row.sensor.name);
    if (std::any_of(first, end, is_meanwhile)) continue;
    formats::Recording& row = found.emplace_back(awaited.silence).row;
    row.times = {at};
    row.flags = {(row.flags_of(0) & ~(flag::unlocked | flag::leap_second)) | flag::bad_data |
                 status::silent | status::observed};
  }
  return found;
}

// Two captures are of one network if they share a sensor.
void SilentPublishers::doubt_archived(const Dataset& archive, const Capture& capture,
                                      std::vector<Doubt>& doubts) const {
  std::set<std::string_view> origins;
  for (const std::string& name : capture.sensors) {
    for (const ImportedRows& rows : imports_of(archive, name)) origins.insert(rows.origin);
  }
  for (const Sensor& sensor : archive.sensors) {
    const auto overdue = capture.overdue_until.find(sensor.name);
    const bool returns = overdue != capture.overdue_until.end();
    if (formats::tag_in(sensor.tags, "protocol") != "goose" ||
        (capture.sensors.contains(sensor.name) && !returns))
      continue;
    const SensorTime until = returns ? overdue->second : capture.last;
    std::optional<SensorTime> last;
    for (const ImportedRows& rows : imports_of(archive, sensor.name)) {
      if (origins.contains(rows.origin) && rows.last <= capture.first)
        last = std::max(last, std::optional(rows.last));
    }
    if (last) doubts.push_back({sensor.name, *last, until});
  }
}

void SilentPublishers::doubt_added(const Dataset& archive, const Awaited& awaited,
                                   std::vector<Doubt>& doubts) const {
  const auto& [heard_until, row] = awaited.silence;
  const auto resumed_in_archive = [&, &after = heard_until](const std::string& name) {
    SensorTime first = SensorTime::max();
    for (const ImportedRows& rows : imports_of(archive, name)) {
      if (rows.last > after) first = std::min(first, std::max(rows.first, after));
    }
    return first;
  };
  SensorTime resumed = resumed_in_archive(row.sensor.name);
  for (auto [each, end] = heard_.equal_range(row.sensor.name); each != end; ++each) {
    if (each->second.second > heard_until) resumed = std::min(resumed, each->second.first);
  }
  SensorTime others = SensorTime::max();
  for (const std::string& name : captures_[awaited.capture].sensors)
    others = std::min(others, resumed_in_archive(name));
  if (others > heard_until && others < resumed - row.capture.awaited_for)
    doubts.push_back({row.sensor.name, row.times.front(), others + row.capture.awaited_for});
}

std::vector<SilentPublishers::Doubt> SilentPublishers::find_doubts(const Dataset& archive) const {
  std::vector<Doubt> doubts;
  for (const Capture& capture : captures_) doubt_archived(archive, capture, doubts);
  // The archived state of one that these captures go on with is judged by them.
  std::erase_if(doubts, [this](const Doubt& doubt) {
    const auto [first, end] = heard_.equal_range(doubt.sensor);
    return std::any_of(first, end, [&](const auto& each) {
      return each.second.second >= doubt.from && each.second.first <= doubt.to;
    });
  });
  for (const Awaited& awaited : awaited_) {
    if (!overdue_at(awaited)) doubt_added(archive, awaited, doubts);
  }
  return doubts;
}

void SilentPublishers::note_unsettled(const Dataset* archive,
                                      std::vector<std::string>& notes) const {
  const auto note = [&](const std::string& start, const std::set<std::string>& names) {
    if (names.empty()) return;
    notes.push_back(fmt::format(
        "{}: '{}'. If one fell silent between two captures, its last state has no end, and is in "
        "doubt only if they share a sensor. To have the end marked, join the captures with "
        "`mergecap`, and import them into a new "
        "archive",
        start, fmt::join(names, "', '")));
  };
  std::set<std::string> archived;
  SensorTime archived_until = SensorTime::min();
  for (std::size_t id = 0; archive != nullptr && id < archive->sensors.size(); ++id) {
    const Sensor& sensor = archive->sensors[id];
    const auto imported = archive->imports.find(sensor.id);
    if (formats::tag_in(sensor.tags, "protocol") == "goose") archived.insert(sensor.name);
    if (imported == archive->imports.end()) continue;
    for (const ImportedRows& rows : imported->second)
      archived_until = std::max(archived_until, rows.last);
  }
  for (const Capture& capture : captures_) {
    std::set<std::string> lacked = archived;
    // With no publisher in common, nothing shows whether two captures are of one network.
    for (const Awaited& awaited : awaited_) {
      if (capture.first >= awaited.silence.heard_until && !overdue_at(awaited))
        lacked.insert(awaited.silence.row.sensor.name);
    }
    std::erase_if(lacked, [&](const std::string& name) { return capture.sensors.contains(name); });
    note(capture.origin + ": it lacks GOOSE publishers that the archive has", lacked);
  }
  std::set<std::string> added;
  for (const Awaited& awaited : awaited_) {
    const std::string& name = awaited.silence.row.sensor.name;
    if (!archived.contains(name) && archived_until > awaited.silence.heard_until)
      added.insert(name);
  }
  note("the archive has later rows already, but none of these GOOSE publishers", added);
}

}  // namespace freezeframe
