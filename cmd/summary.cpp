#include <fmt/format.h>

#include "reading.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// One row for each sensor, window and channel. In JSON, one line each.
class SummaryPrinter {
 public:
  explicit SummaryPrinter(Notation notation) : notation_(notation), table_(headings()) {
    if (notation == Notation::csv) text_ = fmt::format("{}\n", fmt::join(headings(), ","));
  }

  void add(const Sensor& sensor, const Summary& summary) {
    const std::vector<Channel>& channels = sensor.schema->channels;
    for (std::size_t i = 0; i < summary.cells.size(); ++i) {
      const Summary::Window& window = summary.windows.at(i / channels.size());
      const Channel& channel = channels[i % channels.size()];
      const Summary::Cell& cell = summary.cells[i];
      add_row({text(sensor.name), instant(window.from), instant(window.to), text(channel.name),
               std::to_string(cell.count), extreme(cell.min, channel), number(cell.mean),
               extreme(cell.max, channel)});
    }
  }

  Result<> flush() {
    return emit(notation_ == Notation::table ? table_.take() : std::exchange(text_, {}));
  }

 private:
  static const std::vector<std::string>& headings() {
    static const std::vector<std::string> names{"sensor", "from", "to",   "channel",
                                                "count",  "min",  "mean", "max"};
    return names;
  }

  void add_row(std::vector<std::string> cells) {
    if (notation_ == Notation::table) return table_.add(std::move(cells));
    for (std::size_t i = 0; i < cells.size(); ++i) {
      if (notation_ == Notation::json) text_.append(i == 0 ? "{\"" : "\"").append(headings()[i]) += "\":";
      text_.append(cells[i]) += ',';
    }
    text_.pop_back();
    text_ += notation_ == Notation::json ? "}\n" : "\n";
  }

  std::string text(std::string_view value) const {
    std::string cell;
    append_text(cell, value, notation_);
    return cell;
  }

  std::string instant(Instant value) const {
    return notation_ == Notation::json ? '"' + format_instant(value) + '"' : format_instant(value);
  }

  template <class Float>
  std::string number(Float value) const {
    std::string cell;
    append_number(cell, value, notation_);
    return cell;
  }

  // The least or greatest value is one of the records', so it is printed as `range` prints it.
  std::string extreme(double value, const Channel& channel) const {
    return channel.field.type == ChannelType::float32 ? number(static_cast<float>(value))
                                                      : number(value);
  }

  Notation notation_;
  Table table_;
  std::string text_;
};

Result<> print_summary(Reading& reading, std::uint32_t points) {
  if (reading.raw()) return fail(ErrorCode::usage, "a summary has no raw format; use csv or json");
  const std::vector<Instant> span = TRY(reading.open());
  SummaryPrinter printer(reading.notation());
  const auto print = [&](const Summary& summary) -> Result<> {
    const auto dataset = TRY(reading.reader().dataset_with(summary.sensor));
    printer.add(*dataset->find(summary.sensor), summary);
    return printer.flush();
  };
  TRY(reading.reader().summary(span[0], span[1], points, reading.options(), print));
  fmt::print(stderr, "{} windows in ({}, {}]\n", points, format_instant(span[0]),
             format_instant(span[1]));
  return printer.flush();
}

Action define(CLI::App& app) {
  const auto reading = Reading::define(app);
  reading->add_instant(app, "T0", "The start, which is left out; written as for `at`")->required();
  reading->add_instant(app, "T1", "The end, which is included")->required();
  const auto points = std::make_shared<std::uint32_t>(1);
  app.add_option("--points", *points, "How many windows to cut the span into")
      ->type_name("N")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  return [reading, points] { return print_summary(*reading, *points); };
}

const Command command(Section::read, "summary",
                      "Give the count, minimum, mean and maximum of each channel and window",
                      "freezeframe summary now-1h now --points 60 --sensors relay-7", define);

}  // namespace
}  // namespace freezeframe
