#include "import/import.h"

#include "binding.h"

namespace freezeframe::python {
namespace {

// A sensor's name, channels, times and values.
using SensorRecords = std::tuple<std::string, std::vector<ChannelTuple>, py::buffer, py::buffer>;

template <class T>
std::vector<T> copy_of(const py::buffer& buffer) {
  const Items<T> items(buffer);
  return {items.span().begin(), items.span().end()};
}

void import_records(const std::string& cluster, const std::string& dataset,
                    const std::vector<SensorRecords>& sensors, bool keep_open) {
  std::vector<formats::Recording> recordings;
  recordings.reserve(sensors.size());
  for (const auto& [name, channels, times, values] : sensors) {
    recordings.push_back({.sensor = specs_of({name}, channels, {}, 0).front(),
                          .times = copy_of<SensorTime>(times),
                          .values = copy_of<std::uint8_t>(values)});
  }
  without_gil([&] {
    return import_recordings(cluster, std::move(recordings), {dataset, keep_open});
  });
}

}  // namespace

void bind_import(py::module_& module) { module.def("import_records", import_records); }

}  // namespace freezeframe::python
