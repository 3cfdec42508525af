#include "group/claim_check.h"

#include "base/fail.h"
#include "base/sensor_search.h"

namespace freezeframe::protocol {
namespace {

tl::unexpected<Error> impossible(SensorId sensor) {
  return fail(ErrorCode::invalid, "no sensor can have the id {}", raw(sensor));
}

tl::unexpected<Error> unclaimed(SensorId sensor) {
  return fail(ErrorCode::invalid, "its stream has not claimed sensor {}", raw(sensor));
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

Result<> check_sheet(const Sheet& sheet, const Scope& scope) {
  const LayoutTag tag = tag_of(sheet.layout());
  LayoutCheck check(scope);
  for (std::size_t i = 0, place = SIZE_MAX; i < sheet.size(); ++i) {
    const SensorId sensor = sheet.sensor(i);
    place = place_of(scope.claims, sensor, place + 1);
    if (place == scope.claims.size() || scope.claims[place] != sensor) return unclaimed(sensor);
    if (raw(sensor) >= sensors_max) return impossible(sensor);
    if (!check.fits(sensor, tag)) return misfit(sensor);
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
  for (const SensorId sensor : content.rejected.sensor) {
    if (raw(sensor) >= sensors_max) return impossible(sensor);
  }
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

Result<> check_view(const BatchView& batch, const Scope& scope) {
  for (const Sheet& sheet : batch.sheets()) TRY(check_sheet(sheet, scope));
  const BatchContent& content = batch.rest();
  for (const SensorNote& note : content.notes) {
    if (!is_among(scope.claims, note.sensor)) return unclaimed(note.sensor);
    if (raw(note.sensor) >= sensors_max) return impossible(note.sensor);
    if (note.move) TRY(check_move(*note.move, scope));
  }
  TRY(check_rejections(content, scope));
  return check_layouts(content.rejected, scope);
}

}  // namespace

Result<> check_claims(const BatchView& view, const Scope& scope) {
  const Batch& batch = view.batch();
  const Result<> checked = check_view(view, scope);
  if (checked) return {};
  return fail(checked.error().code, "batch {} of stream {}: {}", batch.number, raw(batch.stream),
              checked.error().message);
}

}  // namespace freezeframe::protocol
