#include "reading.h"

#include <fmt/format.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "base/bytes.h"
#include "client/conditions.h"
#include "frontend/doubt_notice.h"
#include "frontend/late_notice.h"
#include "frontend/lost_notice.h"
#include "frontend/read_classes.h"
#include "frontend/sources.h"
#include "frontend/span_start.h"
#include "operator.h"
#include "runtime/clock.h"
#include "text/time_text.h"
#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

constexpr std::size_t raw_table_records = 1 << 12;
constexpr std::size_t raw_table_values = 4 << 20;

}  // namespace

std::shared_ptr<Reading> Reading::define(CLI::App& app, Scope scope) {
  auto reading = std::make_shared<Reading>();
  reading->is_of_records_ = scope == Scope::records || scope == Scope::final_records;
  add_cluster_option(app, reading->cluster_);
  add_dataset_option(app, reading->dataset_);
  std::vector<std::string> formats{"table", "csv", "json"};
  if (scope == Scope::records) {
    app.add_flag("--with-late", reading->arguments_.with_late,
                 "Add the records that came too late for the final answer, flagged `late`");
    app.add_option(
           "--revision", reading->arguments_.revision,
           "Only those logged by this instant, so that the answer never changes [all so far]")
        ->type_name("INSTANT");
  }
  if (reading->is_of_records_) {
    formats.insert(formats.end(), {"arrow", "raw"});
    app.add_option("--sensors", reading->arguments_.globs,
                   "Only sensors whose name matches; may be repeated")
        ->type_name("GLOB")
        ->allow_extra_args(false);
    app.add_option("--tag", reading->arguments_.tags,
                   "Only sensors that have this tag; may be repeated")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
    app.add_option("--channels", reading->arguments_.channels,
                   "Only channels whose name matches, and sensors that have one; may be repeated")
        ->type_name("GLOB")
        ->allow_extra_args(false);
    app.add_option(
           "--derive", reading->arguments_.derive,
           "Add a channel, such as 'I0 = abs(zero(Ia, Ib, Ic))' or 'V = rms(Va)'; may be repeated")
        ->type_name("'NAME = EXPR'")
        ->allow_extra_args(false);
    app.add_option("--alias", reading->arguments_.aliases,
                   "Give this name to each sensor's channel that matches; may be repeated")
        ->type_name("NAME=GLOB")
        ->allow_extra_args(false);
    app.add_flag("--counts", reading->arguments_.counts,
                 "Give scaled channels as the device's counts, not in their units");
    app.add_flag("--current-names", reading->arguments_.current_names,
                 "Select and print by the present names, tags and rates, not those of the instant");
  }
  app.add_option("--class", reading->arguments_.classes,
                 "Read, and wait for, only this class of sensors; may be repeated")
      ->type_name("CLASS")
      ->allow_extra_args(false);
  app.add_option("--wait", reading->arguments_.wait,
                 "How long to wait for stability; 0 waits only for the groups to answer")
      ->type_name("DURATION")
      ->capture_default_str();
  if (scope != Scope::every_replica) {
    app.add_option("--replica", reading->arguments_.replica,
                   "Ask only this roster position of each group")
        ->type_name("POSITION")
        ->check(CLI::IsMember({0, 1, 2}));
  }
  app.add_option("--tz", reading->zone_, "The zone of a time that names none [the local zone]")
      ->type_name("ZONE");
  app.add_option("--format", reading->format_, "How to print the answer")
      ->type_name("FORMAT")
      ->check(CLI::IsMember(formats))
      ->capture_default_str();
  app.add_flag("--json", reading->json_, "The same as --format json");
  return reading;
}

CLI::Option* Reading::add_instant(CLI::App& app, const std::string& name,
                                  const std::string& meaning) {
  CLI::Option* option = app.add_option(name)->description(meaning)->type_name("INSTANT");
  instants_.push_back(option);
  return option;
}

void Reading::add_span(CLI::App& app, const std::string& start) {
  add_instant(app, "T0", start + "; written as for `at`")->required();
  add_instant(app, "T1", "The end, which is included")->required();
}

void Reading::add_allow_lost(CLI::App& app) {
  app.add_flag("--allow-lost", arguments_.allow_lost,
               "Read instants that a restore or a forced recovery has lost as a gap");
}

void Reading::add_long(CLI::App& app) {
  app.add_flag("--long", is_long_, "A row for each sensor, time and channel");
}

// The directory may be restarting too, so the caller's wait also covers that.
Result<std::unique_ptr<Reader>> Reading::connect() const {
  for (const Uptime began = steady_now();; std::this_thread::sleep_for(10ms)) {
    auto reader = Reader::connect(cluster_, dataset_, 0, use_);
    if (reader || reader.error().code != ErrorCode::unavailable ||
        steady_now() - began >= options_.wait) {
      return reader;
    }
  }
}

// A file's own times were read as UTC, so here they would miss its records by hours.
void Reading::explain_local_time(const std::vector<std::string>& texts) const {
  const Instant now = wall_now();
  const Zone local = parse_zone("").value_or(absl::UTCTimeZone());
  for (const std::string& text : texts) {
    const Result<Instant> here = parse_instant(text, local, now);
    if (!here || *here == parse_instant(text, absl::UTCTimeZone(), now).value_or(*here)) continue;
    // `publish` outlives the reader of its log. Unlike fmt::print, a stream does not throw then.
    std::cerr << fmt::format(
        "'{}' names no zone, and is read in the local one, as {}. By default `import` "
        "reads such times as UTC: give --tz UTC for the same here\n",
        text, format_instant(*here));
    return;
  }
}

Result<> Reading::check() {
  if (json_ && format_ != "table" && format_ != "json") {
    return fail(ErrorCode::usage, "--json and --format {} exclude each other", format_);
  }
  if (json_) format_ = "json";
  if (is_long_ && raw())
    return fail(ErrorCode::usage, "--long and --format raw exclude each other");
  options_ = TRY(arguments_.parse(zone_));
  return {};
}

Result<std::vector<Instant>> Reading::open(std::span<const std::string> conditions) {
  TRY(check());
  std::vector<std::string> texts;
  for (const CLI::Option* option : instants_) {
    if (!option->empty()) texts.push_back(option->as<std::string>());
  }
  const Moments moments = TRY(Moments::parse(texts, zone_));
  reader_ = TRY(connect());
  if (is_of_records_) {
    // Only the names show whether a pattern is one, and only then are the classes known.
    TRY(reader_->fetch_sensors(options_, conditions));
    options_ = reader_->with_read_classes(std::move(options_));
    TRY(reader_->fetch_sensors(options_, conditions));
  }
  // `publish` outlives the reader of its log. Unlike fmt::print, a stream does not throw then.
  if (const std::string text = find_class_notice(*reader_, options_, Caller::command);
      !text.empty())
    std::cerr << printable(text) << '\n';
  if (reader_->dataset()->archive && zone_.empty()) explain_local_time(texts);
  std::vector<Instant> instants = TRY(moments.resolve(*reader_, options_));
  if (!instants.empty())
    options_ = TRY(reads::with_revision_for(conditions, *reader_, instants.back(), options_));
  return instants;
}

Notation Reading::notation() const {
  if (format_ == "json") return Notation::json;
  return format_ == "csv" ? Notation::csv : Notation::table;
}

void Reading::print_later_names(Instant at) const {
  const auto latest = reader_->dataset();
  if (options_.current_names || latest->has_labels_of(at)) return;
  const Dataset then = latest->as_of(at);
  for (const std::string& name : options_.filter.globs) {
    if (then.find(name) != nullptr || latest->find(name) == nullptr) continue;
    fmt::print(stderr, "no sensor was named '{}' at that instant; see --current-names\n",
               printable(name));
  }
}

void Reading::print_late_notice(std::span<const Instant> instants,
                                std::span<const std::string> conditions) {
  print_later_names(instants.back());
  const std::string lost = describe_left_out(
      spans_left_out(*reader_->dataset(), instants.front(), instants.back(), options_));
  if (!lost.empty()) fmt::print(stderr, "{}\n", lost);
  const ReadOptions sources = sources_of(*reader_, instants.back(), options_, conditions);
  const std::string doubt = find_doubt_notice(*reader_, instants, sources).text();
  if (!doubt.empty()) fmt::print(stderr, "{}\n", doubt);
  const std::string text =
      options_.revision ? "with late records, at revision " + format_instant(*options_.revision)
                        : find_late_notice(*reader_, instants, sources).text();
  if (!text.empty()) fmt::print(stderr, "{}\n", text);
}

void Reading::print_start_notice(Instant from) {
  const std::string text = find_start_notice(*reader_, from, options_);
  if (!text.empty()) fmt::print(stderr, "{}\n", text);
}

void Reading::print_notices(Instant from, Instant to, std::span<const std::string> conditions) {
  print_all(find_notices(*reader_, from, to, options_, conditions, Caller::command), to);
}

void Reading::print_notices(const Picture& picture) {
  print_all(find_notices(*reader_, picture, options_, Caller::command), picture.at);
}

void Reading::print_series_notices(Instant from, Instant to, std::optional<Duration> step) {
  print_all(find_series_notices(*reader_, from, to, step, options_, Caller::command), to);
}

void Reading::print_all(const std::vector<Notice>& notices, Instant end) const {
  print_later_names(end);
  for (const Notice& notice : notices) fmt::print(stderr, "{}\n", notice.text);
  if (options_.revision)
    fmt::print(stderr, "with late records, at revision {}\n", format_instant(*options_.revision));
}

AnswerOutput Reading::output() { return {*reader_, options_, notation(), arrow(), is_long_, emit}; }

Result<> emit(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return {};
  }
  if (errno == EPIPE) {  // As after `| head`: end quietly, like any filter.
    std::signal(SIGPIPE, SIG_DFL);
    std::raise(SIGPIPE);
  }
  return fail(ErrorCode::failed, "cannot write the output: {}", std::strerror(errno));
}

Result<> emit_raw(const Records& records, bool in_stream) {
  Bytes bytes(in_stream ? sizeof(std::uint64_t) : 0);
  encode_records(records, bytes);
  if (in_stream) store<std::uint64_t>(bytes.data(), bytes.size() - sizeof(std::uint64_t));
  return emit({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Result<> RawStream::add(const Records& records) {
  for (std::size_t first = 0; first < records.size();) {
    std::size_t last = first;
    std::size_t values = table_.values.size();
    const std::size_t end = std::min(records.size(), first + raw_table_records - table_.size());
    while (last < end && values < raw_table_values) values += records.values_of(last++).size();
    table_.append(records, std::exchange(first, last), last);
    if (table_.size() == raw_table_records || values >= raw_table_values) TRY(finish());
  }
  return {};
}

Result<> RawStream::finish() {
  if (!table_.empty()) TRY(emit_raw(table_, true));
  table_.clear();
  return {};
}

}  // namespace freezeframe
