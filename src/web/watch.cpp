// The page that gives a picture for each report, for as long as the client listens.
#include <absl/strings/numbers.h>

#include "frontend/report_stream.h"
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
  read.room = TRY(call.site.room_for(*read.reader, read.options, options.rate));
  PictureSeries series(*read.reader, read.options,
                       read.raw ? std::nullopt : std::optional(read.notation));
  const auto while_wanted = [&](const std::optional<Error>&) -> Result<> {
    if (call.response.client_has_gone()) return fail(ErrorCode::failed, "the client has gone");
    return {};
  };
  for (unsigned sent = 0; !count || sent < *count; ++sent) {
    const std::optional<TimedPicture> report = TRY(stream.next(while_wanted));
    if (!report) break;
    TRY(call.response.write(TRY(series.print(report->picture))));
    TRY(call.response.flush());
  }
  return {};
}

}  // namespace freezeframe::web
