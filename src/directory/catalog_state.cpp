#include "directory/catalog_state.h"

#include "directory/dataset_index.h"

namespace freezeframe::directory {

// What packing has saved is a dataset's head, which is quick to decode.
void LogTrace::add(ByteSpan stored) {
  const EntrySummary summary = summary_of_entry(stored);
  last_checksum = summary.checksum;
  if (weight == 0) first_checksum = last_checksum;
  weight += item_weight + stored.size() + summary.plain_size / 8;
}

std::uint64_t weight_of(const Catalog& catalog) {
  std::uint64_t items = catalog.groups.size() + catalog.racks.size();
  for (const auto& [name, dataset] : catalog.datasets)
    items += items_in(dataset) + dataset.holds.size() + dataset.firings.size();
  return items * item_weight;
}

std::optional<std::uint64_t> KeptLog::checksum_of(std::uint64_t number) const {
  if (number == 0 || number > end()) return std::nullopt;
  if (number > first()) return checksum_of_entry(entries[number - first() - 1]);
  if (number == first()) return base->trace.last_checksum;
  return number == 1 ? std::optional(base->trace.first_checksum) : std::nullopt;
}

bool KeptLog::contradicts(const KeptLog& other) const {
  const auto differ_at = [&](std::uint64_t number) {
    const std::optional<std::uint64_t> own = checksum_of(number);
    return own && other.checksum_of(number).value_or(*own) != *own;
  };
  for (std::uint64_t number = std::max(first(), other.first());
       number <= std::min(end(), other.end()); ++number) {
    if (differ_at(number)) return true;
  }
  return differ_at(1);
}

}  // namespace freezeframe::directory
