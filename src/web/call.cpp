#include "web/call.h"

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
  if (format == "arrow" && (shape == Shape::picture || shape == Shape::rows))
    return "application/vnd.apache.arrow.stream";
  return fail(ErrorCode::usage,
              "the format must be json or csv, for a picture raw, or for a table that ends arrow");
}

}  // namespace

std::string Call::take_dataset() { return query.take("dataset").value_or(site.default_dataset()); }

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
  read.reader = TRY(site.reader_of(dataset));
  if (shape != Shape::object) read.room = TRY(site.room_for(*read.reader, read.options));
  read.instants = TRY(moments.resolve(*read.reader, read.options));
  if (!instants.empty())
    read.options = TRY(read.reader->with_revision(read.instants.back(), read.options));
  if (const std::optional<Instant> revision = read.options.revision) {
    response.headers.emplace_back("Freezeframe-Revision", format_instant(*revision));
  }
  return read;
}

}  // namespace freezeframe::web
