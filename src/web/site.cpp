#include "web/site.h"

#include <nlohmann/json.hpp>

#include "admin/diagnosis.h"
#include "console_files.h"
#include "runtime/clock.h"
#include "text/json_line.h"
#include "text/record_printer.h"
#include "text/summary_printer.h"
#include "web/read_arguments.h"
#include "wire/records_encoding.h"

namespace freezeframe::web {
namespace {

// However many consoles are open, the nodes are asked at most this often.
constexpr Duration survey_every = 250ms;

// This process may outlive a sensor's name. While the directory is down, only one request in this
// long waits for it.
constexpr Duration names_every = 1s;

// Each has threads and a catalogue of its own.
constexpr std::size_t readers_max = 8;

// A waiting request holds one of the server's threads.
constexpr Duration wait_max = 60s;

constexpr std::string_view json_type = "application/json";
constexpr std::string_view text_type = "text/plain; charset=utf-8";

}  // namespace

struct Site::Read {
  std::shared_ptr<Reader> reader;
  ReadOptions options;
  std::vector<Instant> instants;
  std::string format;

  Notation notation() const { return format == "csv" ? Notation::csv : Notation::json; }
  std::string_view type_of(std::string_view json) const {
    return format == "csv" ? "text/csv; charset=utf-8" : json;
  }
  std::string_view stream_type() const { return type_of("application/x-ndjson"); }
};

Result<> Site::handle(const Request& request, Exchange& exchange) {
  ++requests_;
  Result<> outcome = route(request, exchange);
  if (!outcome) ++failures_;
  return outcome;
}

Result<> Site::route(const Request& request, Exchange& exchange) {
  const std::string& path = request.path;
  if (path == "/v1/at") return at(request, exchange);
  if (path == "/v1/range") return range(request, exchange);
  if (path == "/v1/summary") return summary(request, exchange);
  if (path == "/v1/status") return status(request, exchange);
  if (path == "/metrics") return metrics(exchange);
  if (path == "/healthz") {
    TRY(recent_survey());
    return exchange.respond(200, text_type, "ok\n");
  }
  if (path == "/") return exchange.respond(200, "text/html; charset=utf-8", console_html);
  if (path == "/console.css") return exchange.respond(200, "text/css", console_css);
  if (path == "/console.js") return exchange.respond(200, "text/javascript", console_js);
  return fail(ErrorCode::not_found,
              "there is no such page; try /, /v1/at, /v1/range, /v1/summary or /v1/status");
}

Result<Site::Read> Site::prepare(Query& query, const std::vector<std::string>& instants) {
  std::vector<std::string> texts;
  texts.reserve(instants.size());
  for (const std::string& name : instants) texts.push_back(TRY(query.require(name)));
  const Moments moments = TRY(Moments::parse(texts, query.take("tz").value_or("UTC")));
  ReadArguments arguments{.globs = query.take_all("sensors"), .tags = query.take_all("tag")};
  arguments.wait = query.take("wait").value_or(arguments.wait);
  arguments.replica = TRY(query.take_number("replica"));
  Read read{.options = TRY(arguments.parse()), .format = query.take("format").value_or("json")};
  const std::string dataset = query.take("dataset").value_or(dataset_);
  TRY(query.finish());
  if (read.options.wait > wait_max) return fail(ErrorCode::usage, "the wait may be at most 60s");
  if (read.format != "json" && read.format != "csv" && (read.format != "raw" || texts.size() > 1)) {
    return fail(ErrorCode::usage, "the format must be json or csv, or for a picture raw");
  }
  read.reader = TRY(reader_of(dataset));
  read.instants = TRY(moments.resolve(*read.reader, read.options));
  return read;
}

Result<> Site::at(const Request& request, Exchange& exchange) {
  Query query(request);
  const Read read = TRY(prepare(query, {"t"}));
  const Picture picture = TRY(read.reader->at(read.instants[0], read.options));
  const Records& records = *picture.records;
  if (read.format == "raw") {
    Bytes bytes;
    encode_records(records, bytes);
    return exchange.respond(200, "application/octet-stream",
                            {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }
  const std::shared_ptr<const Dataset> dataset =
      records.empty() ? read.reader->dataset()
                      : TRY(read.reader->dataset_with(records.sensor.back()));
  RecordPrinter printer(RecordPrinter::Kind::picture, read.notation(), dataset, records.sensor);
  std::string text;
  TRY(printer.print_picture(text, picture.at, records));
  return exchange.respond(200, read.type_of(json_type), text);
}

Result<> Site::range(const Request& request, Exchange& exchange) {
  Query query(request);
  const Read read = TRY(prepare(query, {"t0", "t1"}));
  std::optional<RecordPrinter> printer;
  const auto send = [&](const Records& records) -> Result<> {
    // Made at the first page, when the span is stable, and so all its sensors are registered.
    if (!printer) {
      if (!records.empty()) TRY(read.reader->dataset_with(records.sensor.front()));
      const std::shared_ptr<const Dataset> dataset = read.reader->fetch_dataset();
      printer.emplace(RecordPrinter::Kind::range, read.notation(), dataset,
                      dataset->select(read.options.filter));
    }
    std::string text;
    TRY(printer->print_rows(text, records));
    return exchange.stream(read.stream_type(), text);
  };
  TRY(read.reader->range(read.instants[0], read.instants[1], read.options, send));
  if (!printer) TRY(send({}));
  return exchange.end_stream(read.stream_type());
}

Result<> Site::summary(const Request& request, Exchange& exchange) {
  Query query(request);
  const unsigned points = TRY(query.take_number("points")).value_or(1);
  const Read read = TRY(prepare(query, {"t0", "t1"}));
  SummaryPrinter printer(read.notation());
  const auto send = [&](const Summary& summary) -> Result<> {
    const std::shared_ptr<const Dataset> dataset = TRY(read.reader->dataset_with(summary.sensor));
    printer.add(*dataset->find(summary.sensor), summary);
    return exchange.stream(read.stream_type(), printer.take());
  };
  TRY(read.reader->summary(read.instants[0], read.instants[1], points, read.options, send));
  TRY(exchange.stream(read.stream_type(), printer.take()));
  return exchange.end_stream(read.stream_type());
}

Result<> Site::status(const Request& request, Exchange& exchange) {
  Query query(request);
  const std::string dataset = query.take("dataset").value_or(dataset_);
  TRY(query.finish());
  const nlohmann::ordered_json json = to_json(TRY(diagnose(*TRY(recent_survey()), dataset)));
  return exchange.respond(200, json_type, json_line(json));
}

Result<> Site::metrics(Exchange& exchange) {
  Metrics page;
  add_process_metrics(page);
  page.counter("http_requests_total", "HTTP requests.", static_cast<double>(requests_));
  page.counter("http_failures_total", "HTTP requests that were refused or cut short.",
               static_cast<double>(failures_));
  return exchange.respond(200, "text/plain; version=0.0.4; charset=utf-8", page.text());
}

Result<std::shared_ptr<Reader>> Site::reader_of(const std::string& dataset) {
  std::unique_lock lock(readers_mutex_);
  const auto found = std::ranges::find(readers_, dataset, &OpenReader::dataset);
  if (found != readers_.end()) {
    std::rotate(found, found + 1, readers_.end());
    const std::shared_ptr<Reader> reader = readers_.back().reader;
    if (steady_now() < readers_.back().names_due) return reader;
    readers_.back().names_due = steady_now() + names_every;
    lock.unlock();
    reader->fetch_dataset();
    return reader;
  }
  lock.unlock();
  const std::shared_ptr<Reader> reader = TRY(Reader::connect(admin_->cluster().path, dataset));
  lock.lock();
  if (readers_.size() == readers_max) readers_.erase(readers_.begin());
  readers_.push_back({dataset, reader, steady_now() + names_every});
  return reader;
}

Result<std::shared_ptr<const Survey>> Site::recent_survey() {
  const std::scoped_lock lock(survey_mutex_);
  if (steady_now() >= survey_due_) {
    Result<Survey> survey = take_survey(*admin_);
    survey_due_ = steady_now() + survey_every;
    survey_ =
        survey ? Result<std::shared_ptr<const Survey>>(std::make_shared<Survey>(std::move(*survey)))
               : fail(survey.error());
  }
  return survey_;
}

}  // namespace freezeframe::web
