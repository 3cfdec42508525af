// The pages that InfluxDB's clients write to, with the statuses that those act on.
#include "base/version.h"
#include "text/json_line.h"
#include "web/routes.h"
#include "write/line_writer.h"

namespace freezeframe::web {
namespace {

constexpr unsigned too_large = 413;

std::string_view influx_code_of(unsigned status) {
  switch (status) {
    case 400:
      return "invalid";
    case 403:
      return "forbidden";
    case 404:
      return "not found";
    case 409:
      return "conflict";
    case too_large:
      return "request too large";
    case 415:
      return "unsupported media type";
    case 422:
      return "unprocessable entity";
    case 429:
      return "too many requests";
    case 503:
      return "unavailable";
    default:
      return "internal error";
  }
}

// Clients of version 1 read `error`, and those of version 2 `code` and `message`.
std::string refusal_for_influx(Response& response, const Error& error) {
  if (response.status == 429 || response.status == 503)
    response.headers.emplace_back("Retry-After", "1");
  return json_line(nlohmann::ordered_json{{"code", influx_code_of(response.status)},
                                          {"message", error.message},
                                          {"error", error.message}});
}

// Telegraf's output for version 1 drops its batch after any status from 400 to 499.
std::string refusal_for_influx_1(Response& response, const Error& error) {
  if (response.status == 429) response.status = 503;
  return refusal_for_influx(response, error);
}

// Unless the refusal has these words, which tell it that the dataset may be still to come.
Result<std::shared_ptr<PointWriter>> writer_of(const std::string& dataset, Site& site) {
  Result<std::shared_ptr<PointWriter>> writer = site.writers.of(dataset);
  if (!writer && writer.error().code == ErrorCode::not_found)
    writer.error().message.insert(0, "database not found: ");
  return writer;
}

// `usage` is what a body gets for passing a limit.
template <class T>
Result<T> with_status_for_limits(Response& response, Result<T> result) {
  if (!result && result.error().code == ErrorCode::usage) response.status = too_large;
  return result;
}

struct Arguments {
  std::string dataset;
  Duration precision{};
  std::string sensor_class;
};

Result<Arguments> take_arguments(Call& call) {
  Query& query = call.query;
  // A credential says who may write, and a dataset has one retention and one consistency.
  for (const char* unused : {"org", "orgID", "u", "p", "rp", "consistency"}) query.take_all(unused);
  std::optional<std::string> dataset = query.take("bucket");
  if (!dataset) dataset = query.take("db");
  if (dataset.value_or("").empty()) return fail(ErrorCode::usage, "`bucket` or `db` is required");
  const std::string precision = query.take("precision").value_or("");
  Arguments arguments{*dataset, TRY(parse_precision(precision.empty() ? "ns" : precision)),
                      query.take("class").value_or("")};
  TRY(query.finish());
  return arguments;
}

// An agent drops its batch after 400 or 422, and sends it again after 503. But the words "partial
// write" make it drop the batch whatever the status.
Result<> answer(const PointsOutcome& outcome, bool is_version_2, Response& response) {
  if (outcome.reasons.empty()) {
    response.status = 204;
    response.headers.emplace_back("Freezeframe-Late-Values", std::to_string(outcome.late));
    response.headers.emplace_back("Freezeframe-Spooled-Values", std::to_string(outcome.spooled));
    return {};
  }
  std::string message = fmt::format(
      "{}: {} lines are unreadable, {} values are refused, and {} values are stored",
      outcome.is_worth_retrying ? "send it again" : "partial write", outcome.unreadable_lines,
      outcome.refused, outcome.saved + outcome.late + outcome.spooled);
  for (const auto& [line, why] : outcome.reasons)
    message += fmt::format("\nline {}: {}", line, why);
  if (outcome.is_worth_retrying) return fail(ErrorCode::unavailable, "{}", message);
  if (is_version_2 && outcome.unreadable_lines == 0) response.status = 422;
  return fail(ErrorCode::invalid, "{}", message);
}

}  // namespace

Result<> serve_line_protocol(const Request& request, Call& call) {
  Response& response = call.response;
  const bool is_version_2 = request.path == influx_2_write_path;
  response.describe_refusal = is_version_2 ? refusal_for_influx : refusal_for_influx_1;
  TRY(check_may_write(request, call.site));
  const Arguments arguments = TRY(take_arguments(call));
  const Allowance::Share turn = TRY(call.site.writes_in_progress.take(response.guest_name));
  const Coding coding = TRY(coding_of(request, response));
  const std::string body =
      TRY(with_status_for_limits(response, unpacked(TRY(response.read_body(too_large)), coding)));
  const std::shared_ptr<PointWriter> writer = TRY(writer_of(arguments.dataset, call.site));
  TRY(response.check_rights());
  const PointsOutcome outcome = TRY(with_status_for_limits(
      response, as_for_a_writer(call.site.writers.unless_stopping(
                    writer->write(body, arguments.precision, arguments.sensor_class)))));
  Site::Counts& counts = call.site.counts;
  counts.saved_values += outcome.saved;
  counts.late_values += outcome.late;
  counts.spooled_values += outcome.spooled;
  counts.refused_values += outcome.refused;
  counts.unreadable_lines += outcome.unreadable_lines;
  return answer(outcome, is_version_2, response);
}

Result<> serve_ping(Call& call) {
  call.response.status = 204;
  call.response.headers.emplace_back("X-Influxdb-Version",
                                     fmt::format("freezeframe {}", release_version()));
  return {};
}

}  // namespace freezeframe::web
