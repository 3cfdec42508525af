#include "text/summary_printer.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "text/time_text.h"

namespace freezeframe {
namespace {

constexpr std::array headings{"sensor", "from", "to", "channel", "count", "min", "mean", "max"};

std::string text_cell(std::string_view text, Notation notation) {
  std::string cell;
  append_text(cell, text, notation);
  return cell;
}

std::string number_cell(double number, ChannelType type, Notation notation) {
  std::string cell;
  if (type == ChannelType::float32) {
    append_number(cell, static_cast<float>(number), notation);
  } else {
    append_number(cell, number, notation);
  }
  return cell;
}

}  // namespace

SummaryPrinter::SummaryPrinter(Notation notation)
    : notation_(notation), table_({headings.begin(), headings.end()}) {
  if (notation == Notation::csv) text_ = fmt::format("{}\n", fmt::join(headings, ","));
}

void SummaryPrinter::add(const Sensor& sensor, const Summary& summary) {
  const std::string name = text_cell(sensor.name, notation_);
  const std::vector<Channel>& channels = sensor.schema->channels;
  std::vector<std::string> channel_names;
  channel_names.reserve(channels.size());
  for (const Channel& channel : channels)
    channel_names.push_back(text_cell(channel.name, notation_));

  const char* quote = notation_ == Notation::json ? "\"" : "";
  std::size_t next = 0;
  for (const Summary::Window& window : summary.windows) {
    const std::string from = quote + format_instant(window.from) + quote;
    const std::string to = quote + format_instant(window.to) + quote;
    for (std::size_t channel = 0; channel < channels.size(); ++channel) {
      const Summary::Cell& cell = summary.cells.at(next++);
      // The least and greatest are values of records, so they are printed as `range` prints them.
      const ChannelType type = channels[channel].field.type;
      add_row({name, from, to, channel_names[channel], std::to_string(cell.count),
               number_cell(cell.min, type, notation_),
               number_cell(cell.mean, ChannelType::float64, notation_),
               number_cell(cell.max, type, notation_)});
    }
  }
}

void SummaryPrinter::add_row(std::vector<std::string> cells) {
  if (notation_ == Notation::table) return table_.add(std::move(cells));
  const bool json = notation_ == Notation::json;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (json) text_.append(i == 0 ? "{\"" : "\"").append(headings.at(i)).append("\":");
    text_.append(cells[i]) += ',';
  }
  text_.pop_back();
  text_ += json ? "}\n" : "\n";
}

std::string SummaryPrinter::take() {
  return notation_ == Notation::table ? table_.take() : std::exchange(text_, {});
}

}  // namespace freezeframe
