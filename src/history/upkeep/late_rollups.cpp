#include "history/upkeep/late_rollups.h"

#include "history/late/late_index.h"
#include "history/upkeep/rollup_writer.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {
namespace {

// So many take about 100 MB. A sensor that would have more in one leaf gets longer steps there.
constexpr std::size_t late_cells_max = 1 << 19;

// An entry that no view shows is there only for its key.
Instant due_of(const LateEntries& entries, std::size_t row) {
  return entries.shows(row) ? std::max(entries.logged[row], entries.records.stamp[row])
                            : entries.logged[row];
}

// The band of facts has a row for each of the totals. Its one channel has the logging stamps, and
// it counts as bad unless the totals are exact.
void put_late_rollups(TreeFileWriter& file, SensorId sensor, std::vector<LateRollup> rows) {
  if (rows.empty()) return;
  const auto layout = std::make_shared<const Layout>(Layout{field_of(ChannelType::int64)});
  std::vector<RollupRow> totals;
  std::vector<RollupRow> facts;
  for (LateRollup& row : rows) {
    totals.push_back(std::move(row.totals));
    facts.push_back({row.file.from, row.file.to, layout, row.is_exact ? 0U : 1U, {RollupCell()}});
    const std::array stamps{row.logged.least, row.logged.greatest};
    facts.back().cells[0].add(layout->front(), reinterpret_cast<const std::uint8_t*>(stamps.data()),
                              stamps.size());
  }
  put_rollup_band(file, band_of(sensor, LateBand::totals), totals);
  put_rollup_band(file, band_of(sensor, LateBand::facts), facts);
}

// One sensor's part of a leaf. It does not depend on the order in which the entries come.
class LateSteps {
 public:
  LateSteps(Duration every, Hold leaf) : every_(every), leaf_(leaf) {}

  void add(const Record& record, Instant logged, bool may_be_a_repeat) {
    const auto [entry, is_new] = rows_.try_emplace(round_up(record.stamp.instant, every_));
    LateRollup& row = entry->second;
    if (is_new) {
      if (!layout_ || *layout_ != *record.layout)
        layout_ = std::make_shared<const Layout>(*record.layout);
      row = {{entry->first - every_, std::min(entry->first, leaf_.to), layout_, 0,
              std::vector<RollupCell>(layout_->size())},
             leaf_,
             {logged, logged}};
    }
    row.logged.cover({logged, logged});
    row.is_exact = row.is_exact && !may_be_a_repeat && !is_amendment(record.key) &&
                   *row.totals.layout == *record.layout;
    if (row.is_exact) row.totals.add(record);
    while (rows_.size() * (1 + layout_->size()) > late_cells_max) lengthen();
  }

  std::vector<LateRollup> take() {
    std::vector<LateRollup> rows;
    for (auto& [end, row] : rows_) {
      RollupRow& totals = row.totals;
      if (!row.is_exact) totals = {totals.from, totals.to, std::make_shared<const Layout>()};
      rows.push_back(std::move(row));
    }
    return rows;
  }

 private:
  void lengthen() {
    every_ *= 2;
    for (auto& [former, row] : std::exchange(rows_, {})) {
      const Instant end = round_up(former, every_);
      std::tie(row.totals.from, row.totals.to) = std::pair(end - every_, std::min(end, leaf_.to));
      const auto [entry, is_new] = rows_.try_emplace(end, row);
      if (!is_new) entry->second.merge(row);
    }
  }

  Duration every_;
  const Hold leaf_;
  std::shared_ptr<const Layout> layout_;
  std::map<Instant, LateRollup> rows_;  // By the end of the step.
};

}  // namespace

void LateRollup::merge(const LateRollup& other) {
  totals.from = std::min(totals.from, other.totals.from);
  totals.to = std::max(totals.to, other.totals.to);
  logged.cover(other.logged);
  is_exact = is_exact && other.is_exact && *totals.layout == *other.totals.layout;
  if (is_exact) totals.merge(other.totals);
}

std::set<SensorId> sensors_with_late_rollups(const TreeFile& file) {
  std::set<SensorId> sensors;
  for (const SensorId band : file.contents().bands) {
    const SensorId sensor{(raw(band) - first_late_band) / raw(LateBand::count)};
    if (raw(band) >= first_late_band && band == band_of(sensor, LateBand::totals))
      sensors.insert(sensor);
  }
  return sensors;
}

Result<std::vector<LateRollup>> read_late_rollups(TreeFile& file, SensorId sensor) {
  std::vector<RollupRow> totals = TRY(read_rollup_rows(file, band_of(sensor, LateBand::totals)));
  const std::vector<RollupRow> facts =
      TRY(read_rollup_rows(file, band_of(sensor, LateBand::facts)));
  const auto has_one_cell = [](const RollupRow& fact) { return fact.cells.size() == 1; };
  if (totals.size() != facts.size() || !std::ranges::all_of(facts, has_one_cell))
    return fail(ErrorCode::damaged, "a late rollup is malformed");
  std::vector<LateRollup> rows;
  for (std::size_t nth = 0; nth < totals.size(); ++nth) {
    const RollupRow& fact = facts[nth];
    const auto [least, greatest] = fact.cells[0].integers;
    rows.push_back({std::move(totals[nth]),
                    {fact.from, fact.to},
                    {Instant{Duration{least}}, Instant{Duration{greatest}}},
                    fact.bad == 0});
  }
  return rows;
}

Result<> put_late_bands_above(Tree& tree, std::span<const FileRef> children,
                              std::span<TreeFile> files, TreeFileWriter& parent) {
  std::set<SensorId> sensors;
  for (const TreeFile& file : files) sensors.merge(sensors_with_late_rollups(file));
  for (const SensorId sensor : sensors) {
    std::vector<LateRollup> rows;
    for (std::size_t child = 0; child < children.size(); ++child) {
      const Result<std::vector<LateRollup>> parts = read_late_rollups(files[child], sensor);
      if (!parts) return tree.blame(children[child], fail(parts.error()));
      if (parts->empty()) continue;
      rows.push_back(parts->front());
      rows.back().file = span_of(children[child]);
      for (const LateRollup& part : std::span(*parts).subspan(1)) rows.back().merge(part);
    }
    put_late_rollups(parent, sensor, std::move(rows));
    TRY(parent.write_some(tree.folder()));
  }
  KeyBands keys;
  for (std::size_t child = 0; child < children.size(); ++child)
    TRY(tree.blame(children[child], keys.cover(files[child])));
  keys.put_spans(parent);
  return {};
}

Result<> LateLeaves::for_each_due(Hold span, const Selection& sensors, const Take& take) {
  const auto take_those_due = [&](const LateEntries& entries) -> Result<bool> {
    TRY(take(entries, entries.rows_where([&](std::size_t row) {
      const Instant due = due_of(entries, row);
      return span.from < due && due <= span.to && entries.stands_for_its_key(row);
    })));
    return true;
  };
  const auto may_have_any = [&](const LateRef& file) {
    const TimeSpan dues = file.shown
                              ? TimeSpan{std::max(file.logged.least, file.times().least),
                                         std::max(file.logged.greatest, file.times().greatest)}
                              : file.logged;
    if (!dues.meets(span.from, span.to)) return false;
    const bool is_lost = std::ranges::count(beyond_repair_, file.file.name, &FileRef::name) > 0;
    has_left_out_ |= is_lost;
    return !is_lost;
  };
  return for_each_late_file(tree_, tree_.base().late.files, may_have_any, [&](const LateRef& file) {
    return LateFile(tree_, file, details_)
        .scan(beginning_of_time, file.shown ? span.to : end_of_time, sensors, take_those_due);
  });
}

Result<Instant> LateLeaves::find_first(Hold span) {
  found_.clear();
  Instant first = end_of_time;
  TRY(for_each_due(span, {}, [&](const LateEntries& entries, auto rows) -> Result<> {
    for (const std::uint32_t row : rows) {
      Found& found = found_[entries.records.sensor[row]];
      found.first = std::min(found.first, due_of(entries, row));
      found.cells_max += 1 + entries.records[row].layout->size();
      first = std::min(first, found.first);
    }
    return {};
  }));
  return first;
}

Result<std::uint64_t> LateLeaves::put_bands(TreeFileWriter& leaf) {
  std::erase_if(found_, [&](const auto& each) { return each.second.first > leaf.contents.to; });
  std::uint64_t entries = 0;
  KeyBands keys;
  for (auto next = found_.begin(); next != found_.end();) {
    Selection sensors(std::in_place);
    for (std::uint64_t cells = 0; next != found_.end() && cells < late_cells_max; ++next) {
      sensors->push_back(next->first);
      cells += next->second.cells_max;
    }
    entries += TRY(put_bands(sensors, leaf, keys));
  }
  keys.put_spans(leaf);
  return entries;
}

// A repeat is in the files only once its first entry has left them, and that was rolled up by an
// earlier step. So the leaves of this one need no look.
Result<std::uint64_t> LateLeaves::put_bands(const Selection& sensors, TreeFileWriter& leaf,
                                            KeyBands& keys) {
  const Hold span{leaf.contents.from, leaf.contents.to};
  std::map<SensorId, std::pair<LateSteps, KeyRuns>> bands;
  std::uint64_t count = 0;
  TRY(for_each_due(span, sensors, [&](const LateEntries& entries, auto rows) -> Result<> {
    const Result<std::vector<std::uint32_t>> firsts = rolled_up_.without_repeats(entries, rows);
    if (!firsts && (awaits_files_ || !earlier_.damaged())) {
      return earlier_.damaged() ? tree_.blame(*earlier_.damaged(), fail(firsts.error()))
                                : fail(firsts.error());
    }
    for (const std::uint32_t row : firsts ? std::span(*firsts) : rows) {
      const Record record = entries.records[row];
      auto& [steps, runs] =
          bands.try_emplace(record.key.sensor, LateSteps(every_, span), KeyRuns()).first->second;
      if (entries.shows(row)) steps.add(record, entries.logged[row], !firsts);
      append_key(runs, record.key);
    }
    count += rows.size();
    return {};
  }));
  for (auto& [sensor, band] : bands) {
    put_late_rollups(leaf, sensor, band.first.take());
    keys.put_band(leaf, std::move(band.second));
  }
  TRY(leaf.write_some(tree_.folder()));
  return count;
}

}  // namespace freezeframe::storage
