// A file, or a section of the log, in which a sensor's longest step is short enough is not read.
// Its index or its bounds give the first and last stamps, which may lie outside the span.
#include "query/stretches.h"

#include "history/blocks/pages.h"
#include "history/reading/page.h"
#include "history/reading/totals_view.h"
#include "query/answers.h"
#include "query/bounded_parts.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A share ends with the block in which it passes either, so that other queries get their turn and
// an answer stays small.
constexpr std::size_t records_read_max = 1 << 22;
constexpr std::size_t stretches_max = 1 << 14;

struct Share {
  std::vector<Stretch> stretches;
  Instant through;  // It has all up to here.
};

// Takes in what the coverage of a part tells of a sensor. Returns whether that is all.
bool add_known(Stretches& found, const StepPlan& plan, SensorId sensor,
               const std::optional<Coverage>& known, Instant after, Instant through) {
  if (!known) return false;
  if (!known->stamps.meets(after, through)) return true;
  if (known->longest_step > step_max_for(plan, sensor)) return false;
  found.add({sensor, known->stamps.least, known->stamps.greatest});
  return true;
}

// The same for each of the sensors. Returns those whose records must be read.
Selection add_known(Stretches& found, const StepPlan& plan, const Selection& sensors,
                    const Bounds* bounds, Instant after, Instant through) {
  if (bounds == nullptr) return sensors;
  Selection rest(std::in_place);
  std::ranges::copy_if(*sensors, std::back_inserter(*rest), [&](SensorId sensor) {
    const SensorBounds* own = bounds->find(sensor);
    return own != nullptr && !add_known(found, plan, sensor, own->coverage, after, through);
  });
  return rest;
}

class TreeScan {
 public:
  TreeScan(Tree& tree, const RangeQuery& query, Instant through)
      : tree_(tree), plan_(query.steps), start_(start_of(query)), through_(through) {}

  Result<Share> run(const std::vector<BoundedRoot>& roots, const Selection& sensors) {
    for (const auto& [file, bounds] : roots) {
      if (!wants(file)) continue;
      TRY(add_file(file, add_known(found_, plan_, sensors, bounds.get(), start_, through_)));
    }
    return Share{found_.take(), through_};
  }

 private:
  bool wants(const FileRef& ref) const { return ref.to > start_ && ref.from < through_; }

  Result<> add_file(const FileRef& ref, const Selection& sensors) {
    if (!wants(ref) || sensors->empty()) return {};
    return tree_.open(ref, [&](TreeFile& file) -> Result<> {
      if (ref.level > 0) return add_index(file, sensors);
      Block block(file);
      TRY(block.scan_stored(file.contents().bands_of(sensors),
                            {block.slice_at(start_), block.slice_at(through_) + 1}, sensors,
                            [this](const SensorRun& run, std::size_t) { return add_run(run); }));
      if (records_read_ > records_read_max || found_.size() > stretches_max)
        through_ = std::min(through_, ref.to);
      return {};
    });
  }

  Result<> add_run(const SensorRun& stored) {
    TRY(get_stamps(stored, run_));
    const std::size_t end = run_.count_through(through_);
    const Duration step_max = step_max_for(plan_, stored.sensor);
    std::size_t first = std::max(run_.first_own(), run_.count_through(start_));
    for (std::size_t row = first; row < end; ++row) {
      if (row + 1 < end && run_.stamp(row + 1) - run_.stamp(row) <= step_max) continue;
      found_.add({stored.sensor, run_.stamp(std::exchange(first, row + 1)), run_.stamp(row)});
    }
    records_read_ += stored.count;
    return {};
  }

  Result<> add_index(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    std::vector<std::vector<std::pair<SensorId, std::optional<Coverage>>>> known(children.size());
    TRY(for_each_totals(index, sensors, [&](const TotalsView& totals) -> Result<> {
      if (wants(children[totals.child]))
        known[totals.child].emplace_back(totals.sensor, totals.coverage);
      return {};
    }));
    for (std::size_t i = 0; i < children.size(); ++i) {
      if (!wants(children[i])) continue;
      std::vector<SensorId> deeper;
      for (const auto& [sensor, coverage] : known[i]) {
        if (add_known(found_, plan_, sensor, coverage, start_, through_)) continue;
        if (deeper.empty() || deeper.back() != sensor) deeper.push_back(sensor);
      }
      TRY(add_file(children[i], std::move(deeper)));
    }
    return {};
  }

  Tree& tree_;
  const StepPlan& plan_;
  const Instant start_;
  Instant through_;
  Stretches found_{plan_};
  std::size_t records_read_ = 0;
  RunColumns run_;
};

Result<Share> in_tree(Sources& sources, const RangeQuery& query) {
  Share whole{.through = std::min(query.to, sources.tree.base().at())};
  const std::vector<BoundedRoot> roots =
      TRY(bounded_roots(sources, start_of(query), whole.through, query.sensors));
  const auto scan = [&, through = whole.through](const Selection& sensors, Tree& tree) {
    return TreeScan(tree, query, through).run(roots, sensors);
  };
  const std::size_t least = sensors_in_a_share(sources.tree.base(), start_of(query), whole.through);
  for (const Share& share : TRY(in_sensor_shares<Share>(sources, *query.sensors, scan, least))) {
    whole.stretches.insert(whole.stretches.end(), share.stretches.begin(), share.stretches.end());
    whole.through = std::min(whole.through, share.through);
  }
  return whole;
}

Result<Share> in_log(Sources& sources, BatchReader& reader, const RangeQuery& query) {
  const Instant start = start_of(query);
  Instant through = std::min(query.to, sources.through);
  Stretches found(query.steps);
  const std::vector<BoundedBatches> parts = TRY(bounded_batches(sources));
  for (const auto& [batches, bounds] : parts) {
    const Selection sensors =
        add_known(found, query.steps, query.sensors, bounds.get(), start, through);
    for (const BatchRef& batch : batches) {
      if (sensors->empty() || !batch.stamps.meets(start, through)) continue;
      found.add(*TRY(reader.read_saved(batch, sensors)), start, through, *sensors);
      if (found.size() > stretches_max) through = std::min(through, batch.stamps.greatest);
    }
  }
  return Share{found.take(), through};
}

}  // namespace

Result<RangeAnswer> stretches_in(Sources& sources, BatchReader& reader, const RangeQuery& query) {
  if (!reader.may_block()) return would_block();
  Share page = TRY(start_of(query) < sources.tree.base().at() ? in_tree(sources, query)
                                                              : in_log(sources, reader, query));
  RangeAnswer answer{.records = SharedBytes(encoded(Records())),
                     .stretches = std::move(page.stretches)};
  if (page.through < query.to) answer.next = position_through(page.through);
  return answer;
}

}  // namespace freezeframe::storage
