#include "frontend/notices.h"
#include "frontend/report_stream.h"
#include "frontend/silences_in_series.h"
#include "reader/timing.h"
#include "reading.h"
#include "runtime/clock.h"
#include "runtime/scheduling.h"
#include "text/picture_series.h"
#include "text/time_text.h"

namespace freezeframe::watch_command {
namespace {

// An ordinary thread would wait behind any scan on this machine, for up to a time slice. But a
// replay, or a picture that is slow to print, must not hold up batches.
class LivePrinter {
 public:
  LivePrinter(PictureSeries& series, Reader& reader, const ReadOptions& options)
      : series_(series), reader_(reader), silences_(reader, options) {
    priority_.set_needed(false);
  }

  Result<> show(const Picture& picture) {
    const Uptime began = steady_now();
    TRY(emit(TRY(series_.print(picture))));
    say(doubts_.news_in(picture.at, *picture.records, reader_.dataset()));
    const Uptime ended = steady_now();
    usual_time_ += (ended - began - usual_time_) / pictures_averaged;
    priority_.set_needed(usual_time_ < quick_print &&
                         picture.at > wall_now() - reads::timing::live_age_max);
    priority_.review(ended);
    say(silences_.news_through(picture.at).text());
    return {};
  }

  void finish() { say(silences_.last_news().text()); }

 private:
  static void say(const std::string& news) {
    if (!news.empty()) fmt::print(stderr, "{}\n", news);
  }

  static constexpr Duration quick_print = 1ms;
  static constexpr int pictures_averaged = 8;

  PictureSeries& series_;
  const Reader& reader_;
  DoubtsInSeries doubts_;
  SilencesInSeries silences_;
  runtime::LivePriority priority_;
  Duration usual_time_{};
};

struct Watch {
  std::shared_ptr<Reading> reading;
  std::string every = "10ms";
  std::optional<double> rate;
  std::uint64_t count = UINT64_MAX;
  const CLI::Option* wait = nullptr;

  // Each read is sent ahead of its instant. Unless --wait was given, a stall is only reported.
  Result<Picture> await(Instant at) const {
    for (bool reported = false;; reported = true) {
      ReadOptions options = reading->options();
      options.wait += std::max(at - wall_now(), Duration{});
      Result<Picture> picture = reading->reader().at(at, options);
      if (picture || !wait->empty()) return picture;
      const Error& error = picture.error();
      if (!is_stall(error)) return picture;
      if (!reported) fmt::print(stderr, "waiting: {}\n", error.message);
    }
  }

  Result<> show_periods(LivePrinter& printer) const {
    const Result<Duration> period = parse_duration(every);
    if (!period) return fail(ErrorCode::usage, "--every: {}", period.error().message);
    if (*period <= Duration{}) return fail(ErrorCode::usage, "--every must be more than zero");
    if (const auto dataset = reading->reader().dataset(); dataset->archive) {
      return fail(ErrorCode::usage, "{} is an archive, so nothing in it changes; --rate replays it",
                  dataset->name);
    }
    const Instant start = wall_now();
    Instant at = start - start.time_since_epoch() % *period;
    for (std::uint64_t shown = 0; shown < count; ++shown, at += *period) {
      TRY(printer.show(TRY(await(at))));
    }
    return {};
  }

  Result<> show_reports(LivePrinter& printer, std::optional<Instant> from) const {
    const ReportStream::Options options{*rate, from, reading->options(), !wait->empty()};
    ReportStream stream = TRY(ReportStream::open(reading->reader(), options));
    for (std::uint64_t shown = 0; shown < count; ++shown) {
      bool reported = false;
      const auto report = TRY(stream.next([&](const std::optional<Error>& stall) -> Result<> {
        if (stall && !std::exchange(reported, true)) {
          fmt::print(stderr, "waiting: {}\n", stall->message);
        }
        return {};
      }));
      if (!report) break;
      TRY(printer.show(report->picture));
    }
    return {};
  }

  Result<> run() const {
    if (reading->arrow())
      return fail(ErrorCode::usage, "an Arrow stream cannot gain columns; use `range --every`");
    const std::vector<Instant> from = TRY(reading->open());
    PictureSeries series(reading->reader(), reading->options(),
                         reading->raw() ? std::nullopt : std::optional(reading->notation()));
    LivePrinter printer(series, reading->reader(), reading->options());
    TRY(rate ? show_reports(printer, from.empty() ? std::nullopt : std::optional(from.front()))
             : show_periods(printer));
    printer.finish();
    return {};
  }
};

Action define(CLI::App& app) {
  const auto watch =
      std::make_shared<Watch>(Watch{Reading::define(app, Reading::Scope::final_records)});
  app.get_option("--format")->get_validator(0)->description("{table,csv,json,raw}");
  CLI::Option* rate =
      app.add_option("--rate", watch->rate,
                     "One picture for each report of devices that report this often a second")
          ->type_name("R");
  watch->reading->add_instant(app, "--from", "Resume after this instant, such as the last `at`")
      ->needs(rate);
  app.add_option("--every", watch->every, "Or else the time between pictures. None is skipped")
      ->type_name("DURATION")
      ->capture_default_str()
      ->excludes(rate);
  app.add_option("--count", watch->count, "Stop after this many pictures")->type_name("N");
  watch->wait = app.get_option("--wait")
                    ->description("Give up if a picture is not stable this long after its instant")
                    ->default_str("");
  return [watch] { return watch->run(); };
}

const Command command(Section::read, "watch", "Show pictures as they become stable",
                      "freezeframe watch --rate 60 --sensors 'pmu-0000*' --json\n"
                      "  freezeframe watch --every 1s",
                      define);

}  // namespace
}  // namespace freezeframe::watch_command
