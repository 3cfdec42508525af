// Summaries: totals from the indexes where a whole file lies in one window and they tell enough,
// and records elsewhere; or rollups, where the records have expired.
#include <map>

#include "history/late/late_log.h"
#include "history/reading/totals_view.h"
#include "history/upkeep/late_rollups.h"
#include "query/answers.h"
#include "query/summary_grid.h"
#include "query/summary_parts.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {
namespace {

using Grid = SummaryGrid;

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

tl::unexpected<Error> has_rows_of_a_file(SensorId sensor) {
  return fail(ErrorCode::expired,
              "some of that span has only rollups, and they cannot tell which late records of "
              "sensor {} count: a file has added rows to it, or a rollup was damaged. Read without "
              "late records, or leave that sensor out",
              raw(sensor));
}

tl::unexpected<Error> cannot_split(SensorId sensor, const LateRollup& row) {
  if (!row.is_exact) return has_rows_of_a_file(sensor);
  return fail(ErrorCode::expired,
              "only rollups are kept there, and one of sensor {} has late records from both before "
              "and after that revision. Give a revision from @{} on",
              raw(sensor), row.logged.greatest.time_since_epoch().count());
}

// The channels that a summary must decode: those that it gives, and their quality words.
ChannelPlan with_quality_words(ChannelPlan plan) {
  for (ChannelRun& run : plan) {
    for (std::size_t i = run.picks.size(); i-- > 0;) {
      const Quality quality = run.picks[i].quality;
      if (quality && quality->word) run.picks.push_back({quality->word->channel});
    }
    std::ranges::sort(run.picks, {}, &PickedChannel::channel);
  }
  return plan;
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
        uses_rollups_(!tree.base().keeps(query.from, query.to)),
        candidates_(query.sensors ? *query.sensors : stored),
        decoded_(with_quality_words(query.channels)) {}

  Result<SummaryAnswer> run(const Sources& sources) {
    Instant start = query_.edge(first_window_);
    const Instant end = query_.edge(first_window_ + windows_);
    for (const Hold& lost : query_.left_out) {
      TRY(add_span(sources, start, std::min(lost.from, end)));
      start = std::max(start, lost.to);
    }
    TRY(add_span(sources, start, end));
    return finish();
  }

 private:
  Result<> add_span(const Sources& sources, Instant start, Instant end) {
    if (start >= end) return {};
    std::tie(start_, to_) = std::pair(start, end);
    from_ = uses_rollups_ ? std::clamp(tree_.base().rollups.through, start_, to_) : start_;
    for (const FileRef& root : tree_.base().rollups.roots) {
      if (start_ < from_) TRY(add_rollups(root, candidates_));
    }
    BatchReader reader;
    if (query_.revision && start_ < from_) TRY(add_expired_late(LateLog(sources, tree_, reader)));
    if (from_ == to_) return {};
    for (const FileRef& root : tree_.base().roots) TRY(add_file(root, candidates_));
    const Instant after = std::max(from_, tree_.base().at());
    for (const BatchRef& batch : sources.batches) {
      if (!batch.stamps.meets(after, to_)) continue;
      TRY(add_records(*TRY(reader.read_saved(batch, query_.sensors)), after));
    }
    return query_.revision ? add_late(LateLog(sources, tree_, reader)) : Result<>();
  }

  Result<> add_rollups(const FileRef& ref, const std::vector<SensorId>& sensors) {
    if (ref.to <= start_ || ref.from >= from_) return {};
    std::vector<FileRef> children;
    std::map<Instant, std::vector<SensorId>> deeper;  // By the end of a child.
    Result<> added;                                   // No fault of the file's.
    TRY(tree_.open(ref, [&](TreeFile& file) -> Result<> {
      children = file.contents().children;
      for (const SensorId sensor : sensors) {
        if (!added || !wants(sensor)) continue;
        const std::vector<RollupRow> rows = TRY(read_rollup_rows(file, sensor));
        for (const RollupRow& row : rows) {
          if (!added || row.to <= start_ || row.from >= from_) continue;
          if (is_in_one_window(row) || children.empty()) {
            added = add_rollup(sensor, row);
          } else if (auto& listed = deeper[row.to]; listed.empty() || listed.back() != sensor) {
            listed.push_back(sensor);
          }
        }
      }
      return {};
    }));
    for (const FileRef& child : children) {
      if (added && deeper.contains(child.to)) added = add_rollups(child, deeper[child.to]);
    }
    return added;
  }

  // The late records whose base times only rollups stand for. Some have yet to be rolled up.
  Result<> add_expired_late(LateLog log) {
    const Rollups& rollups = tree_.base().rollups;
    for (const FileRef& root : rollups.roots) TRY(add_late_rollups(root, query_.sensors));
    const LateLog::Scan scan{.after = start_,
                             .through = from_,
                             .sensors = query_.sensors,
                             .revision = query_.revision,
                             .logged_after = rollups.through};
    return log.scan(scan, [this](const LateEntries& entries, auto rows) {
      return add_entries(entries, rows, start_);
    });
  }

  // None of them has been rolled up, but each may repeat one that has.
  Result<> add_entries(const LateEntries& entries, std::span<const std::uint32_t> rows,
                       Instant after) {
    for (const std::uint32_t row : rows) {
      const Key key = position_of(entries.records, row).key;
      // The record that it has given way to may have expired.
      if (is_amendment(key) && (after < from_ || is_unjudged(key.sensor)))
        return has_rows_of_a_file(key.sensor);
    }
    std::vector<std::uint32_t> firsts;
    if (uses_rollups_) rows = firsts = TRY(rolled_up_.without_repeats(entries, rows));
    if (rows.size() == entries.size()) return add_records(entries.records, after);
    return add_records(entries.only(rows).records, after);
  }

  bool is_unjudged(SensorId sensor) const {
    const auto sensor_of = [](const GivenWay& rows) { return rows.first.key.sensor; };
    const auto found = std::ranges::lower_bound(query_.given_way, sensor, {}, sensor_of);
    return found != query_.given_way.end() && sensor_of(*found) == sensor && found->is_unknown;
  }

  // A sensor may have only late records, so it need not be among the candidates.
  Result<> add_late_rollups(const FileRef& ref, const Selection& sensors) {
    if (ref.to <= start_) return {};
    std::vector<FileRef> children;
    std::map<Instant, std::vector<SensorId>> deeper;  // By the end of a child.
    Result<> added;                                   // No fault of the file's.
    TRY(tree_.open(ref, [&](TreeFile& file) -> Result<> {
      children = file.contents().children;
      for (const SensorId sensor : sensors_with_late_rollups(file)) {
        if (!added || !wants(sensor) || !selects(sensors, sensor)) continue;
        const std::vector<LateRollup> rows = TRY(read_late_rollups(file, sensor));
        for (const LateRollup& row : rows) {
          if (!added || row.totals.to <= start_ || row.totals.from >= from_ ||
              row.logged.least > *query_.revision)
            continue;
          const bool is_whole = row.is_exact && row.logged.greatest <= *query_.revision;
          if (!children.empty() && !(is_whole && is_in_one_window(row.totals))) {
            deeper[row.file.to].push_back(sensor);
          } else if (!meets_a_lost_span(row.totals)) {
            added = is_whole ? add_rollup(sensor, row.totals) : cannot_split(sensor, row);
          }
        }
      }
      return {};
    }));
    for (const FileRef& child : children) {
      if (added && deeper.contains(child.to)) added = add_late_rollups(child, deeper[child.to]);
    }
    return added;
  }

  bool is_in_one_window(const RollupRow& row) const {
    return row.from >= start_ && row.to <= from_ &&
           row.from >= query_.edge(query_.window_of(row.to));
  }

  // A step cannot be split, so the gap grows to whole steps.
  bool meets_a_lost_span(const RollupRow& row) const {
    return std::ranges::any_of(query_.left_out, [&](const Hold& lost) {
      return lost.from < row.to && row.from < lost.to;
    });
  }

  Result<> add_rollup(SensorId sensor, const RollupRow& row) {
    if (meets_a_lost_span(row)) return {};
    if (!is_in_one_window(row)) {
      return fail(
          ErrorCode::expired,
          "only rollups are kept there, and a window would cut the one of {} s that ends at "
          "@{}. Have each window start and end on their grid",
          std::chrono::duration<double>(row.to - row.from).count(),
          row.to.time_since_epoch().count());
    }
    Grid* grid = TRY(grid_of(sensor, *row.layout));
    if (grid != nullptr && row.from < tree_.base().rollups.whole_from) grid->note_old_rollup(row);
    if (grid == nullptr || grid->add(query_.window_of(row.to) - first_window_, row)) return {};
    return fail(ErrorCode::expired,
                "only rollups are kept there, and they have no mean for an angle of sensor {} that "
                "is an integer or passes a full turn. Select its other channels, or give --counts "
                "for a scaled one",
                raw(sensor));
  }

  Result<> add_file(const FileRef& ref, const std::vector<SensorId>& candidates) {
    if (ref.to <= from_ || ref.from >= to_) return {};
    // Only this page's, so that a page need not read the bands of all the others.
    Selection sensors(std::in_place);
    std::ranges::copy_if(candidates, std::back_inserter(*sensors),
                         [this](SensorId sensor) { return wants(sensor); });
    if (sensors->empty()) return {};
    return tree_.open(ref, [&](TreeFile& file) {
      return ref.level == 0 ? add_block(file, sensors) : add_index(file, sensors);
    });
  }

  // A later page need not read the sensors of those before it.
  Result<> add_late(LateLog log) {
    Selection sensors = TRY(log.sensors_in(from_, to_, query_.sensors));
    std::erase_if(*sensors, [this](SensorId sensor) { return !wants(sensor); });
    return log.scan({from_, to_, sensors, query_.revision},
                    [this](const LateEntries& entries, std::span<const std::uint32_t> rows) {
                      return add_entries(entries, rows, from_);
                    });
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
    for (auto& [sensor, grid] : grids_)
      answer.sensors.push_back(grid.finish(sensor, first_window_));
    if (ceiling_) answer.next = grids_.rbegin()->first;
    return answer;
  }

  bool wants(SensorId sensor) const {
    return (!query_.after || sensor > *query_.after) && (!ceiling_ || sensor < *ceiling_) &&
           selects(query_.sensors, sensor);
  }

  // Of the whole page, in which the other shares have theirs.
  std::size_t cells_for(const std::vector<PickedChannel>& picks) const {
    return query_.points * std::max<std::size_t>(picks.size(), 1);
  }

  // Null if the sensor has no place in this page.
  Result<Grid*> grid_of(SensorId sensor, const Layout& layout) {
    if (wants(sensor) && !grids_.contains(sensor)) {
      const std::vector<PickedChannel> picks = picks_in(run_for(query_.channels, sensor), layout);
      if (cells_for(picks) > summary_cells_max) {
        return fail(ErrorCode::usage, "a sensor of {} channels can have at most {} points",
                    picks.size(), summary_cells_max / std::max<std::size_t>(picks.size(), 1));
      }
      grids_.try_emplace(sensor, layout, picks, windows_);
      for (cells_ += cells_for(picks); cells_ > page_cells_max && grids_.size() > 1;) {
        ceiling_ = grids_.rbegin()->first;
        cells_ -= cells_for(grids_.extract(*ceiling_).mapped().picks());
      }
    }
    if (!wants(sensor)) return nullptr;
    Grid& grid = grids_.at(sensor);
    if (grid.layout() != layout) return changes_channels(sensor);
    return &grid;
  }

  Result<> add_stretch(const Records& records, std::size_t first, std::size_t last, Instant after) {
    while (first < last && wants(records.sensor[first])) {
      std::size_t end = first + 1;
      if (const Instant stamp = records.stamp[first]; stamp > after && stamp <= to_) {
        const std::uint32_t window = query_.window_of(stamp);
        const Instant start = std::max(after, query_.edge(window));
        const Instant stop = query_.edge(window + 1);
        while (end < last && records.stamp[end] > start && records.stamp[end] <= stop) ++end;
        Grid* grid = TRY(grid_of(records.sensor[first], *records[first].layout));
        if (grid != nullptr) grid->add(window - first_window_, records, first, end);
      }
      first = end;
    }
    return {};
  }

  Result<> add_block(TreeFile& file, const Selection& sensors) {
    return Block(file).scan_runs(
        from_, to_, sensors, [this](const RunColumns& run) { return add_run(run); }, decoded_,
        false);
  }

  // Counted from `first_window_`. A division of 128 bits takes as long as a few records do, so the
  // one after the last is tried first.
  std::size_t own_window_of(Instant stamp) {
    for (std::uint32_t edge = edges_.size(); edge <= windows_; ++edge)
      edges_.push_back(query_.edge(first_window_ + edge));
    if (++window_ >= windows_ || stamp <= edges_[window_] || stamp > edges_[window_ + 1])
      window_ = query_.window_of(stamp) - first_window_;
    return window_;
  }

  Result<> add_run(const RunColumns& run) {
    std::size_t first = std::max(run.first_own(), run.count_through(from_));
    const std::size_t last = run.count_through(to_);
    if (first >= last) return {};
    Grid* grid = TRY(grid_of(run.sensor, *run.layout));
    while (grid != nullptr && first < last) {
      const Instant stamp = run.stamp(first);
      if (stamp <= from_ || stamp > to_) return fail(ErrorCode::damaged, "a run's stamps fall");
      const std::size_t window = own_window_of(stamp);
      const std::size_t end = std::max(first + 1, run.count_through(edges_[window + 1]));
      grid->add(window, run, std::exchange(first, end), end);
    }
    return {};
  }

  bool is_in_one_window(TimeSpan span) const {
    return span.least > from_ && span.greatest <= to_ &&
           query_.window_of(span.least) == query_.window_of(span.greatest);
  }

  bool can_use(const SensorTotals& totals, TimeSpan stamps) const {
    return is_in_one_window(stamps) &&
           tells_enough(totals, run_for(query_.channels, totals.sensor));
  }

  Result<> add_totals(const SensorTotals& totals, Instant at) {
    Grid* grid = TRY(grid_of(totals.sensor, totals.layout));
    if (grid != nullptr) grid->add(query_.window_of(at) - first_window_, totals);
    return {};
  }

  // What an index's totals leave to be read.
  struct Rest {
    struct Cut {
      std::uint32_t child = 0;
      SensorId sensor{};
      std::uint32_t layout = 0;
      Strip strip;
    };

    std::vector<std::vector<SensorId>> deeper;  // By child.
    std::vector<Cut> strips;
  };

  // `all` are one sensor's in one child. It is taken from those, or else wholly from the child. But
  // a few sensors' strips are each taken by itself.
  Result<> add_listed(std::span<const SensorTotals> all, const FileRef& child, bool by_strips,
                      Rest& rest) {
    const auto has_strip = [](const SensorTotals& totals) { return totals.strip.has_value(); };
    if (by_strips && std::ranges::all_of(all, has_strip)) {
      for (const SensorTotals& totals : all) {
        const TimeSpan stamps = totals.strip->stamps;
        if (can_use(totals, stamps)) {
          TRY(add_totals(totals, stamps.least));
        } else if (stamps.meets(from_, to_)) {
          rest.strips.push_back(
              {totals.child, totals.sensor, known_.intern(totals.layout), *totals.strip});
        }
      }
      return {};
    }
    const auto tells = [&](const SensorTotals& totals) {
      return can_use(totals, {child.from + 1ns, child.to});
    };
    if (!std::ranges::all_of(all, tells)) {
      rest.deeper[all[0].child].push_back(all[0].sensor);
      return {};
    }
    for (const SensorTotals& totals : all) TRY(add_totals(totals, child.to));
    return {};
  }

  // Only the picked channels are decoded, and only if they lie in one window.
  Result<> get_totals(const TotalsView& view, TimeSpan stamps, SensorTotals& totals) const {
    totals.child = view.child;
    totals.sensor = view.sensor;
    totals.layout = *view.layout;
    totals.strip = view.strip;
    totals.bad = view.bad;
    if (!is_in_one_window(stamps)) return {};
    totals.channels.resize(view.channels.size());
    const std::vector<PickedChannel>& picks = run_for(query_.channels, view.sensor).picks;
    for (std::size_t i = 0; i < (picks.empty() ? view.channels.size() : picks.size()); ++i) {
      const std::size_t channel = picks.empty() ? i : picks[i].channel;
      if (channel < view.channels.size()) TRY(view.get(channel, totals.channels[channel]));
    }
    return {};
  }

  Result<Rest> add_totals_of(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    const bool by_strips = is_narrow(sensors);
    Rest rest{std::vector<std::vector<SensorId>>(children.size())};
    std::size_t count = 0;
    const auto add_last = [&]() -> Result<> {
      if (count == 0) return {};
      return add_listed(std::span(listed_).first(std::exchange(count, 0)),
                        children[listed_[0].child], by_strips, rest);
    };
    TRY(for_each_totals(index, sensors, [&](const TotalsView& view) -> Result<> {
      const FileRef& child = children[view.child];
      if (child.to <= from_ || child.from >= to_) return {};
      if (count > 0 && (view.sensor != listed_[0].sensor || view.child != listed_[0].child))
        TRY(add_last());
      if (count == listed_.size()) listed_.emplace_back();
      const TimeSpan whole{child.from + 1ns, child.to};
      return get_totals(view, by_strips && view.strip ? view.strip->stamps : whole,
                        listed_[count++]);
    }));
    TRY(add_last());
    return rest;
  }

  Result<> add_index(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    const auto has_useful_totals = [this](const FileRef& child) {
      return child.level > 0 || is_in_one_window(TimeSpan{child.from + 1ns, child.to});
    };
    if (!is_narrow(sensors) && std::ranges::none_of(children, has_useful_totals)) {
      for (const FileRef& child : children) TRY(add_file(child, *sensors));
      return {};
    }
    const Rest rest = TRY(add_totals_of(index, sensors));
    for (std::size_t i = 0; i < children.size(); ++i) TRY(add_file(children[i], rest.deeper[i]));
    StripReader strips(tree_, children);
    for (const Rest::Cut& cut : rest.strips) strips.expect(cut.child, cut.strip);
    for (const Rest::Cut& cut : rest.strips) {
      const RunParts wanted{to_, run_for(decoded_, cut.sensor).picks, false, from_};
      TRY(strips.scan_stored(cut.child, cut.strip, cut.sensor, [&](SensorRun& run) -> Result<> {
        run.layout = cut.layout;
        TRY(codec_.get_columns(run, known_.layouts, columns_, wanted));
        return columns_.count > columns_.first_own() ? add_run(columns_) : Result<>();
      }));
    }
    return {};
  }

  Tree& tree_;
  const SummaryQuery& query_;
  const std::uint32_t first_window_;
  const std::uint32_t windows_;
  const bool uses_rollups_;
  // The part of its windows that it is adding up:
  Instant start_;
  Instant to_;
  Instant from_;  // Rollups stand for the records up to here.
  RolledUpKeys rolled_up_{tree_};
  const std::vector<SensorId>& candidates_;
  const ChannelPlan decoded_;
  std::map<SensorId, Grid> grids_;
  std::size_t cells_ = 0;
  std::optional<SensorId> ceiling_;  // It and those above it wait for another page.
  std::vector<Instant> edges_;       // Of its own windows.
  std::size_t window_ = 0;
  std::vector<SensorTotals> listed_;
  Records known_;  // Only its layouts.
  RunCodec codec_;
  RunColumns columns_;
};

}  // namespace

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const SummaryQuery& query) {
  if (!reader.may_block()) return would_block();
  const std::uint32_t shares = std::min(query.points, shares_max);
  const auto first_of = [&](std::uint64_t share) { return share * query.points / shares; };
  const auto summarize = [&](std::size_t share, Tree& tree) {
    return Summarizer(tree, query, first_of(share), first_of(share + 1),
                      sources.before.loaded->latest.rows().sensor)
        .run(sources);
  };
  if (!query.takes_parts) return joined(TRY(in_shares<SummaryAnswer>(sources, shares, summarize)));
  const auto encode = [&](std::size_t share, Tree& tree) -> Result<EncodedShare> {
    return EncodedShare(TRY(summarize(share, tree)));
  };
  return joined(TRY(in_shares<EncodedShare>(sources, shares, encode)));
}

}  // namespace freezeframe::storage
