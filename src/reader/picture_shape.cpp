#include "reader/picture_shape.h"

#include <numeric>

namespace freezeframe::reads {
namespace {

struct Source {
  SensorId sensor{};
  std::uint32_t part = 0;
  std::uint32_t row = 0;
};

// By sensor, and each sensor's latest record first.
std::vector<Source> sorted_sources(std::span<const Records> parts) {
  std::vector<std::uint32_t> order(parts.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [&](std::uint32_t part) { return parts[part].empty(); });
  std::ranges::stable_sort(order, {}, [&](std::uint32_t part) { return parts[part].sensor[0]; });

  std::vector<Source> sources;
  for (const std::uint32_t part : order) {
    for (std::uint32_t row = 0; row < parts[part].size(); ++row) {
      sources.push_back({parts[part].sensor[row], part, row});
    }
  }
  const auto before = [&](const Source& a, const Source& b) {
    if (a.sensor != b.sensor) return a.sensor < b.sensor;
    return parts[a.part].rank(a.row) > parts[b.part].rank(b.row);
  };
  if (!std::ranges::is_sorted(sources, before)) std::ranges::stable_sort(sources, before);
  return sources;
}

}  // namespace

PictureShape::PictureShape(std::span<const Records> parts) {
  std::vector<std::vector<std::uint32_t>> interned;
  for (const Records& part : parts) {
    parts_.push_back({part.sensor, part.layout, part.layouts});
    auto& indexes = interned.emplace_back();
    for (const Layout& layout : part.layouts) indexes.push_back(frame_.intern(layout));
  }
  for (const auto [sensor, part, row] : sorted_sources(parts)) {
    const std::size_t target = frame_.size();
    if (target > 0 && frame_.sensor.back() == sensor) {
      parts_[part].outdated.push_back({row, 1, target - 1});
      continue;
    }
    std::vector<Run>& runs = parts_[part].runs;
    if (runs.empty() || runs.back().first + runs.back().count != row ||
        runs.back().target + runs.back().count != target) {
      runs.push_back({row, 0, target});
    }
    ++runs.back().count;
    frame_.sensor.push_back(sensor);
    frame_.layout.push_back(interned[part][parts[part].layout[row]]);
    frame_.offset.push_back(value_bytes_);
    value_bytes_ += parts[part].values_of(row).size();
  }
}

bool PictureShape::fits(std::size_t part, const Records& records) const {
  const Piece& piece = parts_[part];
  return same_ids(records.sensor, piece.sensor) && records.layout == piece.layout &&
         records.layouts == piece.layouts;
}

void PictureShape::prepare(Records& picture) const {
  picture.sensor = frame_.sensor;
  picture.layout = frame_.layout;
  picture.layouts = frame_.layouts;
  picture.offset = frame_.offset;
  picture.values.resize(value_bytes_);
  for_each_changing_column([&](auto column) { (picture.*column).resize(frame_.size()); });
}

void PictureShape::place(std::size_t part, const Records& records, Records& picture) const {
  const std::vector<Run>& runs = parts_[part].runs;
  for_each_changing_column([&](auto column) {
    for (const Run& run : runs) copy_run(records.*column, run, picture.*column);
  });
  for (const Run& run : runs) {
    std::ranges::copy(values_of(records, run), picture.values.data() + frame_.offset[run.target]);
  }
}

bool PictureShape::still_outdated(std::size_t part, const Records& records,
                                  const Records& picture) const {
  return std::ranges::all_of(parts_[part].outdated, [&](const Run& run) {
    return records.rank(run.first) <= picture.rank(run.target);
  });
}

}  // namespace freezeframe::reads
