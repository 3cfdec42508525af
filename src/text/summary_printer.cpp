#include "text/summary_printer.h"

#include "text/channel_columns.h"

namespace freezeframe {
namespace {

std::string number_cell(double number, ChannelType type, Notation notation) {
  std::string cell;
  if (type == ChannelType::float32) {
    append_number(cell, static_cast<float>(number), notation);
  } else {
    append_number(cell, number, notation);
  }
  return cell;
}

// The least and greatest are values of records, so they are printed as `range` prints them.
std::pair<std::string, std::string> bounds_of(const Summary& summary, std::size_t place,
                                              ChannelType type, Notation notation) {
  if (place < summary.integers.size() && !summary.integers[place].empty()) {
    const IntegerBounds& exact = summary.integers[place];
    return {std::to_string(exact.min), std::to_string(exact.max)};
  }
  const Summary::Cell& cell = summary.cells[place];
  return {number_cell(cell.min, type, notation), number_cell(cell.max, type, notation)};
}

}  // namespace

SummaryPrinter::SummaryPrinter(Notation notation)
    : rows_(notation,
            {"sensor", "from", "to", "channel", "count", "min", "mean", "max", "unit", "bad"}) {}

void SummaryPrinter::add(const Summary& summary) {
  const Sensor& sensor = *summary.dataset->find(summary.sensor);
  const std::string name = rows_.text(sensor.name);
  const std::vector<Channel>& channels = sensor.schema->channels;
  std::vector<std::pair<std::string, std::string>> names_and_units;
  names_and_units.reserve(channels.size());
  for (const Channel& channel : channels) {
    names_and_units.emplace_back(rows_.text(channel.name), rows_.text(unit_label(channel)));
  }

  const Notation notation = rows_.notation();
  for (std::size_t window = 0; window < summary.windows.size(); ++window) {
    const std::string from = rows_.instant(summary.windows[window].from);
    const std::string to = rows_.instant(summary.windows[window].to);
    for (std::size_t channel = 0; channel < channels.size(); ++channel) {
      const std::size_t place = window * channels.size() + channel;
      const Summary::Cell& cell = summary.cells.at(place);
      const auto [min, max] = bounds_of(summary, place, channels[channel].field.type, notation);
      rows_.add({name, from, to, names_and_units[channel].first, std::to_string(cell.count), min,
                 number_cell(cell.mean, ChannelType::float64, notation), max,
                 names_and_units[channel].second, std::to_string(cell.bad)});
    }
  }
}

}  // namespace freezeframe
