#include "import/import.h"

#include "binding.h"
#include "import/namesakes.h"

namespace freezeframe::python {
namespace {

// A sensor's name, channels, units, times and values; and its stamps and flags, which are empty
// unless a read gave the table.
using SensorRecords = std::tuple<std::string, std::vector<ChannelTuple>, std::vector<std::string>,
                                 py::buffer, py::buffer, py::buffer, py::buffer>;

template <class T>
std::vector<T> copy_of(const py::buffer& buffer) {
  const Items<T> items(buffer);
  return {items.span().begin(), items.span().end()};
}

void import_records(const std::string& cluster, const std::string& dataset,
                    const std::vector<SensorRecords>& sensors, bool keep_open) {
  std::vector<formats::Recording> recordings;
  recordings.reserve(sensors.size());
  for (const auto& [name, channels, units, times, values, stamps, flags] : sensors) {
    recordings.push_back({.sensor = specs_of({name}, channels, {}, 0).front(),
                          .times = copy_of<SensorTime>(times),
                          .flags = copy_of<std::uint32_t>(flags),
                          .values = copy_of<std::uint8_t>(values),
                          .stamps = copy_of<Instant>(stamps)});
    for (std::size_t i = 0; i < channels.size(); ++i)
      recordings.back().sensor.channels[i].unit = units.at(i);
  }
  without_gil([&] {
    const formats::Namesakes namesakes = namesakes_in(cluster, dataset);
    for (formats::Recording& recording : recordings) {
      if (!recording.stamps.empty()) adopt_namesake(recording, namesakes);
    }
    return import_recordings(cluster, std::move(recordings), {dataset, keep_open});
  });
}

}  // namespace

void bind_import(py::module_& module) { module.def("import_records", import_records); }

}  // namespace freezeframe::python
