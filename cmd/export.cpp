#include <nlohmann/json.hpp>

#include "export/bundle.h"
#include "frontend/span_start.h"
#include "operator.h"
#include "reading.h"
#include "runtime/cluster/cluster_file.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe::export_command {
namespace {

struct Arguments {
  std::string folder;
  std::string bundle;
  std::string key;
  double line_frequency = 0;
  bool json = false;
};

using Json = nlohmann::ordered_json;

Json json_of(const std::vector<ExportedSensor>& sensors, const std::filesystem::path& folder,
             bool with_late) {
  Json report = Json::array();
  for (const auto& [part, file, notes, is_named_in_header] : sensors) {
    Json gaps = Json::array();
    for (const Gap& gap : part->gaps) {
      gaps.push_back({{"from", format_instant(gap.from)}, {"to", format_instant(gap.to)}});
      if (with_late) gaps.back()["late_records"] = gap.late_records;
    }
    report.push_back({{"sensor", part->sensor->name},
                      {"file", file.empty() ? Json() : Json((folder / file).string())},
                      {"samples", part->size()},
                      {"gaps", gaps},
                      {"notes", notes}});
  }
  return report;
}

std::string text_of(const std::vector<ExportedSensor>& sensors,
                    const std::filesystem::path& folder) {
  std::string text;
  for (const auto& [part, file, notes, is_named_in_header] : sensors) {
    const std::string name = printable(part->sensor->name);
    text += file.empty() ? fmt::format("no file for {}\n", name)
                         : fmt::format("{}: {} samples of {}\n", (folder / file).string(),
                                       part->size(), name);
    for (const std::string& note : notes) text += fmt::format("  {}\n", printable(note));
  }
  return text;
}

// With many sensors, what is lacking could be overlooked among the files.
void print_lacks(const Excerpt& excerpt) {
  const auto count = [&](auto test) { return std::ranges::count_if(excerpt.parts, test); };
  const auto empty = count([](const Excerpt::Part& part) { return part.size() == 0; });
  const auto gapped =
      count([](const Excerpt::Part& part) { return part.size() > 0 && !part.gaps.empty(); });
  if (excerpt.gaps_in_doubt)
    fmt::print(stderr, "the gaps of sensors with no rate are no longer known for this span\n");
  if (empty + gapped == 0) return;
  fmt::print(stderr, "of {} sensors, {} had no record in this span, and {} had gaps\n",
             excerpt.parts.size(), empty, gapped);
}

Result<> write_files(Reading& reading, std::span<const Instant> span, const Arguments& arguments) {
  const Excerpt excerpt = TRY(read_excerpt(reading.reader(), span[0], span[1], reading.options()));
  const auto sensors = TRY(export_comtrade(excerpt, arguments.line_frequency, arguments.folder));
  TRY(emit(arguments.json ? json_line(json_of(sensors, arguments.folder, excerpt.gaps_count_late))
                          : text_of(sensors, arguments.folder)));
  print_lacks(excerpt);
  return {};
}

std::string report_of(const bundle::Written& written, const std::string& sum,
                      const Arguments& arguments, const EVP_PKEY* key) {
  const auto& [excerpt, sensors] = written;
  const std::filesystem::path folder = arguments.bundle;
  if (arguments.json) {
    return json_line(Json{{"bundle", arguments.bundle},
                          {"records", excerpt.records},
                          {"gaps", excerpt.gaps.size()},
                          {"manifest_sha256", sum},
                          {"signer", key != nullptr ? Json(fingerprint_of(*key)) : Json()},
                          {"sensors", json_of(sensors, folder, excerpt.gaps_count_late)}});
  }
  return text_of(sensors, folder) +
         fmt::format("{}: a bundle of {} records, {}\nThe SHA-256 of its manifest is {}\n",
                     arguments.bundle, excerpt.records,
                     key != nullptr ? "signed by " + fingerprint_of(*key) : "not signed", sum);
}

Result<> write_bundle(Reading& reading, std::span<const Instant> span, const Arguments& arguments,
                      EVP_PKEY* key) {
  bundle::Head head{.from = span[0],
                    .to = span[1],
                    .options = reading.options(),
                    .line_frequency = arguments.line_frequency};
  head.cluster = TRY(read_cluster_file(reading.cluster_file())).id;
  const std::filesystem::path folder = arguments.bundle;
  const bundle::Written written = TRY(bundle::write(reading.reader(), head, key, folder));
  TRY(emit(
      report_of(written, TRY(sha256_of_file(folder / bundle::manifest_file)), arguments, key)));
  print_lacks(written.excerpt);
  return {};
}

Result<> run(Reading& reading, const Arguments& arguments) {
  if (arguments.folder.empty() == arguments.bundle.empty())
    return fail(ErrorCode::usage, "give either --out DIR or --bundle DIR");
  Owned<EVP_PKEY> key;
  if (!arguments.key.empty()) key = TRY(read_private_key(arguments.key));
  if (!arguments.bundle.empty()) TRY(bundle::check_free(arguments.bundle));
  std::vector<Instant> span = TRY(reading.open());
  span[0] = TRY(start_to_export(reading.reader(), span[0], span[1], reading.options()));
  TRY(arguments.bundle.empty() ? write_files(reading, span, arguments)
                               : write_bundle(reading, span, arguments, key.get()));
  reading.print_start_notice(span[0]);
  reading.print_late_notice(span);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->hold_every_sensor();
  const auto arguments = std::make_shared<Arguments>();
  for (const char* flag : {"--json", "--format", "--counts"})
    app.remove_option(app.get_option(flag));
  reading->add_span(app, "The start, which is left out unless an archive's sensor begins there");
  app.add_option("--out", arguments->folder, "The folder for a .cfg and a .dat of each sensor")
      ->type_name("DIR");
  CLI::Option* bundle =
      app.add_option(
             "--bundle", arguments->bundle,
             "Or a new folder of evidence: those, CSV, the catalogue, the gaps and their sums")
          ->type_name("DIR");
  app.add_option("--sign", arguments->key, "Sign the bundle with this private key, in PEM")
      ->type_name("KEY")
      ->needs(bundle);
  app.add_option("--line-frequency", arguments->line_frequency,
                 "For sensors that do not give theirs")
      ->type_name("HZ")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--json", arguments->json, "Print the report as JSON");
  return [reading, arguments] { return run(*reading, *arguments); };
}

const Command command(
    Section::read, "export",
    "Write the records between two instants as COMTRADE, or as a bundle of evidence",
    "freezeframe export 14:02:06 14:02:09 --sensors 'north/*' --out event\n"
    "  freezeframe export 14:02:06 14:02:09 --bundle evidence --sign key.pem",
    define);

}  // namespace
}  // namespace freezeframe::export_command
