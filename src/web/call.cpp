#include "web/call.h"

#include "client/span_parts.h"
#include "text/time_text.h"
#include "web/read_arguments.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace {

Result<std::string_view> type_of(const std::string& format, Shape shape) {
  const bool lines = shape != Shape::picture && shape != Shape::object;
  const bool has_raw = shape == Shape::picture || shape == Shape::pictures;
  if (format == "json") return lines ? "application/x-ndjson" : json_type;
  if (format == "csv") return "text/csv; charset=utf-8";
  if (format == "raw" && has_raw) return "application/octet-stream";
  if (format == "arrow" &&
      (shape == Shape::picture || shape == Shape::rows || shape == Shape::rejected_rows))
    return "application/vnd.apache.arrow.stream";
  return fail(ErrorCode::usage,
              "the format must be json or csv, for a picture raw, or for a table that ends arrow");
}

}  // namespace

std::string Call::take_dataset() { return query.take("dataset").value_or(site.default_dataset()); }

Result<std::shared_ptr<Reader>> Call::reader_of(const std::string& dataset,
                                                const std::vector<std::string>& classes) const {
  Result<std::shared_ptr<Reader>> reader = site.reader_of(dataset);
  if (!guest) return reader;
  const bool is_hidden = reader ? !guest->has_sensors_in(*(*reader)->fetch_dataset(), classes)
                                : reader.error().code == ErrorCode::not_found;
  return is_hidden ? Guest::nothing_matches() : reader;
}

Result<> Call::check_still_allowed(const Read& read) {
  return guest ? guest->check_still_covers(read.reader->dataset(), read.options) : Result<>();
}

Result<Read> Call::take_read(Shape shape, const std::vector<std::string>& instants) {
  std::vector<std::string> texts;
  texts.reserve(instants.size());
  for (const std::string& name : instants) texts.push_back(TRY(query.require(name)));
  const std::string zone = query.take("tz").value_or("UTC");
  const Moments moments = TRY(Moments::parse(texts, zone));

  const ReadArguments arguments = TRY(query.take_read_arguments());
  const std::string format = query.take("format").value_or("json");
  const std::string dataset = take_dataset();
  TRY(query.finish());
  response.type = TRY(type_of(format, shape));

  Read read{.notation = format == "csv" ? Notation::csv : Notation::json,
            .raw = format == "raw",
            .arrow = format == "arrow"};
  read.options = TRY(arguments.parse(zone));
  if (read.options.wait > timing::request_wait_max)
    return fail(ErrorCode::usage, "the wait may be at most 60s");
  read.reader = TRY(reader_of(dataset, read.options.classes));
  const ReadOptions asked = read.options;
  if (guest)
    read.options = {.filter = {guest->globs()},
                    .wait = asked.wait,
                    .current_names = true,
                    .classes = asked.classes};
  if (shape != Shape::object) read.room = TRY(site.room_for(*read.reader, read.options));
  read.instants = TRY(moments.resolve(*read.reader, read.options));
  if (guest) {
    // This waits until the catalogue has each of its sensors that has a record by then.
    if (shape == Shape::picture || shape == Shape::rows)
      TRY(options_for_parts(*read.reader, read.instants.back(), read.options));
    read.options = TRY(guest->narrow(*read.reader->dataset(), asked));
  }
  if (!instants.empty())
    read.options = TRY(read.reader->with_revision(read.instants.back(), read.options));
  if (const std::optional<Instant> revision = read.options.revision) {
    response.headers.emplace_back("Freezeframe-Revision", format_instant(*revision));
  }
  return read;
}

}  // namespace freezeframe::web
