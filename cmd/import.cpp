#include "import/import.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "command.h"
#include "formats/files.h"
#include "formats/iec61850/sample_rate.h"
#include "import/amend.h"
#include "import/namesakes.h"
#include "import/stranded_spool.h"
#include "operator.h"
#include "runtime/clock.h"
#include "runtime/files/whole_file.h"
#include "text/json_line.h"
#include "text/table.h"

namespace freezeframe::import_command {
namespace {

using formats::DateOrder;
using formats::StatCovers;
using formats::TimeUnit;
namespace iec61850 = formats::iec61850;

const std::map<std::string, DateOrder> date_orders{
    {"dmy", DateOrder::dmy}, {"mdy", DateOrder::mdy}, {"ymd", DateOrder::ymd}};
const std::map<std::string, TimeUnit> time_units{
    {"s", TimeUnit::s},   {"ms", TimeUnit::ms},       {"us", TimeUnit::us},
    {"ns", TimeUnit::ns}, {"ticks", TimeUnit::ticks}, {"serial", TimeUnit::serial}};
const std::map<std::string, StatCovers> stat_covers{{"row", StatCovers::row},
                                                    {"pmu", StatCovers::pmu}};

struct Arguments {
  std::string cluster;
  std::vector<std::string> files;
  ImportOptions import;
  formats::FileOptions file;
  std::string zone;
  std::string start;
  std::string separator;
  std::string date_order;
  std::string time_unit;
  std::string stat_covers;
  std::vector<std::string> angles;
  std::string scl;
  std::string clock_error;
  bool amend = false;
  bool json = false;
};

// On a terminal, one line that is rewritten. Elsewhere, a line now and then in a long import.
class Progress {
 public:
  ~Progress() { clear(); }

  void clear() {
    if (std::exchange(shown_, false) && terminal_) fmt::print(stderr, "\r\033[K");
  }

  void show(std::string_view doing, std::uint64_t done, std::uint64_t total) {
    if (steady_now() < due_) return;
    due_ = steady_now() + (terminal_ ? 100ms : 2s);
    shown_ = true;
    const std::size_t filled = 20 * done / total;
    fmt::print(stderr, "{}[{:<20}] {} {} of {}{}", terminal_ ? "\r" : "", std::string(filled, '#'),
               doing, done, total, terminal_ ? "\033[K" : "\n");
  }

 private:
  bool terminal_ = isatty(STDERR_FILENO) != 0;
  bool shown_ = false;
  Uptime due_ = steady_now() + (terminal_ ? 0s : 1s);
};

Result<formats::FileOptions> file_options(const Arguments& arguments) {
  formats::FileOptions options = arguments.file;
  if (!arguments.zone.empty()) options.zone = TRY(parse_zone(arguments.zone));
  if (const std::string& path = arguments.scl; !path.empty()) {
    options.scl =
        TRY(iec61850::parse_scl(TRY(read_whole_file(path, iec61850::scl_size_max)), path));
  }
  if (!arguments.clock_error.empty()) {
    options.clock_error = TRY(parse_duration(arguments.clock_error));
    if (std::chrono::abs(*options.clock_error) > std::chrono::years(100))
      return fail(ErrorCode::usage, "--clock-error is at most 100 years");
  }
  if (const double rate = arguments.import.rate.value_or(0);
      rate >= 1 && rate <= iec61850::sample_rate_max)
    options.sample_rate = static_cast<std::uint32_t>(rate);
  if (!arguments.start.empty()) {
    const Instant now = wall_now();
    const auto start_in = [&](Zone zone) { return parse_instant(arguments.start, zone, now); };
    options.start = TRY(start_in(options.zone.value_or(absl::UTCTimeZone())));
    options.start_is_local = TRY(start_in(absl::FixedTimeZone(60))) != TRY(start_in(Zone()));
  }
  if (const std::string& separator = arguments.separator;
      separator == "tab" || separator == "\\t") {
    options.separator = '\t';
  } else if (separator.size() == 1) {
    options.separator = separator[0];
  } else if (!separator.empty()) {
    return fail(ErrorCode::usage, "--separator takes one character, or 'tab'");
  }
  if (!arguments.date_order.empty()) options.date_order = date_orders.at(arguments.date_order);
  if (!arguments.time_unit.empty()) options.time_unit = time_units.at(arguments.time_unit);
  if (!arguments.stat_covers.empty()) options.stat_covers = stat_covers.at(arguments.stat_covers);
  options.angles = TRY(parse_angle_settings(arguments.angles));
  if (options.time_columns.size() > 2)
    return fail(ErrorCode::usage, "--time takes one or two columns");
  return options;
}

void print_json(const ImportReport& report, const Arguments& arguments) {
  const ImportOptions& options = arguments.import;
  nlohmann::ordered_json sensors = nlohmann::ordered_json::array();
  for (const ImportReport::Part& part : report.parts) {
    sensors.push_back({{"sensor", part.sensor},
                       {"file", part.origin},
                       {"channels", part.channels},
                       {"rows", part.rows},
                       {"shared_times", part.shared_times},
                       {"first", format_instant(part.first)},
                       {"last", format_instant(part.last)}});
  }
  nlohmann::ordered_json all{{"dataset", options.dataset}, {"finished", !options.keep_open},
                             {"rows", report.rows},        {"already_saved", report.already_saved},
                             {"sensors", sensors},         {"notes", report.notes}};
  if (arguments.amend) all.erase("finished");
  if (report.unseen > 0) all["left_out"] = report.unseen;
  if (report.revision) all["revision"] = format_instant(*report.revision);
  fmt::print("{}", json_line(all));
}

void print_amended(const ImportReport& report, const std::string& dataset) {
  if (report.already_saved > 0) {
    fmt::print("{} rows are in the dataset already, and are left out.\n", report.already_saved);
  }
  fmt::print("Added {} rows to the late log of '{}'.",
             report.rows - report.already_saved - report.unseen, dataset);
  if (report.revision) {
    fmt::print(" `--with-late` shows them from revision {} on.", format_instant(*report.revision));
  }
  fmt::print("\n");
}

void print_text(const ImportReport& report, const Arguments& arguments) {
  const ImportOptions& options = arguments.import;
  Table table({"SENSOR", "ROWS", "CHANNELS", "FIRST", "LAST"});
  for (const ImportReport::Part& part : report.parts) {
    table.add({printable(part.sensor), std::to_string(part.rows), std::to_string(part.channels),
               format_instant(part.first), format_instant(part.last)});
  }
  fmt::print("{}", table.take());
  for (const std::string& note : report.notes) fmt::print("{}\n", printable(note));
  for (const ImportReport::Part& part : report.parts) {
    if (part.shared_times == 0) continue;
    fmt::print("{}: {} rows share a time with an earlier row; all are kept, in file order\n",
               printable(part.origin), part.shared_times);
  }
  if (arguments.amend) return print_amended(report, options.dataset);
  if (report.already_saved > 0) {
    fmt::print("{} rows were saved by an earlier run, and are not stored twice.\n",
               report.already_saved);
  }
  fmt::print("Imported {} rows into '{}', which is {}.\n", report.rows, options.dataset,
             options.keep_open ? "still open: `freezeframe dataset finish` makes it readable"
                               : "finished");
}

// The report lists them all, but only once the rows are in.
void announce(const std::vector<std::string>& guesses, const std::string& dataset) {
  constexpr std::size_t shown_max = 3;
  for (const std::string& guess : std::span(guesses).first(std::min(guesses.size(), shown_max)))
    fmt::print(stderr, "Assuming: {}\n", printable(guess));
  if (guesses.size() > shown_max)
    fmt::print(stderr, "The report lists {} more.\n", guesses.size() - shown_max);
  fmt::print(stderr, "If that is wrong, `freezeframe dataset drop {}` lets you start again.\n",
             printable(dataset));
}

Result<ImportReport> import_files(const Arguments& arguments) {
  auto options = file_options(arguments);
  if (!options) return fail(ErrorCode::usage, "{}", options.error().message);
  options->namesakes = namesakes_in(arguments.cluster, arguments.import.dataset);
  const auto paths = formats::distinct_inputs(arguments.files);
  Progress progress;
  std::vector<ImportSource> sources;
  sources.reserve(paths.size());
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (is_spool(paths[i])) {
      if (!arguments.file.sensor.empty())
        return fail(ErrorCode::usage, "a spool names its own sensors, so leave out --sensor");
      std::ranges::move(
          TRY(sources_in_spool(paths[i], arguments.cluster, arguments.import.dataset)),
          std::back_inserter(sources));
      continue;
    }
    sources.emplace_back([&, i] {
      progress.show("reading file", i + 1, paths.size());
      return formats::read_file(paths[i], *options);
    });
  }
  ImportOptions with_progress = arguments.import;
  with_progress.one_source = !arguments.file.sensor.empty();
  with_progress.has_spools = std::ranges::any_of(paths, is_spool);
  with_progress.on_progress = [&](std::uint64_t saved, std::uint64_t total) {
    progress.show("saving row", saved, total);
  };
  with_progress.on_guesses = [&](const std::vector<std::string>& guesses) {
    progress.clear();
    announce(guesses, arguments.import.dataset);
  };
  return (arguments.amend ? amend_dataset : import_sources)(arguments.cluster, sources,
                                                            with_progress);
}

void add_csv_options(CLI::App& app, Arguments& arguments) {
  formats::FileOptions& file = arguments.file;
  const auto add = [&](const char* flag, auto& value, const char* type, const char* help) {
    return app.add_option(flag, value, help)
        ->type_name(type)
        ->allow_extra_args(false)
        ->group("For CSV that is ambiguous (a COLUMN is a heading, or a number from 1)");
  };
  add("--time", file.time_columns, "COLUMN",
      "The time; give two for date and time, or seconds and fraction");
  add("--time-unit", arguments.time_unit, "UNIT", "Of times that are numbers")
      ->check(CLI::IsMember(time_units));
  add("--start", arguments.start, "T", "What the times count from, if not 1970");
  add("--time-base", file.time_base, "N", "Counts in a second, of a column of fractions")
      ->check(CLI::Range(1U, UINT32_MAX).description(""));
  add("--fraction-digits", file.fraction_digits, "N",
      "Fractions of a second have N decimals, less their leading zeros; 0 if they lack none")
      ->check(CLI::Range(0U, 9U).description(""));
  add("--stat-covers", arguments.stat_covers, "WHAT",
      "A STAT marks its whole row, or only the columns with its PMU's name")
      ->check(CLI::IsMember(stat_covers));
  add("--separator", arguments.separator, "CHAR", "Between cells");
  add("--decimal", file.decimal_mark, "MARK", "The decimal mark")->check(CLI::IsMember({".", ","}));
  add("--sensor-column", file.sensor_columns, "COLUMN", "Names each row's sensor");
  add("--text", file.text_columns, "COLUMN", "Keep this column as text");
  add("--skip", file.skipped_columns, "COLUMN", "Leave this column out");
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  take_as_typed(
      app.add_option(
          "FILE", arguments->files,
          "CSV, COMTRADE (.cfg or .cff), a capture of C37.118 or IEC 61850, or a gateway's spool"))
      ->required();
  add_cluster_option(app, arguments->cluster);
  std::string& dataset = arguments->import.dataset;
  CLI::Option* archive =
      app.add_option("--dataset", dataset, "The archive, which is created if need be")
          ->type_name("NAME");
  CLI::Option* amend =
      app.add_option("--amend", dataset,
                     "Or a live dataset, to whose late log the rows go. No final answer changes")
          ->type_name("DATASET")
          ->excludes(archive);
  app.add_option("--sensor", arguments->file.sensor,
                 "The sensor's name, in place of the file's stem")
      ->type_name("NAME");
  app.add_option("--tz", arguments->zone,
                 "The zone of times that name none (an archive assumes UTC)")
      ->type_name("ZONE");
  app.add_option("--date-order", arguments->date_order, "Of dates such as 05/11/2017")
      ->type_name("ORDER")
      ->check(CLI::IsMember(date_orders));
  app.add_flag("--keep-open", arguments->import.keep_open, "Leave the archive open for more files")
      ->excludes(amend);
  app.add_option("--rate", arguments->import.rate,
                 "Rows a second, or 0 for none, if not as they show")
      ->type_name("N")
      ->excludes(amend);
  app.add_option("--angle", arguments->angles,
                 "Whether a channel, or each that a glob matches, is an angle: deg, rad or none")
      ->type_name("CHANNEL=UNIT")
      ->allow_extra_args(false);
  app.add_flag(
         "--no-backlog", arguments->import.no_backlog,
         "No gateway will send the records of this gap, so the rows need not give way to them")
      ->needs(amend);
  app.add_flag("--same-units", arguments->import.same_units,
               "Values are in their sensor's units, where only one of the two states any")
      ->needs(amend);
  app.add_flag("--true-times", arguments->import.true_times,
               "The files' times are right, though their sensor's clock is far off")
      ->needs(amend);
  app.add_flag("--same-config", arguments->file.same_config,
               "A captured device kept its configuration, where the capture does not show it")
      ->needs(amend);
  app.add_option("--scl", arguments->scl,
                 "The names and scales of a capture's Sampled Values and GOOSE")
      ->type_name("FILE");
  app.add_option("--clock-error", arguments->clock_error,
                 "How far the clock that captured those was ahead, such as 485ms or -2s")
      ->type_name("DURATION");
  app.add_option("--encoding", arguments->file.encoding, "Of the files' text (default: UTF-8)")
      ->type_name("NAME");
  app.add_flag("--json", arguments->json, "Print the report as JSON");
  add_csv_options(app, *arguments);
  return [arguments, archive, amend]() -> Result<> {
    arguments->amend = !amend->empty();
    if (archive->empty() && amend->empty()) {
      return fail(ErrorCode::usage, "--dataset is required, or else --amend");
    }
    const ImportReport report = TRY(import_files(*arguments));
    (arguments->json ? print_json : print_text)(report, *arguments);
    return {};
  };
}

const Command command(Section::write, "import",
                      "Load CSV, COMTRADE or packet captures into an archive or a late log",
                      "freezeframe import sag/*.csv --dataset sag", define);

}  // namespace
}  // namespace freezeframe::import_command
