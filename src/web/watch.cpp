// The pages that give a picture for each report, or each event, for as long as the client listens.
#include <absl/strings/numbers.h>

#include "frontend/event_notices.h"
#include "frontend/follow_events.h"
#include "frontend/report_stream.h"
#include "frontend/silences_in_series.h"
#include "runtime/clock.h"
#include "text/event_printer.h"
#include "text/json_line.h"
#include "text/picture_series.h"
#include "web/notice_headers.h"
#include "web/routes.h"

namespace freezeframe::web {
namespace {

// The headers have long been sent, so a picture's or an event's own line of JSON has them.
Result<> write_with_notices(std::string_view lines, std::vector<std::string> notices,
                            Response& response) {
  std::erase(notices, "");
  if (notices.empty()) return response.write(lines);
  std::string list = json_line(nlohmann::json(notices));
  list.pop_back();
  const std::size_t end = lines.rfind('}', lines.find('\n'));
  return response.write(
      fmt::format(R"({}, "notices": {}{})", lines.substr(0, end), list, lines.substr(end)));
}

}  // namespace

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
  DoubtsInSeries doubts;
  SilencesInSeries silences(*read.reader, read.options);
  for (unsigned sent = 0; !count || sent < *count; ++sent) {
    const std::optional<TimedPicture> report = TRY(stream.next(while_wanted));
    if (!report) break;
    const std::string_view text = TRY(series.print(report->picture));
    const Picture& picture = report->picture;
    if (sent == 0) add_picture_headers(read, picture, call.response);
    if (read.raw || read.notation != Notation::json) {
      TRY(call.response.write(text));
    } else {
      std::vector<std::string> news{
          doubts.news_in(picture.at, *picture.records, read.reader->dataset()),
          silences.news_through(picture.at).text()};
      if (sent + 1 == count) news.push_back(silences.last_news().text());
      TRY(write_with_notices(text, std::move(news), call.response));
    }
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
  // The headers are those of the events that are past already.
  if (const Result<Instant> stable = stream.stable(); stable && *stable > stream.position()) {
    const Read past{read.reader, read.options, {stream.position(), *stable}};
    std::ignore = add_span_headers(past, call.response, conditions);
  }
  EventNotices notices(*read.reader, stream.position(), conditions, read.options);
  std::vector<std::string> unsaid;
  const auto note_through = [&](Instant at) {
    if (read.notation != Notation::json) return;
    for (std::string& news : notices.news_through(at)) {
      if (std::ranges::count(unsaid, news) == 0) unsaid.push_back(std::move(news));
    }
  };
  EventPrinter printer(read.notation);
  while (!call.response.client_has_gone()) {
    TRY(follow_events(*read.reader, stream, [&](std::span<const Event> events) -> Result<> {
      note_through(events.back().stamp);
      printer.add(events);
      return write_with_notices(printer.take(), std::exchange(unsaid, {}), call.response);
    }));
    note_through(stream.position());
    TRY(call.response.flush());
  }
  return {};
}

}  // namespace freezeframe::web
