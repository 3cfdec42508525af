// The pages that give the same bytes as the commands of their names.
#include "frontend/answer_output.h"
#include "frontend/matrix_output.h"
#include "text/digest_printer.h"
#include "web/notice_headers.h"
#include "web/read_arguments.h"
#include "web/routes.h"
#include "wire/records_encoding.h"

namespace freezeframe::web {
namespace {

AnswerOutput output_of(const Read& read, Response& response, bool is_long = false) {
  return {*read.reader, read.options, read.notation,
          read.arrow,   is_long,      std::bind_front(&Response::write, &response)};
}

Result<> refuse_late_view(const Query& query) {
  if (!query.has("with_late") && !query.has("revision") && !query.has("derive")) return {};
  return fail(ErrorCode::usage, "this page takes none of `with_late`, `revision` and `derive`");
}

}  // namespace

Result<> serve_at(Call& call) {
  const bool is_long = TRY(call.query.take_flag("long"));
  const Read read = TRY(call.take_read(Shape::picture, {"t"}));
  const Picture picture = TRY(read.reader->at(read.instants[0], read.options));
  add_picture_headers(read, picture, call.response);
  if (!read.raw) return output_of(read, call.response, is_long).picture(picture);
  if (is_long) return fail(ErrorCode::usage, "a raw picture cannot be long");
  Bytes bytes;
  encode_records(*picture.records, bytes);
  return call.response.write({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Result<> serve_range(Call& call) {
  const bool is_long = TRY(call.query.take_flag("long"));
  const std::optional<Duration> step = TRY(parse_step(call.query.take("every")));
  const RangeOrder order = TRY(parse_order(call.query.take("order")));
  const std::optional<double> rate =
      TRY(parse_matrix_rate(call.query.take("rate"), step.has_value(), is_long));
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  TRY(step || rate ? add_series_headers(read, step, call.response)
                   : add_span_headers(read, call.response));
  const AnswerOutput output = output_of(read, call.response, is_long);
  TRY(step   ? output.pictures(read.instants[0], read.instants[1], *step)
      : rate ? write_matrix(output, read.instants[0], read.instants[1], *rate)
             : output.range(read.instants[0], read.instants[1], order));
  return {};
}

Result<> serve_late(Call& call) {
  TRY(refuse_late_view(call.query));
  const bool is_long = TRY(call.query.take_flag("long"));
  const bool every_reason = TRY(call.query.take_flag("all"));
  std::vector<std::string> ends{"t0", "t1"};
  if (!call.query.has("t0") && !call.query.has("t1")) ends.clear();
  Read read = TRY(call.take_read(Shape::rejected_rows, ends));
  if (ends.empty()) read.instants = {beginning_of_time, end_of_time - 1ns};
  add_late_log_headers(read, call.response);
  return output_of(read, call.response, is_long)
      .rejected(read.instants[0], read.instants[1], every_reason);
}

Result<> serve_summary(Call& call) {
  const std::optional<unsigned> points = TRY(call.query.take_number("points"));
  const std::optional<Duration> step = TRY(parse_step(call.query.take("every")));
  if (step && points) return fail(ErrorCode::usage, "give either `points` or `every`");
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  TRY(add_span_headers(read, call.response));
  add_summary_headers(read, call.response);
  return output_of(read, call.response)
      .summary(read.instants[0], read.instants[1], points.value_or(1), step);
}

Result<> serve_gaps(Call& call) {
  if (call.query.has("derive")) return fail(ErrorCode::usage, "this page takes no `derive`");
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  const Gaps found = TRY(read.reader->gaps(read.instants[0], read.instants[1], read.options));
  add_headers_beside_gaps(read, call.response);
  return output_of(read, call.response).gaps(found);
}

Result<> serve_events(Call& call) {
  const std::vector<std::string> conditions = call.query.take_all("where");
  if (TRY(call.query.take_flag("follow"))) return serve_followed_events(call, conditions);
  const bool ranks = TRY(call.query.take_flag("rank"));
  if (ranks && conditions.size() != 1)
    return fail(ErrorCode::usage, "`rank` needs just one `where`");
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}, conditions));
  TRY(add_span_headers(read, call.response, conditions));
  const AnswerOutput output = output_of(read, call.response);
  if (ranks) return output.ranking(read.instants[0], read.instants[1], conditions[0]);
  TRY(output.events(read.instants[0], read.instants[1], conditions));
  return {};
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
