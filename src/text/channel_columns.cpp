#include "text/channel_columns.h"

#include <algorithm>

namespace freezeframe {

std::string unit_label(const Channel& channel) {
  if (channel.is_scaled()) return "counts";
  const std::optional<Transformer>& ratio = channel.transformer;
  if (!ratio || ratio->side == Transformer::Side::primary || ratio->primary == ratio->secondary) {
    return channel.unit;
  }
  return channel.unit.empty() ? "secondary" : channel.unit + " secondary";
}

ChannelColumns::ChannelColumns(std::vector<std::string> reserved)
    : reserved_(std::move(reserved)) {}

void ChannelColumns::add(const std::shared_ptr<const Schema>& schema) {
  const auto [entry, fresh] = sources_.try_emplace(schema);
  if (!fresh) return;
  std::size_t offset = 0;
  for (const Channel& channel : schema->channels) {
    entry->second.push_back({column_for(channel), channel.field, offset});
    offset += channel.field.size;
  }
  std::ranges::sort(entry->second, {}, &Source::column);
}

std::size_t ChannelColumns::column_for(const Channel& channel) {
  std::map<std::string, std::size_t>& by_unit = places_[channel.name];
  const auto [place, added] = by_unit.try_emplace(unit_label(channel), columns_.size());
  if (!added) return place->second;
  // Names with the prefix get it twice, so that no two headings are the same.
  const bool clash = std::ranges::count(reserved_, channel.name) > 0 ||
                     channel.name.starts_with("values.") || channel.name.starts_with("units.");
  columns_.push_back({clash ? "values." + channel.name : channel.name, place->first, channel.name});
  for (const auto& [unit, column] : by_unit) {
    if (by_unit.size() == 1 || std::exchange(columns_[column].shares_name, true) || unit.empty())
      continue;
    move_aside(*headings_with_units_.insert(columns_[column].name_and_unit()).first);
  }
  if (headings_with_units_.contains(channel.name)) move_aside(channel.name);
  return place->second;
}

void ChannelColumns::move_aside(const std::string& channel) {
  const auto found = places_.find(channel);
  if (found == places_.end()) return;
  for (const auto& [unit, column] : found->second) columns_[column].name = "values." + channel;
}

const std::vector<ChannelColumns::Source>* ChannelColumns::sources(
    const std::shared_ptr<const Schema>& schema) const {
  const auto found = sources_.find(schema);
  return found != sources_.end() ? &found->second : nullptr;
}

}  // namespace freezeframe
