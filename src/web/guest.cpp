#include "web/guest.h"

#include "base/glob.h"
#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "reader/choice.h"

namespace freezeframe::web {
namespace {

// In an archive too, since an import keeps the tags of the live sensors that its file came from.
void drop_private_tags(Sensor& sensor) {
  constexpr std::array keys{"device", "gateway", "also_heard_by", "heard_from",
                            "host",   "port",    "sender"};
  std::erase_if(sensor.tags, [&](const Tag& tag) { return std::ranges::count(keys, tag.key) > 0; });
}

}  // namespace

bool Guest::covers(const Sensor& sensor) const {
  return std::ranges::any_of(globs_, [&](const std::string& glob) {
    return glob == sensor.name || glob_matches(glob, sensor.name);
  });
}

std::vector<SensorId> Guest::sensors_in(const Dataset& dataset) const {
  std::vector<SensorId> ids;
  for (const Sensor& sensor : dataset.sensors) {
    if (covers(sensor)) ids.push_back(sensor.id);
  }
  return ids;
}

bool Guest::has_sensors_in(const Dataset& dataset, const std::vector<std::string>& classes) const {
  const std::vector<SensorId> ids = sensors_in(dataset);
  return !ids.empty() && std::ranges::all_of(classes, [&](const std::string& name) {
    const std::vector one{name};
    return std::ranges::any_of(ids,
                               [&](SensorId id) { return dataset.was_in(one, *dataset.find(id)); });
  });
}

Result<std::vector<SensorId>> Guest::select(const Dataset& dataset,
                                            const SensorFilter& filter) const {
  const std::vector<SensorId> all = sensors_in(dataset);
  Dataset own{static_cast<const DatasetHead&>(dataset)};
  for (const SensorId id : all) {
    Sensor sensor = *dataset.find(id);
    drop_private_tags(sensor);
    const SensorId place = sensor.id = SensorId(own.sensors.size());
    own.sensors.push_back(std::move(sensor));
    own.names.add(own.sensors, place);
  }
  TRY(reads::check_filter(own, filter));
  std::vector<SensorId> ids = own.select(filter);
  for (SensorId& id : ids) id = all[raw(id)];
  return ids;
}

Result<ReadOptions> Guest::narrow(const Dataset& dataset, ReadOptions options) const {
  options.sensors = TRY(select(dataset, std::exchange(options.filter, {})));
  if (options.sensors->empty()) return nothing_matches();
  options.referable = sensors_in(dataset);
  options.current_names = true;
  return options;
}

std::shared_ptr<const Dataset> Guest::without_private_tags(const Dataset& dataset) const {
  auto shown = std::make_shared<Dataset>(dataset);
  for (const SensorId id : sensors_in(dataset)) drop_private_tags(shown->sensors.edit(raw(id)));
  return shown;
}

void Guest::may_be_shown(std::shared_ptr<Reader> reader, const std::vector<SensorId>& sensors) {
  reader_ = std::move(reader);
  std::ranges::set_union(std::exchange(shown_, {}), sensors, std::back_inserter(shown_));
  checked_ = nullptr;
}

Result<> Guest::check_still_covers() {
  if (!reader_) return {};
  reads::DatasetReads& reads = ReaderInside::of(*reader_);
  // Without the directory, the groups of its sensors show whether the catalogue lacks a change.
  if (!is_streaming) directory_is_silent_ = directory_is_silent_ || !reads.refresh();
  if (directory_is_silent_) {
    const ReadOptions by_ids{.sensors = shown_, .classes = classes};
    const ReadOptions own{.filter = {globs_}, .current_names = true, .classes = classes};
    TRY(reads.choose(reader_->dataset()->archive ? beginning_of_time : TRY(reader_->stable(by_ids)),
                     own));
  }
  TRY(reads.dataset_with(shown_));
  const auto dataset = reader_->dataset();
  const auto is_covered = [&](SensorId id) {
    return dataset->find(id) != nullptr && covers(*dataset->find(id));
  };
  if (dataset != checked_ && !std::ranges::all_of(shown_, is_covered))
    return fail(ErrorCode::denied, "the credential no longer covers the same sensors");
  checked_ = dataset;
  return {};
}

tl::unexpected<Error> Guest::nothing_matches() {
  return fail(ErrorCode::not_found,
              "no sensor that this credential covers matches; /v1/sensors lists them");
}

Error Guest::censor(Error error) {
  using enum ErrorCode;
  switch (error.code) {
    case usage:
    case not_found:
      return error;
    case denied:
      return {denied, "this is not allowed, or no longer; the server's log says why"};
    case unstable:
      return {unstable, "that instant is not stable yet; wait longer"};
    case expired:
      return {expired, "records that this needs are past the retention"};
    case overloaded:
    case unavailable:
      return {error.code, "this cannot be answered now; try again later"};
    default:
      return {error.code, "this cannot be answered; the server's log says why"};
  }
}

}  // namespace freezeframe::web
