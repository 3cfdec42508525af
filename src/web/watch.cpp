// The pages that give a picture for each report, or each event, for as long as the client listens.
#include <absl/strings/numbers.h>

#include "frontend/follow_events.h"
#include "frontend/report_stream.h"
#include "runtime/clock.h"
#include "text/event_printer.h"
#include "text/picture_series.h"
#include "web/routes.h"

namespace freezeframe::web {

Result<> serve_watch(Call& call) {
  ReportStream::Options options{.gives_up = call.query.has("wait")};
  const std::string rate = TRY(call.query.require("rate"));
  if (!absl::SimpleAtod(rate, &options.rate)) {
    return fail(ErrorCode::usage, "rate={} is not a number", rate);
  }
  const std::optional<unsigned> count = TRY(call.query.take_number("count"));
  const std::vector<std::string> instants(call.query.has("from") ? 1 : 0, "from");
  Read read = TRY(call.take_read(Shape::pictures, instants));
  options.read = read.options;
  if (!instants.empty()) options.from = read.instants[0];

  ReportStream stream = TRY(ReportStream::open(*read.reader, options));
  read.room.reset();
  read.room =
      TRY(call.site.room_for(call.response.guest_name, *read.reader, read.options, options.rate));
  PictureSeries series(*read.reader, read.options,
                       read.raw ? std::nullopt : std::optional(read.notation));
  const auto while_wanted = [&](const std::optional<Error>&) -> Result<> {
    if (call.response.client_has_gone()) return fail(ErrorCode::failed, "the client has gone");
    return {};
  };
  for (unsigned sent = 0; !count || sent < *count; ++sent) {
    const std::optional<TimedPicture> report = TRY(stream.next(while_wanted));
    if (!report) break;
    const std::string_view text = TRY(series.print(report->picture));
    TRY(call.response.write(text));
    TRY(call.response.flush());
  }
  return {};
}

Result<> serve_followed_events(Call& call, const std::vector<std::string>& conditions) {
  const std::vector<std::string> instants(call.query.has("t0") ? 1 : 0, "t0");
  const Read read = TRY(call.take_read(Shape::endless_rows, instants));
  if (read.options.is_with_late())
    return fail(ErrorCode::usage, "only the final view can be followed");
  EventStream stream(*read.reader, instants.empty() ? wall_now() : read.instants[0], conditions,
                     read.options);
  EventPrinter printer(read.notation);
  while (!call.response.client_has_gone()) {
    TRY(follow_events(*read.reader, stream, [&](std::span<const Event> events) -> Result<> {
      printer.add(events);
      return call.response.write(printer.take());
    }));
    TRY(call.response.flush());
  }
  return {};
}

}  // namespace freezeframe::web
