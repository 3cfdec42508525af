#include "frontend/lost_notice.h"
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

Result<> print_range(Reading& reading, const std::optional<std::string>& every,
                     const std::optional<std::string>& order_name) {
  const RangeOrder order = TRY(parse_order(order_name));
  const std::optional<Duration> step = TRY(parse_step(every));
  if (step && reading.raw()) return fail(ErrorCode::usage, "--every has no raw format; use arrow");
  const std::vector<Instant> span = TRY(reading.open());
  const std::size_t count = TRY(step            ? reading.output().pictures(span[0], span[1], *step)
                                : reading.raw() ? print_raw(reading, span[0], span[1], order)
                                                : reading.output().range(span[0], span[1], order));
  fmt::print(stderr, "{} {} in ({}, {}]\n", count, step ? "pictures" : "records",
             format_instant(span[0]), format_instant(span[1]));
  reading.print_notices(span[0], span[1]);
  if (!step) return {};
  const std::string lost =
      find_lost_notice(reading.reader(), span[0], span[1], *step, reading.options()).text();
  if (!lost.empty()) fmt::print(stderr, "{}\n", lost);
  return {};
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_span(app);
  reading->add_long(app);
  const auto every = std::make_shared<std::optional<std::string>>();
  app.add_option("--every", *every, "In place of the records, a picture at each multiple of this")
      ->type_name("DURATION");
  const auto order = std::make_shared<std::optional<std::string>>();
  app.add_option("--order", *order,
                 "`time`, which is the default; or `stored`, which is quicker, and keeps only each "
                 "sensor's records in order")
      ->type_name("ORDER");
  return [reading, every, order] { return print_range(*reading, *every, *order); };
}

const Command command(Section::read, "range", "Stream every record between two instants",
                      "freezeframe range now-5s now --sensors relay-7 --format csv\n"
                      "  freezeframe range now-1h now --order stored --format arrow >hour.arrow\n"
                      "  freezeframe range now-5s now --every 100ms --long --format csv",
                      define);

}  // namespace
}  // namespace freezeframe::range_command
