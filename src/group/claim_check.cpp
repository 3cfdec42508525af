#include "group/claim_check.h"

#include <array>

#include "base/fail.h"
#include "wire/table_view.h"

namespace freezeframe::protocol {
namespace {

Result<> check_possible(std::span<const SensorId> sensors) {
  if (sensors.empty() || raw(std::ranges::max(sensors)) < sensors_max) return {};
  return fail(ErrorCode::invalid, "no sensor can have the id {}", raw(std::ranges::max(sensors)));
}

Result<> check_claimed(std::span<const SensorId> sensors, std::span<const SensorId> claims) {
  std::size_t place = 0;
  for (const SensorId sensor : sensors) {
    // Records mostly come in the order of their sensors.
    if (place < claims.size() && claims[place] != sensor) ++place;
    if (place < claims.size() && claims[place] == sensor) continue;
    place = std::ranges::lower_bound(claims, sensor) - claims.begin();
    if (place == claims.size() || claims[place] != sensor) {
      return fail(ErrorCode::invalid, "its stream has not claimed sensor {}", raw(sensor));
    }
  }
  return check_possible(sensors);
}

Result<> check_layouts(const Records& records) {
  if (records.empty() || records.layouts.size() == 1) return {};
  std::vector<bool> used(records.layouts.size());
  for (const std::uint32_t layout : records.layout) used[layout] = true;
  if (std::ranges::count(used, false) == 0) return {};
  return fail(ErrorCode::invalid, "it has a layout that no record uses");
}

Result<> check_in_place(const TableView& table, std::span<const SensorId> claims) {
  std::array<SensorId, 1024> buffer{};
  for (std::size_t first = 0; first < table.size(); first += buffer.size()) {
    const std::span sensors(buffer.data(), std::min(buffer.size(), table.size() - first));
    table.sensors().unpack(first, sensors, [](std::size_t /*row*/, std::uint64_t entry) {
      return static_cast<SensorId>(entry);
    });
    TRY(check_claimed(sensors, claims));
  }
  return {};
}

Result<> check_decoded(const BatchContent& content, std::span<const SensorId> claims) {
  TRY(check_claimed(content.saved.sensor, claims));
  for (const SensorNote& note : content.notes) TRY(check_claimed({&note.sensor, 1}, claims));
  TRY(check_possible(content.rejected.sensor));
  TRY(check_layouts(content.saved));
  return check_layouts(content.rejected);
}

}  // namespace

Result<> check_claims(const Batch& batch, std::span<const SensorId> claims) {
  if (batch.body.empty()) return {};
  const std::optional<TableView> table = TableView::of(batch);
  BatchContent content;
  if (!table) TRY(decode_batch(batch, content));
  const Result<> checked = table ? check_in_place(*table, claims) : check_decoded(content, claims);
  if (checked) return {};
  return fail(ErrorCode::invalid, "batch {} of stream {}: {}", batch.number, raw(batch.stream),
              checked.error().message);
}

}  // namespace freezeframe::protocol
