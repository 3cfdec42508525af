// The pages that give the same bytes as the commands of their names.
#include "frontend/doubt_notice.h"
#include "frontend/gap_notice.h"
#include "frontend/late_notice.h"
#include "text/digest_printer.h"
#include "text/event_printer.h"
#include "text/gap_printer.h"
#include "text/ranking_printer.h"
#include "text/record_printer.h"
#include "text/summary_printer.h"
#include "web/read_arguments.h"
#include "web/routes.h"
#include "wire/records_encoding.h"

namespace freezeframe::web {
namespace {

class RowWriter {
 public:
  RowWriter(const Read& read, RecordPrinter::Kind kind, Response& response)
      : read_(read), kind_(kind), response_(response) {}

  Result<> add(const Records& records, std::span<const Verdict> reasons = {}) {
    if (!printer_) {
      const CatalogView catalog =
          TRY(kind_ == RecordPrinter::Kind::rejected
                  ? read_.reader->catalog_of_rejected(read_.instants[1], read_.options)
                  : read_.reader->catalog_at(read_.instants[1], read_.options));
      printer_.emplace(kind_, read_.notation, catalog.dataset, catalog.sensors);
    }
    text_.clear();
    TRY(printer_->print_rows(text_, records, reasons));
    return response_.write(text_);
  }

  // An empty answer still has its headings.
  Result<> finish() { return printer_ ? Result<>() : add({}); }

 private:
  const Read& read_;
  RecordPrinter::Kind kind_;
  Response& response_;
  std::optional<RecordPrinter> printer_;
  std::string text_;
};

// A header goes before the answer, so little time is spent on it. A span that is not stable fails
// here, so that it is not waited for twice.
Result<> add_gap_header(const Read& read, Response& response) {
  const GapNotice notice = find_gap_notice(*read.reader, read.instants[0], read.instants[1],
                                           read.options, std::chrono::milliseconds(200));
  if (notice.why_not.code == ErrorCode::unstable || notice.why_not.code == ErrorCode::unavailable)
    return fail(notice.why_not);
  response.headers.emplace_back(
      "Freezeframe-Sensors-With-Gaps",
      notice.sensors ? std::to_string(notice.sensors->size()) : "unknown");
  return {};
}

void add_notice_headers(const Read& read, Response& response) {
  const LateNotice notice = find_late_notice(*read.reader, read.instants, read.options);
  response.headers.emplace_back(
      "Freezeframe-Sensors-With-Late-Records",
      notice.sensors ? std::to_string(notice.sensors->size()) : "unknown");
  const DoubtNotice doubt = find_doubt_notice(*read.reader, read.instants, read.options);
  response.headers.emplace_back("Freezeframe-Sensors-In-Doubt",
                                doubt.sensors ? std::to_string(doubt.sensors->size()) : "unknown");
}

}  // namespace

Result<> serve_at(Call& call) {
  const Read read = TRY(call.take_read(Shape::picture, {"t"}));
  const Picture picture = TRY(read.reader->at(read.instants[0], read.options));
  add_notice_headers(read, call.response);
  const Records& records = *picture.records;
  if (read.raw) {
    Bytes bytes;
    encode_records(records, bytes);
    return call.response.write({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }
  const auto dataset = TRY(read.reader->dataset_of(picture, read.options));
  RecordPrinter printer(RecordPrinter::Kind::picture, read.notation, dataset, records.sensor);
  std::string text;
  TRY(printer.print_picture(text, picture.at, records, picture.revision));
  return call.response.write(text);
}

Result<> serve_range(Call& call) {
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  TRY(add_gap_header(read, call.response));
  add_notice_headers(read, call.response);
  RowWriter rows(read, RecordPrinter::Kind::range, call.response);
  TRY(read.reader->range(read.instants[0], read.instants[1], read.options,
                         [&](const Records& records) { return rows.add(records); }));
  return rows.finish();
}

Result<> serve_late(Call& call) {
  const bool every_reason = TRY(call.query.take_flag("all"));
  std::vector<std::string> ends{"t0", "t1"};
  if (!call.query.has("t0") && !call.query.has("t1")) ends.clear();
  Read read = TRY(call.take_read(Shape::rows, ends));
  if (ends.empty()) read.instants = {beginning_of_time, end_of_time - 1ns};
  RowWriter rows(read, RecordPrinter::Kind::rejected, call.response);
  const EachRejected add = std::bind_front(&RowWriter::add, &rows);
  TRY(read.reader->rejected(read.instants[0], read.instants[1], read.options,
                            every_reason ? add : only_late(add)));
  return rows.finish();
}

Result<> serve_summary(Call& call) {
  const unsigned points = TRY(call.query.take_number("points")).value_or(1);
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  TRY(add_gap_header(read, call.response));
  add_notice_headers(read, call.response);
  SummaryPrinter printer(read.notation);
  const auto send = [&](const Summary& summary) -> Result<> {
    printer.add(summary);
    return call.response.write(printer.take());
  };
  TRY(read.reader->summary(read.instants[0], read.instants[1], points, read.options, send));
  return call.response.write(printer.take());
}

Result<> serve_gaps(Call& call) {
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  const Gaps found = TRY(read.reader->gaps(read.instants[0], read.instants[1], read.options));
  return call.response.write(print_gaps(*found.dataset, found.gaps, read.notation));
}

Result<> serve_events(Call& call) {
  const std::vector<std::string> conditions = call.query.take_all("where");
  if (TRY(call.query.take_flag("follow"))) return serve_followed_events(call, conditions);
  const bool ranks = TRY(call.query.take_flag("rank"));
  if (ranks && conditions.size() != 1)
    return fail(ErrorCode::usage, "`rank` needs just one `where`");
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  TRY(add_gap_header(read, call.response));
  add_notice_headers(read, call.response);
  if (ranks) {
    return call.response.write(
        print_ranking(TRY(rank_sensors(*read.reader, read.instants[0], read.instants[1],
                                       conditions[0], read.options)),
                      read.notation));
  }
  EventPrinter printer(read.notation);
  const auto send = [&](std::span<const Event> events) {
    printer.add(events);
    return call.response.write(printer.take());
  };
  TRY(read.reader->events(read.instants[0], read.instants[1], conditions, read.options, send));
  return call.response.write(printer.take());
}

Result<> serve_digest(Call& call) {
  const Read read = TRY(call.take_read(Shape::object, {"t"}));
  const Digest digest = TRY(read.reader->digest(read.instants[0], read.options));
  return call.response.write(print_digest(read.instants[0], digest, read.notation));
}

Result<> serve_verify(Call& call) {
  const std::optional<std::string> given = call.query.take("digest");
  const std::string expected = given ? TRY(parse_hash(*given)) : "";
  const Read read = TRY(call.take_read(Shape::object, {"t"}));
  if (!read.options.filter.takes_all() || !read.options.channels.empty() || read.options.replica ||
      read.options.is_with_late()) {
    return fail(ErrorCode::usage, "this compares the final view of every sensor on every replica");
  }
  const Digests digests =
      read.reader->verify(read.instants[0], read.options.wait, read.options.classes);
  TRY(compare_digests(digests, expected));
  return call.response.write(print_comparison(read.instants[0], digests, true, read.notation));
}

}  // namespace freezeframe::web
