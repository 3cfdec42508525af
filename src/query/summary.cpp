// Summaries: totals from the indexes where a whole file lies in one window, and records elsewhere.
#include <map>

#include "history/index.h"
#include "query/answers.h"

namespace freezeframe::storage {
namespace {

// A page drops its last sensors to stay below this: about 3 MB as a message.
constexpr std::size_t page_cells_max = 1 << 16;

// The windows are shared out among this many threads.
constexpr std::uint32_t shares_max = 8;

// Calls `visit(first, last)` for each stretch of rows with one sensor and one layout.
template <class Visit>
void for_each_stretch(const Records& records, Visit visit) {
  for (std::size_t first = 0, last = 0; first < records.size(); first = last) {
    while (last < records.size() && records.sensor[last] == records.sensor[first] &&
           records.layout[last] == records.layout[first]) {
      ++last;
    }
    visit(first, last);
  }
}

tl::unexpected<Error> changes_channels(SensorId sensor) {
  return fail(ErrorCode::usage, "sensor {} changes its channels in this span", raw(sensor));
}

// For windows [first, last) of a query.
class Summarizer {
 public:
  // `stored` are the sensors that have a record beneath the base.
  Summarizer(Tree& tree, const SummaryQuery& query, std::uint32_t first, std::uint32_t last,
             const std::vector<SensorId>& stored)
      : tree_(tree),
        query_(query),
        first_window_(first),
        windows_(last - first),
        from_(query.edge(first)),
        to_(query.edge(last)),
        candidates_(query.sensors ? *query.sensors : stored) {}

  Result<SummaryAnswer> run(const std::vector<BatchRef>& batches) {
    if (from_ == to_) return finish();
    for (const FileRef& root : tree_.base().roots) TRY(add_file(root));
    const Instant after = std::max(from_, tree_.base().at());
    BatchReader reader;
    for (const BatchRef& batch : batches) {
      if (!batch.stamps.meets(after, to_)) continue;
      TRY(add_records(*TRY(reader.read_saved(batch, query_.sensors)), after));
    }
    return finish();
  }

 private:
  struct Grid {
    Layout layout;
    std::vector<bool> used;
    std::vector<Aggregate> cells;

    Aggregate* row(std::uint32_t window) { return cells.data() + window * layout.size(); }
  };

  Result<> add_file(const FileRef& ref) {
    if (ref.to <= from_ || ref.from >= to_) return {};
    return tree_.open(
        ref, [&](TreeFile& file) { return ref.level == 0 ? add_block(file) : add_index(file); });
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
      for (std::uint32_t window = 0; window < windows_; ++window) {
        if (!grid.used[window]) continue;
        summary.windows.push_back(first_window_ + window);
        std::move(grid.row(window), grid.row(window + 1), std::back_inserter(summary.cells));
      }
    }
    if (ceiling_) answer.next = grids_.rbegin()->first;
    return answer;
  }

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

  // Of the whole page, in which the other shares have theirs.
  std::size_t cells_for(const Layout& layout) const {
    return query_.points * std::max<std::size_t>(layout.size(), 1);
  }

  // Null if the sensor has no place in this page.
  Result<Aggregate*> cells_of(SensorId sensor, const Layout& layout, std::uint32_t window) {
    if (!grids_.contains(sensor)) {
      if (cells_for(layout) > summary_cells_max) {
        return fail(ErrorCode::usage, "a sensor of {} channels can have at most {} points",
                    layout.size(), summary_cells_max / std::max<std::size_t>(layout.size(), 1));
      }
      grids_[sensor] = {layout, std::vector<bool>(windows_),
                        std::vector<Aggregate>(windows_ * layout.size())};
      for (cells_ += cells_for(layout); cells_ > page_cells_max && grids_.size() > 1;) {
        ceiling_ = grids_.rbegin()->first;
        cells_ -= cells_for(grids_.extract(*ceiling_).mapped().layout);
      }
    }
    if (!wants(sensor)) return nullptr;
    Grid& grid = grids_[sensor];
    if (grid.layout != layout) return changes_channels(sensor);
    grid.used[window - first_window_] = true;
    return grid.row(window - first_window_);
  }

  Result<> add_stretch(const Records& records, std::size_t first, std::size_t last, Instant after) {
    while (first < last && wants(records.sensor[first])) {
      std::size_t end = first + 1;
      if (const Instant stamp = records.stamp[first]; stamp > after && stamp <= to_) {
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
    TRY(Block(file).scan(from_, to_, selection(), [this](const Records& records) -> Result<bool> {
      TRY(add_records(records, from_));
      return true;
    }));
    return {};
  }

  bool is_in_one_window(TimeSpan span) const {
    return span.least > from_ && span.greatest <= to_ &&
           query_.window_of(span.least) == query_.window_of(span.greatest);
  }

  Result<> add_totals(const SensorTotals& totals, Instant at) {
    if (!wants(totals.sensor)) return {};
    if (Aggregate* cells = TRY(cells_of(totals.sensor, totals.layout, query_.window_of(at)))) {
      for (const Aggregate& channel : totals.channels) (cells++)->merge(channel);
    }
    return {};
  }

  Result<> add_index(TreeFile& index) {
    const std::vector<FileRef>& children = index.contents().children;
    const Selection sensors = selection();
    const auto by_child = TRY(read_totals_by_child(index, sensors));
    std::vector<const SensorTotals*> cut;  // Strips that the edge of a window goes through.
    for (std::size_t i = 0; i < children.size(); ++i) {
      const FileRef& child = children[i];
      if (is_in_one_window({child.from + 1ns, child.to})) {
        for (const SensorTotals& totals : by_child[i]) TRY(add_totals(totals, child.to));
      } else if (is_narrow(sensors) && have_strips(by_child[i])) {
        TRY(add_whole_strips(by_child[i], cut));
      } else if (!by_child[i].empty()) {
        TRY(add_file(child));
      }
    }
    StripReader strips(tree_, children);
    for (const SensorTotals* totals : cut) strips.expect(*totals);
    for (const SensorTotals* totals : cut) {
      rows_.clear();
      TRY(strips.read(*totals, from_, to_, rows_));
      TRY(add_stretch(rows_, 0, rows_.size(), from_));
    }
    return {};
  }

  Result<> add_whole_strips(const std::vector<SensorTotals>& all,
                            std::vector<const SensorTotals*>& cut) {
    for (const SensorTotals& totals : all) {
      const TimeSpan stamps = totals.strip->stamps;
      if (is_in_one_window(stamps)) {
        TRY(add_totals(totals, stamps.least));
      } else if (stamps.meets(from_, to_)) {
        cut.push_back(&totals);
      }
    }
    return {};
  }

  Tree& tree_;
  const SummaryQuery& query_;
  const std::uint32_t first_window_;
  const std::uint32_t windows_;
  const Instant from_;
  const Instant to_;
  const std::vector<SensorId>& candidates_;
  std::map<SensorId, Grid> grids_;
  std::size_t cells_ = 0;
  std::optional<SensorId> ceiling_;  // It and those above it wait for another page.
  Records rows_;
};

// The shares are in order of time. The page ends where the shortest of them does.
Result<SummaryAnswer> joined(std::vector<SummaryAnswer> shares) {
  SummaryAnswer whole;
  for (const SummaryAnswer& share : shares) {
    if (share.next) whole.next = std::min(*share.next, whole.next.value_or(*share.next));
  }
  std::map<SensorId, SensorSummary> sensors;
  for (SummaryAnswer& share : shares) {
    for (SensorSummary& part : share.sensors) {
      if (whole.next && part.sensor > *whole.next) break;
      SensorSummary& summary =
          sensors.try_emplace(part.sensor, SensorSummary{part.sensor, part.layout}).first->second;
      if (summary.layout != part.layout) return changes_channels(part.sensor);
      summary.windows.insert(summary.windows.end(), part.windows.begin(), part.windows.end());
      std::ranges::move(part.cells, std::back_inserter(summary.cells));
    }
  }
  for (auto& [sensor, summary] : sensors) whole.sensors.push_back(std::move(summary));
  return whole;
}

}  // namespace

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const SummaryQuery& query) {
  if (!reader.may_block()) return would_block();
  const std::uint32_t shares = std::min(query.points, shares_max);
  const auto first_of = [&](std::uint64_t share) { return share * query.points / shares; };
  const auto summarize = [&](std::size_t share, Tree& tree) {
    return Summarizer(tree, query, first_of(share), first_of(share + 1),
                      sources.before.loaded->latest.rows().sensor)
        .run(sources.batches);
  };
  return joined(TRY(in_shares<SummaryAnswer>(sources, shares, summarize)));
}

}  // namespace freezeframe::storage
