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

void Recent::tell(std::uint32_t index, Instant seal, Stamper& stamper) const {
  const Rows& rows = rows_[index];
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (at + 1 < rows.size() && records_.stamp[rows[at + 1]] <= seal) continue;
    const Record record = records_[rows[at]];
    stamper.inherit(record.key, record.stamp);
  }
}

std::optional<std::size_t> Recent::find(std::uint32_t index, const Key& key) const {
  if (index >= rows_.size() || rows_[index].empty()) return std::nullopt;
  const Rows& rows = rows_[index];
  const auto key_of = [&](std::uint32_t row) {
    return Key{key.sensor, records_.session[row], records_.seq[row]};
  };
  // Most counts are unbroken. Others nearly always rise with rank, and a miss only costs a look-up.
  const std::uint64_t back = records_.seq[rows.back()] - key.seq;
  if (back < rows.size() && key_of(rows.rbegin()[back]) == key) return rows.rbegin()[back];
  const auto row = std::ranges::lower_bound(rows, key, {}, key_of);
  return row != rows.end() && key_of(*row) == key ? std::optional(*row) : std::nullopt;
}

}  // namespace freezeframe::gateway
