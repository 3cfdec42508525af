#include "reading.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

struct Watch {
  std::shared_ptr<Reading> reading;
  std::string every = "10ms";
  std::uint64_t count = UINT64_MAX;
  const CLI::Option* wait = nullptr;
  std::optional<RecordPrinter> printer;
  std::vector<std::uint64_t> labels_versions;  // Of the names that `printer` has.

  // Each read is sent ahead of its instant. Unless --wait was given, a stall is only reported.
  Result<Picture> await(Instant at) const {
    for (bool reported = false;; reported = true) {
      ReadOptions options = reading->options();
      options.wait += std::max(at - wall_now(), Duration{});
      Result<Picture> picture = reading->reader().at(at, options);
      if (picture || !wait->empty()) return picture;
      const Error& error = picture.error();
      if (error.code != ErrorCode::unstable && error.code != ErrorCode::unavailable) return picture;
      if (!reported) fmt::print(stderr, "waiting: {}\n", error.message);
    }
  }

  Result<> print(const Picture& picture) {
    const Records& records = *picture.records;
    if (reading->raw()) return emit_raw(records, true);
    if (!records.empty()) {
      const auto dataset = TRY(reading->reader().dataset_with(records.sensor.back()));
      if (labels_versions != dataset->labels_versions) printer.reset();
      labels_versions = dataset->labels_versions;
    }
    // A sensor that is new may bring new columns, and CSV then gets a new line of headings.
    if (!printer || !printer->covers(records)) printer.emplace(TRY(reading->printer_for(records)));
    std::string text;
    TRY(printer->print_picture(text, picture.at, records));
    return emit(text);
  }

  Result<> run() {
    const Result<Duration> period = parse_duration(every);
    if (!period) return fail(ErrorCode::usage, "--every: {}", period.error().message);
    if (*period <= Duration{}) return fail(ErrorCode::usage, "--every must be more than zero");
    TRY(reading->open());
    if (const auto dataset = reading->reader().dataset(); dataset->archive) {
      return fail(ErrorCode::usage, "{} is an archive, so nothing in it changes", dataset->name);
    }
    const Instant start = wall_now();
    Instant at = start - start.time_since_epoch() % *period;
    for (std::uint64_t shown = 0; shown < count; ++shown, at += *period) TRY(print(TRY(await(at))));
    return {};
  }
};

Action define(CLI::App& app) {
  const auto watch = std::make_shared<Watch>(Watch{Reading::define(app)});
  app.add_option("--every", watch->every, "The time between pictures. None is skipped")
      ->type_name("DURATION")
      ->capture_default_str();
  app.add_option("--count", watch->count, "Stop after this many pictures")->type_name("N");
  watch->wait = app.get_option("--wait")
                    ->description("Give up if a picture is not stable this long after its instant")
                    ->default_str("");
  return [watch] { return watch->run(); };
}

const Command command(Section::read, "watch", "Show pictures as they become stable",
                      "freezeframe watch --every 1s --sensors 'pmu-0000*'", define);

}  // namespace
}  // namespace freezeframe
