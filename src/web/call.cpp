#include "web/call.h"

#include "client/conditions.h"
#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "client/span_parts.h"
#include "frontend/read_classes.h"
#include "text/time_text.h"
#include "web/read_arguments.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace {

// Each row of an answer may repeat them.
constexpr std::size_t new_name_bytes_max = 8 << 10;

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
                                                const std::vector<std::string>& classes) {
  Result<std::shared_ptr<Reader>> reader = site.reader_of(dataset);
  if (!guest) return reader;
  if (!reader)
    return reader.error().code == ErrorCode::not_found ? Guest::nothing_matches() : reader;
  const auto known = (*reader)->fetch_dataset();
  TRY(ReaderInside::of(**reader).check_not_dropped());
  if (!guest->has_sensors_in(*known, classes)) return Guest::nothing_matches();
  if (!classes.empty()) guest->classes = classes;
  guest->may_be_shown(*reader, guest->sensors_in(*known));
  return reader;
}

Result<Read> Call::take_read(Shape shape, const std::vector<std::string>& instants,
                             std::span<const std::string> conditions) {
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
  if (read.options.allow_lost && shape != Shape::rows)
    return fail(ErrorCode::usage, "`allow_lost` is only for a read of a span");
  if (read.options.wait > timing::request_wait_max)
    return fail(ErrorCode::usage, "the wait may be at most 60s");
  if (bytes_of_new_names(read.options) > new_name_bytes_max)
    return fail(ErrorCode::usage,
                "the names of aliases and derived channels may have {} bytes in all",
                new_name_bytes_max);
  read.reader = TRY(reader_of(dataset, read.options.classes));
  if (shape != Shape::object && shape != Shape::series && !guest) {
    read.options = read.reader->with_read_classes(std::move(read.options));
    if (const auto names = classes_left_out(*read.reader, read.options); !names.empty())
      response.headers.emplace_back("Freezeframe-Classes-Left-Out", std::to_string(names.size()));
  }
  const ReadOptions asked = read.options;
  if (guest)
    read.options = {.filter = {guest->globs()},
                    .wait = asked.wait,
                    .current_names = true,
                    .classes = asked.classes};
  if (shape != Shape::object) {
    ReadOptions sized = asked;
    sized.filter = read.options.filter;
    read.room = TRY(site.room_for(response.guest_name, *read.reader, sized));
  }
  read.instants = TRY(moments.resolve(*read.reader, read.options));
  if (guest) {
    // This waits until the catalogue has each of its sensors that has a record by then.
    if (shape == Shape::picture || shape == Shape::rows)
      TRY(options_for_parts(*read.reader, read.instants.back(), read.options));
    read.options = TRY(guest->narrow(*read.reader->dataset(), asked));
    guest->may_be_shown(read.reader, *read.options.referable);
    guest->is_streaming = shape == Shape::pictures || shape == Shape::endless_rows;
  }
  if (!instants.empty())
    read.options =
        TRY(reads::with_revision_for(conditions, *read.reader, read.instants.back(), read.options));
  if (const std::optional<Instant> revision = read.options.revision) {
    response.headers.emplace_back("Freezeframe-Revision", format_instant(*revision));
  }
  return read;
}

}  // namespace freezeframe::web
