#include "web/call.h"

#include "text/time_text.h"
#include "web/read_arguments.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace {

Result<std::string_view> type_of(const std::string& format, Shape shape) {
  const bool lines = shape == Shape::rows || shape == Shape::pictures;
  const bool has_raw = shape == Shape::picture || shape == Shape::pictures;
  if (format == "json") return lines ? "application/x-ndjson" : json_type;
  if (format == "csv") return "text/csv; charset=utf-8";
  if (format == "raw" && has_raw) return "application/octet-stream";
  return fail(ErrorCode::usage, "the format must be json or csv, or for a picture raw");
}

}  // namespace

std::string Call::take_dataset() { return query.take("dataset").value_or(site.default_dataset()); }

Result<Read> Call::take_read(Shape shape, const std::vector<std::string>& instants) {
  std::vector<std::string> texts;
  texts.reserve(instants.size());
  for (const std::string& name : instants) texts.push_back(TRY(query.require(name)));
  const std::string zone = query.take("tz").value_or("UTC");
  const Moments moments = TRY(Moments::parse(texts, zone));

  ReadArguments arguments;
  arguments.globs = query.take_all("sensors");
  arguments.tags = query.take_all("tag");
  arguments.classes = query.take_all("class");
  arguments.channels = query.take_all("channels");
  arguments.current_names = TRY(query.take_flag("current_names"));
  arguments.derive = query.take_all("derive");
  arguments.counts = TRY(query.take_flag("counts"));
  arguments.with_late = TRY(query.take_flag("with_late"));
  arguments.revision = query.take("revision").value_or("");
  arguments.wait = query.take("wait").value_or(arguments.wait);
  arguments.replica = TRY(query.take_number("replica"));

  const std::string format = query.take("format").value_or("json");
  const std::string dataset = take_dataset();
  TRY(query.finish());
  response.type = TRY(type_of(format, shape));

  Read read{.notation = format == "csv" ? Notation::csv : Notation::json, .raw = format == "raw"};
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
