#include "export/bundle_format.h"

#include <nlohmann/json.hpp>

#include "base/fail.h"
#include "formats/parallel.h"
#include "text/gap_printer.h"
#include "text/json_line.h"
#include "text/record_printer.h"
#include "text/time_text.h"

#include <future>

namespace freezeframe::bundle {
namespace {

using Json = nlohmann::ordered_json;

constexpr int format_version = 1;

// So many pages are printed side by side, while those before them are written.
constexpr std::size_t pages_at_once = 16;

std::string pretty(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

Json json_of(const std::vector<Tag>& tags) {
  Json object = Json::object();
  for (const auto& [key, value] : tags) object[key] = value;
  return object;
}

Json json_of(const Channel& channel) {
  Json json{{"name", channel.name}, {"type", name_of(channel.field.type)}, {"unit", channel.unit}};
  if (const auto& ratio = channel.transformer) {
    json["transformer"] = {
        {"primary", ratio->primary},
        {"secondary", ratio->secondary},
        {"side", ratio->side == Transformer::Side::primary ? "primary" : "secondary"}};
  }
  if (!channel.phase.empty()) json["phase"] = channel.phase;
  if (!channel.circuit.empty()) json["circuit"] = channel.circuit;
  return json;
}

Result<> write_csv(const Excerpt& excerpt, const Output::Append& append) {
  std::vector<SensorId> sensors;
  for (const Excerpt::Part& part : excerpt.parts) {
    if (!part.rows.empty()) sensors.push_back(part.sensor->id);
  }
  RecordPrinter headed(RecordPrinter::Kind::range, Notation::csv, excerpt.dataset, sensors);
  std::vector<std::string> printed(1);
  TRY(headed.print_rows(printed[0], Records()));
  std::vector<RecordPrinter> printers(pages_at_once, headed);
  std::vector<std::string> printing;
  for (std::span pages = excerpt.pages; !printed.empty(); std::swap(printed, printing)) {
    printing.resize(std::min(pages.size(), pages_at_once));
    std::vector<Result<>> outcomes(1 + printing.size());
    formats::for_each_in_parallel(outcomes.size(), [&](std::size_t job) {
      if (job > 0) {
        printing[job - 1].clear();
        outcomes[job] = printers[job - 1].print_rows(printing[job - 1], pages[job - 1]);
      }
      for (std::size_t i = 0; job == 0 && i < printed.size() && outcomes[0]; ++i)
        outcomes[0] = append(printed[i]);
    });
    for (Result<>& outcome : outcomes) TRY(std::move(outcome));
    pages = pages.subspan(printing.size());
  }
  return {};
}

}  // namespace

std::string print_head(const Head& head) {
  const ReadOptions& options = head.options;
  std::vector<std::array<std::string, 2>> tags;
  for (const auto& [key, value] : options.filter.tags) tags.push_back({key, value});
  return pretty({{"format", format_version},
                 {"cluster", head.cluster},
                 {"dataset", head.dataset},
                 {"from", format_instant(head.from)},
                 {"to", format_instant(head.to)},
                 {"sensors", options.filter.globs},
                 {"tags", tags},
                 {"channels", options.channels},
                 {"current_names", options.current_names},
                 {"revision", options.revision ? Json(format_instant(*options.revision)) : Json()},
                 {"line_frequency", head.line_frequency},
                 {"records", head.records},
                 {"gaps", head.gaps},
                 {"files", head.files},
                 {"signer", head.signer.empty() ? Json() : Json(head.signer)}});
}

Result<Head> parse_head(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    if (json.at("format") != format_version) {
      return fail(ErrorCode::invalid, "it is of format {}, and this version reads only {}",
                  json.at("format").dump(), format_version);
    }
    Head head{json.at("cluster"), json.at("dataset")};
    head.from = TRY(parse_instant(json.at("from").get<std::string>()));
    head.to = TRY(parse_instant(json.at("to").get<std::string>()));
    json.at("sensors").get_to(head.options.filter.globs);
    for (const Json& tag : json.at("tags"))
      head.options.filter.tags.push_back({tag.at(0), tag.at(1)});
    json.at("channels").get_to(head.options.channels);
    head.options.current_names = json.at("current_names");
    if (!json.at("revision").is_null())
      head.options.revision = TRY(parse_instant(json.at("revision").get<std::string>()));
    head.line_frequency = json.at("line_frequency");
    head.records = json.at("records");
    head.gaps = json.at("gaps");
    head.files = json.at("files");
    if (!json.at("signer").is_null()) head.signer = json.at("signer");
    return head;
  } catch (const Json::exception& error) {
    return fail(ErrorCode::mismatch, "its {} is damaged: {}", head_file, error.what());
  }
}

std::string print_manifest(const Sums& sums) {
  std::string text;
  for (const auto& [name, sum] : sums) text += fmt::format("{}  {}\n", sum, name);
  return text;
}

std::string print_catalogue(const Excerpt& excerpt) {
  std::string text;
  for (const Excerpt::Part& part : excerpt.parts) {
    const Sensor& sensor = *part.sensor;
    Json channels = Json::array();
    for (const Channel& channel : sensor.schema->channels) channels.push_back(json_of(channel));
    const Json entry{{"name", sensor.name},
                     {"id", raw(sensor.id)},
                     {"records", part.rows.size()},
                     {"rate", sensor.timing.rate},
                     {"station", sensor.installation.station},
                     {"device", sensor.installation.device},
                     {"nominal_hz", sensor.installation.nominal_hertz},
                     {"tags", json_of(sensor.tags)},
                     {"channels", channels}};
    text += (text.empty() ? "[" : ",") + json_line(entry);
  }
  return text + "]\n";
}

std::string print_gaps(const Excerpt& excerpt, std::span<const Gap> gaps) {
  return freezeframe::print_gaps(*excerpt.dataset, gaps, Notation::json);
}

Result<std::vector<ExportedSensor>> write_records(const Excerpt& excerpt, double line_frequency,
                                                  Output& output) {
  auto csv = std::async(std::launch::async, [&] {
    return output.add(records_file,
                      [&](const Output::Append& append) { return write_csv(excerpt, append); });
  });
  auto sensors = write_comtrade(excerpt, line_frequency, comtrade_folder, output);
  TRY(csv.get());
  return sensors;
}

}  // namespace freezeframe::bundle
