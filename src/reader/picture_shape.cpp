#include "reader/picture_shape.h"

#include <queue>
#include <ranges>

#include "base/check.h"

namespace freezeframe::reads {
namespace {

// A part's first row that has no place yet.
struct Head {
  SensorId sensor{};
  std::uint32_t part = 0;
  std::uint32_t row = 0;

  bool operator>(const Head& other) const {
    return std::pair(sensor, part) > std::pair(other.sensor, other.part);
  }
};

// Cells that move together within a column.
struct Shift {
  std::size_t from = 0;
  std::size_t to = 0;
  std::size_t count = 0;
};

void add_shift(std::vector<Shift>& shifts, const Shift& shift) {
  if (shift.from == shift.to) return;
  if (!shifts.empty() && shifts.back().from + shifts.back().count == shift.from &&
      shifts.back().to + shifts.back().count == shift.to) {
    shifts.back().count += shift.count;
  } else {
    shifts.push_back(shift);
  }
}

// The shifts keep the cells in order. So none overwrites a cell that has yet to move, if those to
// the front go first to last, and those to the back go last to first.
template <class T>
void shift_cells(std::vector<T>& column, const std::vector<Shift>& shifts, std::size_t size) {
  column.resize(std::max(column.size(), size));
  T* const cells = column.data();
  for (const auto& [from, to, count] : shifts) {
    if (to < from) std::copy(cells + from, cells + from + count, cells + to);
  }
  for (const auto& [from, to, count] : std::views::reverse(shifts)) {
    if (to > from) std::copy_backward(cells + from, cells + from + count, cells + to + count);
  }
}

}  // namespace

PictureShape::Outline::Outline(const Records& part) : sensor(part.sensor), layout(part.layout) {
  // An empty part that was decoded into a used table still has that table's layouts.
  if (!part.empty()) layouts = part.layouts;
  offset.reserve(part.size() + 1);
  offset.assign(part.offset.begin(), part.offset.end());
  offset.push_back(part.values.size());
}

// A merge by runs, which takes few steps since a group's sensors mostly have neighbouring ids.
PictureShape::PictureShape(std::vector<OutlinePtr> outlines, const RecordsOf& records_of) {
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto go_on = [&](std::uint32_t part, std::uint32_t row) {
    const std::vector<SensorId>& sensors = parts_[part].outline->sensor;
    if (row < sensors.size()) heads.push({sensors[row], part, row});
  };
  Records interned;
  for (OutlinePtr& outline : outlines) {
    Piece& piece = parts_.emplace_back(Piece{std::move(outline)});
    for (const Layout& layout : piece.outline->layouts)
      piece.layout_ids.push_back(interned.intern(layout));
    go_on(static_cast<std::uint32_t>(parts_.size() - 1), 0);
  }
  layouts_ = std::move(interned.layouts);

  while (!heads.empty()) {
    Head head = heads.top();
    heads.pop();
    while (!heads.empty() && heads.top().sensor == head.sensor) {
      Head other = heads.top();
      heads.pop();
      if (records_of(other.part).rank(other.row) > records_of(head.part).rank(head.row))
        std::swap(head, other);
      parts_[other.part].outdated.push_back({other.row, 1, rows_});
      go_on(other.part, other.row + 1);
    }
    const std::span rest = std::span(parts_[head.part].outline->sensor).subspan(head.row);
    auto end = rest.end();
    if (!heads.empty()) {
      const bool takes_turns = rest.size() == 1 || rest[1] >= heads.top().sensor;
      end = takes_turns ? rest.begin() + 1 : std::ranges::lower_bound(rest, heads.top().sensor);
    }
    const auto count = static_cast<std::uint32_t>(end - rest.begin());
    add_run(head.part, head.row, count);
    go_on(head.part, head.row + count);
  }
}

void PictureShape::add_run(std::uint32_t part, std::uint32_t first, std::uint32_t count) {
  Piece& piece = parts_[part];
  const bool joins_the_last = !run_order_.empty() && run_order_.back() == part &&
                              piece.runs.back().first + piece.runs.back().count == first;
  if (!joins_the_last) {
    piece.runs.push_back({{first, 0, rows_}, value_bytes_});
    run_order_.push_back(part);
  }
  piece.runs.back().count += count;
  rows_ += count;
  value_bytes_ += piece.outline->offset[first + count] - piece.outline->offset[first];
}

bool PictureShape::fits(std::size_t part, const Records& records) const {
  const Outline& outline = *parts_[part].outline;
  return same_ids(records.sensor, outline.sensor) && records.layout == outline.layout &&
         (records.empty() || records.layouts == outline.layouts);
}

void PictureShape::prepare(Records& picture) const {
  for_each_plain_column([&](auto column) { (picture.*column).resize(rows_); });
  picture.layout.resize(rows_);
  picture.offset.resize(rows_);
  picture.values.resize(value_bytes_);
  picture.layouts = layouts_;
  for (const Piece& piece : parts_) {
    const Outline& outline = *piece.outline;
    for (const Place& run : piece.runs) {
      copy_run(outline.sensor, run, picture.sensor);
      std::ranges::transform(
          std::span(outline.layout).subspan(run.first, run.count),
          picture.layout.data() + run.target,
          [ids = piece.layout_ids.data()](std::uint32_t own) { return ids[own]; });
      const std::size_t shift = run.value_target - outline.offset[run.first];
      std::ranges::transform(std::span(outline.offset).subspan(run.first, run.count),
                             picture.offset.data() + run.target,
                             [shift](std::size_t own) { return own + shift; });
    }
  }
}

void PictureShape::place(std::size_t part, const Records& records, Records& picture) const {
  const std::vector<Place>& runs = parts_[part].runs;
  for_each_changing_column([&](auto column) {
    for (const Run& run : runs) copy_run(records.*column, run, picture.*column);
  });
  for (const Place& run : runs)
    std::ranges::copy(values_of(records, run), picture.values.data() + run.value_target);
}

void PictureShape::reshape(const PictureShape& former, const std::vector<bool>& kept,
                           Records& picture) const {
  for (std::size_t part = 0; part < parts(); ++part) {
    CHECK(!kept[part] || (outline(part) == former.outline(part) && !has_outdated(part) &&
                          !former.has_outdated(part)),
          "a part that is kept has all the same rows in both pictures");
  }
  std::vector<Shift> rows;
  std::vector<Shift> values;
  std::vector<std::uint32_t> next_run(parts());
  std::vector<std::uint32_t> former_run(parts());
  for (const std::uint32_t part : run_order_) {
    if (!kept[part]) continue;
    const std::vector<std::size_t>& offset = outline(part)->offset;
    const Place& run = parts_[part].runs[next_run[part]++];
    // Another part's rows may have split a run, or have ceased to.
    for (std::uint32_t row = run.first, end = row; row < run.first + run.count; row = end) {
      const Place& was = former.parts_[part].runs[former_run[part]];
      end = std::min(run.first + run.count, was.first + was.count);
      if (end == was.first + was.count) ++former_run[part];
      add_shift(rows, {was.target + row - was.first, run.target + row - run.first, end - row});
      add_shift(values,
                {was.value_target + offset[row] - offset[was.first],
                 run.value_target + offset[row] - offset[run.first], offset[end] - offset[row]});
    }
  }
  for_each_changing_column([&](auto column) { shift_cells(picture.*column, rows, rows_); });
  shift_cells(picture.values, values, value_bytes_);
  prepare(picture);
}

bool PictureShape::still_outdated(std::size_t part, const Records& records,
                                  const Records& picture) const {
  return std::ranges::all_of(parts_[part].outdated, [&](const Run& run) {
    return records.rank(run.first) <= picture.rank(run.target);
  });
}

}  // namespace freezeframe::reads
