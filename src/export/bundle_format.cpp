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

// So many pages are printed side by side, while the next are read.
constexpr std::size_t pages_at_once = 16;

std::string pretty(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

// The library copies and prints by recursion, so what lies deeper than a bundle goes is left out.
Json parse_shallow(std::string_view text) {
  constexpr int depth_max = 8;
  return Json::parse(
      text, [](int depth, Json::parse_event_t, const Json&) { return depth <= depth_max; });
}

tl::unexpected<Error> fail_for_damage(const char* file, std::string_view why) {
  return fail(ErrorCode::mismatch, "its {} is damaged: {}", file, why.substr(0, 200));
}

Result<Instant> instant_in(const Json& json, const char* file) {
  const Result<Instant> instant = parse_instant(json.get<std::string>());
  if (!instant) return fail_for_damage(file, instant.error().message);
  return *instant;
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

class CsvWriter {
 public:
  explicit CsvWriter(const Output::Append& append) : append_(append) {}

  Result<> add(const CatalogView& catalog, const Records& page) {
    if (printers_.empty()) {
      RecordPrinter printer(RecordPrinter::Kind::range, Notation::csv, catalog.dataset,
                            catalog.sensors);
      std::string headings;
      TRY(printer.print_rows(headings, Records()));
      TRY(append_(headings));
      printers_.resize(pages_at_once, printer);
    }
    waiting_.push_back(page);
    return waiting_.size() < pages_at_once ? Result<>() : start_next();
  }

  Result<> finish() {
    TRY(start_next());
    return writing_.get();
  }

 private:
  Result<> start_next() {
    if (writing_.valid()) TRY(writing_.get());
    writing_ = std::async(std::launch::async, &CsvWriter::write, this, std::exchange(waiting_, {}));
    return {};
  }

  Result<> write(const std::vector<Records>& pages) {
    std::vector<Result<>> outcomes(pages.size());
    formats::for_each_in_parallel(pages.size(), [&](std::size_t i) {
      texts_[i].clear();
      outcomes[i] = printers_[i].print_rows(texts_[i], pages[i]);
    });
    for (std::size_t i = 0; i < pages.size(); ++i) {
      TRY(std::move(outcomes[i]));
      TRY(append_(texts_[i]));
    }
    return {};
  }

  const Output::Append& append_;
  std::vector<RecordPrinter> printers_;
  std::array<std::string, pages_at_once> texts_;
  std::vector<Records> waiting_;
  std::future<Result<>> writing_;  // Last, so that it ends before what it uses does.
};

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
    const Json json = parse_shallow(text);
    if (json.at("format").get<double>() != format_version) {
      return fail(ErrorCode::invalid, "it is of format {}, and this version reads only {}",
                  json.at("format").dump(), format_version);
    }
    Head head{json.at("cluster"), json.at("dataset")};
    head.from = TRY(instant_in(json.at("from"), head_file));
    head.to = TRY(instant_in(json.at("to"), head_file));
    json.at("sensors").get_to(head.options.filter.globs);
    for (const Json& tag : json.at("tags"))
      head.options.filter.tags.push_back({tag.at(0), tag.at(1)});
    json.at("channels").get_to(head.options.channels);
    head.options.current_names = json.at("current_names");
    if (!json.at("revision").is_null())
      head.options.revision = TRY(instant_in(json.at("revision"), head_file));
    head.line_frequency = json.at("line_frequency");
    head.records = json.at("records");
    head.gaps = json.at("gaps");
    head.files = json.at("files");
    if (!json.at("signer").is_null()) head.signer = json.at("signer");
    return head;
  } catch (const Json::exception& error) {
    return fail_for_damage(head_file, error.what());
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
                     {"records", part.size()},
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

Result<SensorId> parse_catalogue_line(std::string_view line) {
  try {
    return SensorId{parse_shallow(line.substr(line.empty() ? 0 : 1)).at("id").get<std::uint32_t>()};
  } catch (const Json::exception& error) {
    return fail_for_damage(catalogue_file, error.what());
  }
}

Result<std::pair<std::string, Gap>> parse_gap_line(std::string_view line) {
  try {
    const Json json = parse_shallow(line);
    Gap gap{.late_records = json.at("late_records")};
    gap.from = TRY(instant_in(json.at("from"), gaps_file));
    gap.to = TRY(instant_in(json.at("to"), gaps_file));
    return std::pair(json.at("sensor").get<std::string>(), gap);
  } catch (const Json::exception& error) {
    return fail_for_damage(gaps_file, error.what());
  }
}

Result<Excerpt> write_records(Reader& reader, const Head& head, Output& output) {
  Excerpt excerpt;
  TRY(output.add(records_file, [&](const Output::Append& append) -> Result<> {
    CsvWriter csv(append);
    excerpt = TRY(read_excerpt(reader, head.from, head.to, head.options,
                               std::bind_front(&CsvWriter::add, &csv)));
    return csv.finish();
  }));
  return excerpt;
}

}  // namespace freezeframe::bundle
