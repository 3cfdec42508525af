#include <fcntl.h>
#include <unistd.h>

#include "frontend/matrix_output.h"
#include "reading.h"
#include "text/time_text.h"

namespace freezeframe::range_command {
namespace {

Result<std::size_t> print_raw(Reading& reading, Instant from, Instant to, RangeOrder order) {
  RawStream stream;
  std::size_t count = 0;
  const auto add = [&](const Records& records) {
    count += records.size();
    return stream.add(records);
  };
  TRY(reading.reader().range(from, to, reading.options(), add, order));
  TRY(stream.finish());
  return count;
}

// A pipe's usual 64 kB make its two ends wake each other a dozen times for each batch. This is the
// most that Linux allows by default. If it refuses, or the output is no pipe, nothing changes.
void widen_output_pipe() {
  constexpr int pipe_bytes = 1 << 20;
  std::ignore = fcntl(STDOUT_FILENO, F_SETPIPE_SZ, pipe_bytes);
}

struct RangeArguments {
  std::optional<std::string> every;
  std::optional<std::string> rate;
  std::optional<std::string> order;
  const CLI::Option* is_long = nullptr;
};

Result<> print_range(Reading& reading, const RangeArguments& given) {
  const RangeOrder order = TRY(parse_order(given.order));
  const std::optional<Duration> step = TRY(parse_step(given.every));
  const std::optional<double> rate =
      TRY(parse_matrix_rate(given.rate, step.has_value(), given.is_long->count() > 0));
  if ((step || rate) && reading.raw())
    return fail(ErrorCode::usage, "--{} has no raw format; use arrow", step ? "every" : "rate");
  const std::vector<Instant> span = TRY(reading.open());
  if (reading.arrow()) widen_output_pipe();
  const std::size_t count = TRY(step   ? reading.output().pictures(span[0], span[1], *step)
                                : rate ? write_matrix(reading.output(), span[0], span[1], *rate)
                                : reading.raw() ? print_raw(reading, span[0], span[1], order)
                                                : reading.output().range(span[0], span[1], order));
  const std::string_view unit = step ? "pictures" : rate ? "rows" : "records";
  fmt::print(stderr, "{} {} in ({}, {}]\n", count, unit, format_instant(span[0]),
             format_instant(span[1]));
  step || rate ? reading.print_series_notices(span[0], span[1], step)
               : reading.print_notices(span[0], span[1]);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  reading->add_allow_lost(app);
  reading->add_long(app);
  const auto given = std::make_shared<RangeArguments>();
  given->is_long = app.get_option("--long");
  app.add_option("--every", given->every,
                 "In place of the records, a picture at each multiple of this")
      ->type_name("DURATION");
  app.add_option("--rate", given->rate,
                 "In place of the records, a matrix with so many aligned rows a second, and a "
                 "column for each sensor")
      ->type_name("RATE");
  app.add_option("--order", given->order,
                 "`time`, which is the default; or `stored`, which is quicker, and keeps only each "
                 "sensor's records in order")
      ->type_name("ORDER");
  return [reading, given] { return print_range(*reading, *given); };
}

const Command command(Section::read, "range", "Stream every record between two instants",
                      "freezeframe range now-5s now --sensors relay-7 --format csv\n"
                      "  freezeframe range now-1h now --order stored --format arrow >hour.arrow\n"
                      "  freezeframe range now-5s now --rate 30 --channels frequency --format csv\n"
                      "  freezeframe range now-5s now --every 100ms --long --format csv",
                      define);

}  // namespace
}  // namespace freezeframe::range_command
