#include "admin/sensor_listing.h"
#include "binding.h"
#include "text/cells.h"
#include "text/channel_columns.h"
#include "text/firing_printer.h"

namespace freezeframe::python {
namespace {

std::vector<ChannelTuple> channels_of(const Schema& schema) {
  std::vector<ChannelTuple> channels;
  channels.reserve(schema.channels.size());
  for (const Channel& channel : schema.channels) {
    channels.emplace_back(channel.name, name_of(channel.field.type), channel.field.size);
  }
  return channels;
}

ChannelType type_named(const std::string& name) {
  if (const auto type = channel_type_named(name)) return *type;
  throw py::value_error("there is no channel type " + name);
}

// The sensors' names and rates, the index of each one's channels, and the distinct lists of
// channels, each with its units.
auto describe(const Dataset& dataset) {
  std::vector<std::string_view> names;
  std::vector<double> rates;
  std::vector<std::uint32_t> ids;  // Unless it holds them all.
  std::vector<std::uint32_t> indexes;
  using Channels = std::pair<std::vector<ChannelTuple>, std::vector<std::string>>;
  std::vector<Channels> schemas;
  std::map<Channels, std::uint32_t> seen;
  const Schema* last = nullptr;
  std::uint32_t index = 0;
  for (const Sensor& sensor : dataset.sensors) {
    if (std::exchange(last, sensor.schema.get()) != sensor.schema.get()) {
      Channels channels{channels_of(*last), {}};
      std::ranges::transform(last->channels, std::back_inserter(channels.second), unit_label);
      const auto [schema, fresh] = seen.try_emplace(std::move(channels), schemas.size());
      if (fresh) schemas.push_back(schema->first);
      index = schema->second;
    }
    names.emplace_back(sensor.name);
    rates.push_back(sensor.timing.rate);
    indexes.push_back(index);
    if (!dataset.is_whole()) ids.push_back(raw(sensor.id));
  }
  return std::tuple(names, Buffer::of(std::move(rates)), Buffer::of(std::move(indexes)), schemas,
                    Buffer::of(std::move(ids)));
}

}  // namespace

std::vector<Tag> tags_of(const Tags& tags) {
  std::vector<Tag> list;
  for (const auto& [key, value] : tags) list.push_back({key, value});
  return list;
}

std::vector<SensorSpec> specs_of(const std::vector<std::string>& names,
                                 const std::vector<ChannelTuple>& channels, const Tags& tags,
                                 double rate) {
  SensorSpec spec{.tags = tags_of(tags), .timing = {rate}};
  for (const auto& [name, type, size] : channels) {
    spec.channels.push_back({name, field_of(type_named(type), size)});
  }
  std::vector<SensorSpec> specs(names.size(), spec);
  for (std::size_t i = 0; i < names.size(); ++i) specs[i].name = names[i];
  return specs;
}

void bind_catalog(py::module_& module) {
  py::class_<Dataset, std::shared_ptr<Dataset>>(module, "Dataset")
      .def("describe", describe)
      .def("entry",
           [](const Dataset& dataset, std::uint32_t sensor) {
             return py::bytes(SensorListing(dataset, {}).json(std::array{SensorId{sensor}}));
           })
      .def("firings",
           [](const Dataset& dataset) { return py::bytes(print_firings(dataset, Notation::json)); })
      .def("select",
           [](const Dataset& dataset, std::vector<std::string> globs, const Tags& tags,
              const std::vector<std::string>& classes) {
             return Buffer::of(
                 unwrap(select_in_classes(dataset, {std::move(globs), tags_of(tags)}, classes)));
           })
      .def("find", [](const Dataset& dataset, const std::string& name) {
        const Sensor* sensor = dataset.find(name);
        return sensor != nullptr
                   ? std::optional(std::pair(raw(sensor->id), channels_of(*sensor->schema)))
                   : std::nullopt;
      });
}

}  // namespace freezeframe::python
