#include "frontend/successor_notice.h"

#include <set>

#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "directory/origins.h"
#include "reader/asked_ahead.h"

namespace freezeframe {
namespace {

constexpr std::size_t names_sought_max = 64;

bool may_miss_successors(const ReadOptions& options) {
  return !options.follow_devices && reads::is_filtered(options) &&
         !reads::is_rehearsal(options.ahead);
}

}  // namespace

std::vector<std::string> find_succeeded(Reader& reader, Instant at, const ReadOptions& options) {
  if (!may_miss_successors(options)) return {};
  reads::DatasetReads& reads = ReaderInside::of(reader);
  // A late tag still tells of an earlier change, so these are the present ones.
  const auto firsts = reads.firsts_at(Instant::max());
  if (firsts->empty()) return {};
  const Result<reads::ChoicePtr> choice =
      reads.choose_known({.filter = options.filter, .current_names = options.current_names}, at);
  if (!choice) return {};
  std::set<SensorId> with_later_unselected;
  std::vector<std::string> names;
  for (const auto& [sensor, first] :
       std::vector<std::pair<SensorId, SensorId>>(firsts->rbegin(), firsts->rend())) {
    if (!std::ranges::binary_search((*choice)->sensors, sensor)) {
      with_later_unselected.insert(first);
    } else if (with_later_unselected.erase(first) > 0) {
      names.push_back((*choice)->dataset->find(sensor)->name);
    }
  }
  std::ranges::reverse(names);
  return names;
}

std::string successor_notice(const std::vector<std::string>& succeeded, Caller caller) {
  return sentence_naming(
      succeeded, fmt::format("had a successor, which {} adds",
                             caller == Caller::command ? "--follow-devices" : "`follow_devices`"));
}

void seek_successors(Reader& reader, const ReadOptions& options, const GapNotice& gaps,
                     bool may_wait) {
  if (!may_miss_successors(options) || !gaps.sensors) return;
  const auto known = reader.dataset();
  reads::Wanted later;
  for (const std::string& name : *gaps.sensors) {
    const Sensor* sensor = known->find(name);
    if (sensor != nullptr && !devices::origin_of(sensor->tags).empty() &&
        later.filter.globs.size() < names_sought_max)
      later.filter.globs.push_back(std::string(devices::unnumbered(name)) + "~*");
  }
  if (later.filter.globs.empty()) return;
  reads::DatasetReads& reads = ReaderInside::of(reader);
  const bool is_held = known->is_whole() || reads.holds(later);
  if (is_held && !reads.takes_turn_for_news()) return;
  may_wait ? void(reads.refresh()) : reads.loops.refresh([] {});
}

}  // namespace freezeframe
