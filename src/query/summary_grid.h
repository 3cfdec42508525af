// One sensor's windows of a summary, to which records, totals and rollups are added.
#pragma once

#include "history/blocks/index.h"
#include "history/upkeep/rollup_file.h"
#include "wire/query.h"

namespace freezeframe::storage {

// Whether the totals can stand for their records.
bool tells_enough(const SensorTotals& totals, const ChannelRun& run);

class SummaryGrid {
 public:
  SummaryGrid(Layout stored, std::vector<PickedChannel> picks, std::uint32_t windows);

  const Layout& layout() const { return layout_; }
  const std::vector<PickedChannel>& picks() const { return picks_; }

  // Rows [from, to).
  void add(std::uint32_t window, const Records& records, std::size_t from, std::size_t to);
  void add(std::uint32_t window, const RunColumns& run, std::size_t from, std::size_t to);
  void add(std::uint32_t window, const SensorTotals& totals);

  // Returns false if it lacks the mean of an angle.
  bool add(std::uint32_t window, const RollupRow& rollup);

  // Call it for each rollup of 0.7.0 that is added.
  void note_old_rollup(const RollupRow& rollup);

  // Gives up the cells. Its own windows are counted from `first_window` of the query.
  SensorSummary finish(SensorId sensor, std::uint32_t first_window);

 private:
  template <class Table>
  void add_rows(std::uint32_t window, const Table& records, std::size_t from, std::size_t to);
  template <class Table>
  void add_spared(std::size_t place, const Table& records, std::size_t from, std::size_t to);
  template <class Table>
  void add_values(std::size_t place, const Table& records, std::size_t from, std::size_t to);
  bool add_rollup_cell(std::size_t place, const RollupCell& own);

  const PickedChannel& pick_at(std::size_t place) const { return picks_[place % picks_.size()]; }

  Layout layout_;
  std::vector<PickedChannel> picks_;
  std::vector<std::size_t> offsets_{0};  // Of each channel of the layout, and of its end.
  std::vector<bool> used_;
  // These are as in a SensorSummary, but for every window.
  std::vector<std::uint64_t> bad_;
  std::vector<Aggregate> cells_;
  std::vector<IntegerBounds> integers_;
  std::vector<std::uint64_t> spared_;
  bool lacks_partly_bad_ = false;
};

}  // namespace freezeframe::storage
