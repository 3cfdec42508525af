#include "gateway/recent.h"

#include "wire/records_encoding.h"

namespace freezeframe::gateway {

bool Recent::add(const Tails& tails, const Sensors& sensors) {
  const std::size_t first = records_.size();
  Records page;
  for (const SharedBytes& bytes : tails.recent) {
    if (!decode_records(bytes.span(), page)) return false;
    records_.append(page, 0, page.size());
  }
  rows_.resize(sensors.size());
  const auto is_loading = [&](std::uint32_t index) {
    return sensors[index].claim == SensorState::Claim::loading;
  };
  for (std::uint32_t index = 0; index < sensors.size(); ++index) {
    if (is_loading(index)) rows_[index].clear();
  }
  for (std::size_t row = first; row < records_.size(); ++row) {
    const std::optional<std::uint32_t> index = sensors.find(records_.sensor[row]);
    if (index && is_loading(*index)) rows_[*index].push_back(static_cast<std::uint32_t>(row));
  }
  return true;
}

void Recent::tell(std::uint32_t index, Stamper& stamper) const {
  for (const std::uint32_t row : rows_[index]) {
    const Record record = records_[row];
    stamper.inherit(record.key, record.stamp);
  }
}

std::optional<Record> Recent::find(std::uint32_t index, const Key& key) const {
  if (index >= rows_.size()) return std::nullopt;
  const auto key_of = [&](std::uint32_t row) {
    return Key{key.sensor, records_.session[row], records_.seq[row]};
  };
  // Keys nearly always rise with rank, and a miss only costs a look-up.
  const Rows& rows = rows_[index];
  if (rows.empty() || key > key_of(rows.back())) return std::nullopt;
  const auto row = std::ranges::lower_bound(rows, key, {}, key_of);
  return row != rows.end() && key_of(*row) == key ? std::optional(records_[*row]) : std::nullopt;
}

}  // namespace freezeframe::gateway
