#include "text/channel_columns.h"

#include <algorithm>

namespace freezeframe {

ChannelColumns::ChannelColumns(std::vector<std::string> reserved)
    : reserved_(std::move(reserved)) {}

void ChannelColumns::add(const std::shared_ptr<const Schema>& schema) {
  const auto [entry, fresh] = sources_.try_emplace(schema);
  if (!fresh) return;
  std::size_t offset = 0;
  for (const Channel& channel : schema->channels) {
    const auto [named, added] = columns_by_name_.try_emplace(channel.name, headings_.size());
    if (added) {
      // Names with the prefix get it twice, so that no two headings are the same.
      const bool clash =
          std::ranges::count(reserved_, channel.name) > 0 || channel.name.starts_with("values.");
      headings_.push_back(clash ? "values." + channel.name : channel.name);
    }
    entry->second.resize(std::max(entry->second.size(), named->second + 1));
    entry->second[named->second] = Source{channel.field, offset};
    offset += channel.field.size;
  }
}

const std::vector<std::optional<ChannelColumns::Source>>* ChannelColumns::sources(
    const std::shared_ptr<const Schema>& schema) const {
  const auto found = sources_.find(schema);
  return found != sources_.end() ? &found->second : nullptr;
}

}  // namespace freezeframe
