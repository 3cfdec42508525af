// Summaries: totals from the indexes where a whole file lies in one window, and records elsewhere.
#include <map>

#include "snapshot/answers.h"

namespace freezeframe::storage {
namespace {

// A page drops its last sensors to stay below this: about 3 MB as a message.
constexpr std::size_t page_cells_max = 1 << 16;

class Summarizer {
 public:
  // `stored` are the sensors that have a record beneath the base.
  Summarizer(Tree& tree, const SummaryQuery& query, const std::vector<SensorId>& stored)
      : tree_(tree), query_(query), candidates_(query.sensors ? *query.sensors : stored) {}

  Result<> add_files(const std::vector<FileRef>& files, const std::vector<bool>& needed) {
    for (std::size_t i = 0; i < files.size(); ++i) {
      const FileRef& ref = files[i];
      if (!needed[i] || ref.to <= query_.from || ref.from >= query_.to) continue;
      TRY(tree_.open(
          ref, [&](TreeFile& file) { return ref.level == 0 ? add_block(file) : add_index(file); }));
    }
    return {};
  }

  Result<> add_records(const Records& records, Instant after) {
    Result<> result;
    for_each_stretch(records, [&](std::size_t first, std::size_t last) {
      if (result && wants(records.sensor[first])) result = add_stretch(records, first, last, after);
    });
    return result;
  }

  SummaryAnswer finish() {
    SummaryAnswer answer;
    for (auto& [sensor, grid] : grids_) {
      SensorSummary& summary = answer.sensors.emplace_back(SensorSummary{sensor, grid.layout});
      for (std::uint32_t window = 0; window < query_.points; ++window) {
        if (!grid.used[window]) continue;
        summary.windows.push_back(window);
        std::move(grid.row(window), grid.row(window + 1), std::back_inserter(summary.cells));
      }
    }
    if (ceiling_) answer.next = grids_.rbegin()->first;
    return answer;
  }

 private:
  struct Grid {
    Layout layout;
    std::vector<bool> used;
    std::vector<Aggregate> cells;

    Aggregate* row(std::uint32_t window) { return cells.data() + window * layout.size(); }
  };

  bool wants(SensorId sensor) const {
    return (!query_.after || sensor > *query_.after) && (!ceiling_ || sensor < *ceiling_) &&
           selects(query_.sensors, sensor);
  }

  // Only this page's, so that a page need not read the bands of all the others.
  Selection selection() const {
    std::vector<SensorId> sensors;
    std::ranges::copy_if(candidates_, std::back_inserter(sensors),
                         [this](SensorId sensor) { return wants(sensor); });
    return sensors;
  }

  // Null if the sensor has no place in this page.
  Result<Aggregate*> cells_of(SensorId sensor, const Layout& layout, std::uint32_t window) {
    if (!grids_.contains(sensor)) {
      const std::size_t cells = query_.points * std::max<std::size_t>(layout.size(), 1);
      if (cells > summary_cells_max) {
        return fail(ErrorCode::usage, "a sensor of {} channels can have at most {} points",
                    layout.size(), summary_cells_max / std::max<std::size_t>(layout.size(), 1));
      }
      grids_[sensor] = {layout, std::vector<bool>(query_.points), std::vector<Aggregate>(cells)};
      for (cells_ += cells; cells_ > page_cells_max && grids_.size() > 1;) {
        ceiling_ = grids_.rbegin()->first;
        cells_ -= grids_.extract(*ceiling_).mapped().cells.size();
      }
    }
    if (!wants(sensor)) return nullptr;
    Grid& grid = grids_[sensor];
    if (grid.layout != layout) {
      return fail(ErrorCode::usage, "sensor {} changes its channels in this span", raw(sensor));
    }
    grid.used[window] = true;
    return grid.row(window);
  }

  Result<> add_stretch(const Records& records, std::size_t first, std::size_t last, Instant after) {
    while (first < last && wants(records.sensor[first])) {
      std::size_t end = first + 1;
      if (const Instant stamp = records.stamp[first]; stamp > after && stamp <= query_.to) {
        const std::uint32_t window = query_.window_of(stamp);
        const Instant start = std::max(after, query_.edge(window));
        const Instant stop = query_.edge(window + 1);
        while (end < last && records.stamp[end] > start && records.stamp[end] <= stop) ++end;
        Aggregate* cells = TRY(cells_of(records.sensor[first], *records[first].layout, window));
        if (cells != nullptr) aggregate(records, first, end, cells);
      }
      first = end;
    }
    return {};
  }

  Result<> add_block(TreeFile& file) {
    TRY(Block(file).scan(query_.from, query_.to, selection(),
                         [this](const Records& records) -> Result<bool> {
                           TRY(add_records(records, query_.from));
                           return true;
                         }));
    return {};
  }

  Result<> add_index(TreeFile& file) {
    const std::vector<FileRef>& children = file.contents().children;
    std::vector<bool> needed(children.size());
    const std::vector<SensorTotals> all = TRY(read_totals(file, selection()));
    for (const SensorTotals& totals : all) {
      if (!wants(totals.sensor)) continue;
      const FileRef& child = children[totals.child];
      if (child.from < query_.from || child.to > query_.to ||
          query_.window_of(child.from + 1ns) != query_.window_of(child.to)) {
        needed[totals.child] = true;
      } else if (Aggregate* cells =
                     TRY(cells_of(totals.sensor, totals.layout, query_.window_of(child.to)))) {
        for (const Aggregate& channel : totals.channels) (cells++)->merge(channel);
      }
    }
    return add_files(children, needed);
  }

  Tree& tree_;
  const SummaryQuery& query_;
  const std::vector<SensorId>& candidates_;
  std::map<SensorId, Grid> grids_;
  std::size_t cells_ = 0;
  std::optional<SensorId> ceiling_;  // It and those above it wait for another page.
};

}  // namespace

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const SummaryQuery& query) {
  if (!reader.may_block()) return would_block();
  const Base& base = sources.tree.base();
  Summarizer summarizer(sources.tree, query, sources.before.loaded->latest.rows().sensor);
  if (query.from < query.to) {
    TRY(summarizer.add_files(base.roots, std::vector<bool>(base.roots.size(), true)));
  }
  for (const BatchRef& batch : sources.batches) {
    TRY(summarizer.add_records(TRY(reader.read(batch))->saved, std::max(query.from, base.at())));
  }
  return summarizer.finish();
}

}  // namespace freezeframe::storage
