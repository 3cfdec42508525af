#include "export/bundle_format.h"

#include <nlohmann/json.hpp>

#include "base/fail.h"
#include "formats/parallel.h"
#include "runtime/threads.h"
#include "text/gap_printer.h"
#include "text/json_line.h"
#include "text/record_printer.h"

#include <future>

namespace freezeframe::bundle {
namespace {

using Json = nlohmann::ordered_json;

// So many pages are printed side by side, while the next are read.
constexpr std::size_t pages_at_once = 16;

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
  CsvWriter(const Output::Append& append, Notation notation)
      : append_(append), notation_(notation) {}

  Result<> add(const CatalogView& catalog, const Records& page) {
    if (printers_.empty()) {
      RecordPrinter printer(RecordPrinter::Kind::range, notation_, catalog.dataset,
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
    writing_ = in_background(&CsvWriter::write, this, std::exchange(waiting_, {}));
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
  Notation notation_;
  std::vector<RecordPrinter> printers_;
  std::array<std::string, pages_at_once> texts_;
  std::vector<Records> waiting_;
  std::future<Result<>> writing_;  // Last, so that it ends before what it uses does.
};

}  // namespace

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
  return freezeframe::print_gaps(*excerpt.dataset, gaps, excerpt.gaps_count_late, Notation::json);
}

Result<Excerpt> write_records(Reader& reader, const Head& head, Output& output,
                              AsBefore as_before) {
  as_before.as_of_0_7 = head.as_of_0_7;
  as_before.gaps_as_of_0_8 = head.gaps_as_of_0_8;
  as_before.earlier_states = head.earlier_states;
  Excerpt excerpt;
  TRY(output.add(records_file, [&](const Output::Append& append) -> Result<> {
    CsvWriter csv(append, head.guards_apostrophes ? Notation::csv : Notation::early_csv);
    excerpt = TRY(read_excerpt(reader, head.from, head.to, head.options,
                               std::bind_front(&CsvWriter::add, &csv), as_before));
    return csv.finish();
  }));
  return excerpt;
}

}  // namespace freezeframe::bundle
