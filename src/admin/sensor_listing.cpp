#include "admin/sensor_listing.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/fail.h"
#include "text/cells.h"
#include "text/table.h"
#include "text/time_text.h"
#include "wire/angle_setting.h"

namespace freezeframe {
namespace {

constexpr std::size_t channels_shown = 6;

std::string written(std::string_view text, Notation notation) {
  std::string out;
  append_text(out, text, notation);
  return out;
}

std::string json_text(std::string_view text) { return written(text, Notation::json); }

const char* clock_state(const Sensor& sensor, const ClockReport* clock) {
  const bool tracked =
      sensor.timing.clock == ClockKind::tracked || (clock != nullptr && clock->tracked);
  return tracked ? "tracked" : "trusted";
}

std::string channel_names(const std::vector<Channel>& channels) {
  std::string text;
  for (std::size_t i = 0; i < std::min(channels.size(), channels_shown); ++i) {
    text += (i == 0 ? "" : " ") + channels[i].name;
  }
  if (channels.size() > channels_shown)
    text += fmt::format(" +{}", channels.size() - channels_shown);
  return written(text, Notation::table);
}

std::string notes_on(const Sensor& sensor, std::string_view its_class,
                     const RejectionReport* rejections) {
  std::vector<std::string> notes;
  notes.reserve(sensor.tags.size());
  for (const Tag& tag : sensor.tags) notes.push_back(tag.key + "=" + tag.value);
  if (its_class != default_class) notes.push_back(fmt::format("(class {})", its_class));
  if (sensor.retired) notes.emplace_back("(retired)");
  if (rejections != nullptr) {
    notes.push_back(fmt::format("({} rejected: {})", rejections->count, rejections->message));
  }
  return written(fmt::to_string(fmt::join(notes, " ")), Notation::table);
}

void append_if_known(std::string& out, std::string_view key, const std::string& text) {
  if (!text.empty()) out += fmt::format(R"(,"{}":{})", key, json_text(text));
}

void append_channels(std::string& out, const std::vector<Channel>& channels) {
  for (const Channel& channel : channels) {
    fmt::format_to(std::back_inserter(out), R"({}{{"name":{},"type":"{}","unit":{})",
                   &channel == channels.data() ? "" : ",", json_text(channel.name),
                   name_of(channel.field.type), json_text(channel.unit));
    if (is_counts(channel.field.type)) {
      fmt::format_to(std::back_inserter(out), R"(,"scale":{},"offset":{})", channel.scaling.scale,
                     channel.scaling.offset);
    }
    append_if_known(out, "phase", channel.phase);
    append_if_known(out, "circuit", channel.circuit);
    if (const auto& ratio = channel.transformer) {
      fmt::format_to(std::back_inserter(out),
                     R"(,"transformer":{{"primary":{},"secondary":{},"side":"{}"}})",
                     ratio->primary, ratio->secondary,
                     ratio->side == Transformer::Side::primary ? "primary" : "secondary");
    }
    out += '}';
  }
}

std::string nanos_json(std::optional<Duration> span) {
  return span ? std::to_string(span->count()) : "null";
}

std::string span_cell(std::optional<Duration> span) {
  return span ? describe_duration(*span) : "-";
}

void append_clock(std::string& out, const Sensor& sensor, const ClockReport* clock) {
  fmt::format_to(std::back_inserter(out), R"({{"state":"{}",)", clock_state(sensor, clock));
  if (clock == nullptr) {
    out += R"("offset_ns":null,"drift_ppm":null,"uncertainty_ns":null,"delay_ns":null})";
    return;
  }
  fmt::format_to(std::back_inserter(out), R"("offset_ns":{},"drift_ppm":)", clock->offset.count());
  append_number(out, clock->drift_ppm, Notation::json);
  fmt::format_to(std::back_inserter(out), R"(,"uncertainty_ns":{},"delay_ns":{}}})",
                 nanos_json(clock->uncertainty), nanos_json(clock->delay));
}

}  // namespace

SensorListing::SensorListing(const Dataset& dataset, std::vector<GatewayReport> reports)
    : dataset_(dataset) {
  // A sensor that changed gateways is in two reports, and the newer one counts.
  std::ranges::sort(reports, {}, &GatewayReport::age);
  for (const GatewayReport& report : reports) {
    if (report.dataset != dataset.name) continue;
    for (const ClockReport& clock : report.clocks) clocks_.try_emplace(clock.sensor, clock);
    for (const RejectionReport& each : report.rejections)
      rejections_.try_emplace(each.sensor, each);
  }
}

const ClockReport* SensorListing::clock_of(SensorId id) const {
  const auto found = clocks_.find(id);
  return found == clocks_.end() ? nullptr : &found->second;
}

const RejectionReport* SensorListing::rejections_of(SensorId id) const {
  const auto found = rejections_.find(id);
  return found == rejections_.end() ? nullptr : &found->second;
}

std::string SensorListing::table(std::span<const SensorId> ids) const {
  Table table({"SENSOR", "GROUP", "RATE", "DELAY", "CLOCK", "OFFSET", "DRIFT", "UNCERTAINTY",
               "CHANNELS", "TAGS"});
  for (const SensorId id : ids) {
    const Sensor& sensor = *dataset_.find(id);
    const ClockReport* clock = clock_of(id);
    table.add({written(sensor.name, Notation::table), std::to_string(raw(sensor.group)),
               sensor.timing.rate > 0 ? fmt::format("{:g}/s", sensor.timing.rate) : "-",
               clock != nullptr ? span_cell(clock->delay) : "-", clock_state(sensor, clock),
               clock != nullptr ? describe_duration(clock->offset) : "-",
               clock != nullptr ? fmt::format("{:.1f} ppm", clock->drift_ppm) : "-",
               clock != nullptr ? span_cell(clock->uncertainty) : "-",
               channel_names(sensor.schema->channels),
               notes_on(sensor, dataset_.class_of(sensor.group), rejections_of(id))});
  }
  return table.take();
}

void SensorListing::append_json(std::string& out, const Sensor& sensor) const {
  const auto to = std::back_inserter(out);
  fmt::format_to(to, R"({{"name":{},"id":{},"group":{},"rate":{},"retired":{},"tags":{{)",
                 json_text(sensor.name), raw(sensor.id), raw(sensor.group), sensor.timing.rate,
                 sensor.retired);
  for (const Tag& tag : sensor.tags) {
    fmt::format_to(to, "{}{}:{}", &tag == sensor.tags.data() ? "" : ",", json_text(tag.key),
                   json_text(tag.value));
  }
  out += R"(},"channels":[)";
  append_channels(out, with_angle_tags(sensor.schema->channels, sensor.tags));
  out += ']';
  append_if_known(out, "class", std::string(dataset_.class_of(sensor.group)));
  append_if_known(out, "station", sensor.installation.station);
  if (const double hertz = sensor.installation.nominal_hertz; hertz > 0)
    fmt::format_to(to, R"(,"nominal_hz":{})", hertz);
  out += R"(,"clock":)";
  append_clock(out, sensor, clock_of(sensor.id));
  if (const RejectionReport* rejections = rejections_of(sensor.id)) {
    fmt::format_to(to, R"(,"rejected":{{"status":"{}","count":{},"error":{}}}}})",
                   name_of(rejections->verdict), rejections->count, json_text(rejections->message));
  } else {
    out += R"(,"rejected":null})";
  }
}

std::string SensorListing::json(std::span<const SensorId> ids) const {
  std::string out = fmt::format(R"({{"dataset":{},"sensors":[)", json_text(dataset_.name));
  for (const SensorId& id : ids) {
    if (&id != ids.data()) out += ',';
    append_json(out, *dataset_.find(id));
  }
  return out + "]}\n";
}

Result<std::vector<SensorId>> select_in_classes(const Dataset& dataset, const SensorFilter& filter,
                                                const std::vector<std::string>& classes) {
  for (const std::string& name : classes) TRY(dataset.lateness_of_class(name));
  std::vector<SensorId> ids = dataset.select(filter);
  std::erase_if(ids, [&](SensorId id) { return !dataset.is_in(classes, dataset.find(id)->group); });
  return ids;
}

}  // namespace freezeframe
