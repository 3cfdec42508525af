#include "group/claim_check.h"

#include <array>

#include "base/fail.h"
#include "base/sensor_search.h"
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
    place = place_of(claims, sensor, place + 1);
    if (place == claims.size() || claims[place] != sensor) {
      return fail(ErrorCode::invalid, "its stream has not claimed sensor {}", raw(sensor));
    }
  }
  return check_possible(sensors);
}

// Records mostly come in the order of their sensors, and neighbours mostly have one layout.
class LayoutCheck {
 public:
  explicit LayoutCheck(const Scope& scope) : listed_(scope.layouts) {}

  bool fits(SensorId sensor, LayoutTag tag) {
    if (listed_ == nullptr || raw(sensor) >= listed_->described) return true;
    if (sensor < run_.first || raw(sensor) >= end_) {
      const auto run = run_of(listed_->layouts, sensor);
      run_ = *run;
      end_ = run + 1 == listed_->layouts.end() ? listed_->described : raw(run[1].first);
    }
    return run_.tag == tag;
  }

 private:
  const Listed* listed_;
  LayoutRun run_;
  std::uint64_t end_ = 0;
};

tl::unexpected<Error> misfit(SensorId sensor) {
  return fail(ErrorCode::invalid, "a record does not have the channels of sensor {}", raw(sensor));
}

Result<> check_layouts(const Records& records, const Scope& scope) {
  if (records.empty()) return {};
  std::vector<LayoutTag> tags;
  tags.reserve(records.layouts.size());
  for (const Layout& layout : records.layouts) tags.push_back(tag_of(layout));
  std::vector<bool> used(tags.size());
  LayoutCheck check(scope);
  for (std::size_t row = 0; row < records.size(); ++row) {
    used[records.layout[row]] = true;
    if (!check.fits(records.sensor[row], tags[records.layout[row]]))
      return misfit(records.sensor[row]);
  }
  if (std::ranges::count(used, false) == 0) return {};
  return fail(ErrorCode::invalid, "it has a layout that no record uses");
}

Result<> check_in_place(const TableView& table, const Scope& scope) {
  const LayoutTag tag = tag_of(table.layout());
  LayoutCheck check(scope);
  std::array<SensorId, 1024> buffer{};
  for (std::size_t first = 0; first < table.size(); first += buffer.size()) {
    const std::span sensors(buffer.data(), std::min(buffer.size(), table.size() - first));
    table.sensors().unpack(first, sensors, [](std::size_t /*row*/, std::uint64_t entry) {
      return static_cast<SensorId>(entry);
    });
    TRY(check_claimed(sensors, scope.claims));
    for (const SensorId sensor : sensors) {
      if (!check.fits(sensor, tag)) return misfit(sensor);
    }
  }
  return {};
}

Result<> check_move(const SensorNote::Move& move, const Scope& scope) {
  if (move.group == scope.group || move.group == directory_group ||
      move.after < beginning_of_time || move.after >= end_of_time) {
    return fail(ErrorCode::invalid, "it has an impossible move, to group {}", raw(move.group));
  }
  if (scope.groups.empty() || std::ranges::count(scope.groups, move.group) != 0) return {};
  return fail(ErrorCode::unavailable, "the directory has told of no group {}", raw(move.group));
}

Result<> check_rejections(const BatchContent& content, const Scope& scope) {
  TRY(check_possible(content.rejected.sensor));
  for (const Verdict reason : content.reasons) {
    if (reason == Verdict::saved || reason > Verdict::unknown)
      return fail(ErrorCode::invalid, "no record can be rejected for reason {}", raw(reason));
  }
  for (const SensorId sensor : content.rejected.sensor) {
    if (raw(sensor) >= scope.sensors)
      return fail(ErrorCode::unavailable, "the directory has told of no sensor {}", raw(sensor));
  }
  return {};
}

Result<> check_decoded(const BatchContent& content, const Scope& scope) {
  TRY(check_claimed(content.saved.sensor, scope.claims));
  for (const SensorNote& note : content.notes) {
    TRY(check_claimed({&note.sensor, 1}, scope.claims));
    if (note.move) TRY(check_move(*note.move, scope));
  }
  TRY(check_rejections(content, scope));
  TRY(check_layouts(content.saved, scope));
  return check_layouts(content.rejected, scope);
}

}  // namespace

Result<> check_claims(const Batch& batch, const Scope& scope) {
  if (batch.body.empty()) return {};
  const std::optional<TableView> table = TableView::of(batch);
  BatchContent content;
  if (!table) TRY(decode_batch(batch, content));
  const Result<> checked = table ? check_in_place(*table, scope) : check_decoded(content, scope);
  if (checked) return {};
  return fail(checked.error().code, "batch {} of stream {}: {}", batch.number, raw(batch.stream),
              checked.error().message);
}

}  // namespace freezeframe::protocol
