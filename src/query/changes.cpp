// Pages of a range that has thresholds: only the records that may change one of them. A file, or a
// section of the log, in which a sensor's least and greatest values leave each threshold as it
// stands is not read.
//
// A page knows nothing of those before it, so it also has each sensor's first values. The reader
// works out the events, and any record too many does no harm.
#include "query/changes.h"

#include "history/blocks/index.h"
#include "history/reading/page.h"
#include "query/answers.h"
#include "query/bounded_parts.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A page ends once it has read this many records for each sensor, or this many in all if that is
// more, so that other queries get their turn.
constexpr std::size_t records_per_sensor_max = 1 << 15;
constexpr std::size_t records_read_max = 1 << 22;

struct SharePage {
  RangePage page;
  Instant through;  // If it is not cut short, it has all up to here.
};

class ChangeScan {
 public:
  ChangeScan(Tree& tree, const RangeQuery& query, const Interruptions& interruptions)
      : tree_(tree),
        query_(query),
        start_(start_of(query)),
        through_(query.to),
        builder_(query),
        allowance_(std::max(records_read_max, query.sensors->size() * records_per_sensor_max)) {
    for (const SensorId sensor : *query.sensors) {
      Track track{ThresholdStates(run_for(query.channels, sensor).thresholds)};
      if (const auto found = interruptions.find(sensor); found != interruptions.end()) {
        track.interruptions = found->second;
      }
      tracks_.push_back(std::move(track));
    }
  }

  Result<SharePage> in_tree(const std::vector<BoundedRoot>& roots) {
    TRY(add_first_slice());
    for (const BoundedRoot& root : roots) TRY(add_file(root.file, sensors_to_read(root)));
    return SharePage{builder_.finish(), through_};
  }

  // A sensor's records nearly always lie in the log in order. Those of any other are all given.
  Result<SharePage> in_log(Sources& sources, BatchReader& reader) {
    Records kept;
    const std::vector<BoundedBatches> parts = TRY(bounded_batches(sources));
    for (const BoundedBatches& part : parts) {
      const Selection sensors = sensors_to_read(part);
      for (const BatchRef& batch : part.batches) {
        if (sensors->empty() || !batch.stamps.meets(start_, through_)) continue;
        const Records& records = *TRY(reader.read_saved(batch, sensors));
        kept.append(records, changing_rows(records));
      }
    }
    RangeQuery whole = query_;
    std::erase_if(*whole.sensors, [this](SensorId sensor) { return track_of(sensor).in_order; });
    rows_.clear();
    for (std::uint32_t row = 0; row < kept.size(); ++row) {
      if (!selects(whole.sensors, kept.sensor[row])) rows_.push_back(row);
    }
    add_rows(kept, rows_);
    if (whole.sensors->empty()) return SharePage{builder_.finish(), through_};
    PageBuilder others(whole);
    TRY(others.add_saved(sources.batches, reader));
    const RangePage rest = others.finish();
    builder_.add(rest.records);
    SharePage share{builder_.finish(), through_};
    share.page.cut_short |= rest.cut_short;
    return share;
  }

 private:
  struct Track {
    ThresholdStates states;
    std::span<const Instant> interruptions;  // Those not yet passed.
    RangePosition last = position_through(beginning_of_time);
    bool in_order = true;
    bool skipping = false;  // Through the section at hand.

    bool is_interrupted_by(Instant instant) const {
      return !interruptions.empty() && interruptions.front() <= instant;
    }
  };

  Track& track_of(SensorId sensor) { return tracks_.at(place_of(*query_.sensors, sensor, 0)); }

  std::span<const std::uint32_t> changing_rows(const Records& records) {
    rows_.clear();
    const std::vector<SensorId>& sensors = *query_.sensors;
    std::size_t place = 0;
    for (std::uint32_t row = 0; row < records.size(); ++row) {
      const Instant stamp = records.stamp[row];
      place = place_of(sensors, records.sensor[row], place);
      if (place == sensors.size() || sensors[place] != records.sensor[row]) continue;
      if (stamp <= start_ || stamp > through_) continue;
      Track& track = tracks_[place];
      if (track.skipping) continue;
      const RangePosition position = position_of(records, row);
      track.in_order &= std::exchange(track.last, position) < position;
      if (track.is_interrupted_by(stamp)) {
        track.states.forget();
        // One at this very instant may come after the record.
        track.interruptions = {std::ranges::lower_bound(track.interruptions, stamp),
                               track.interruptions.end()};
      }
      bool changes = false;
      track.states.take(records, row, [&](auto...) { changes = true; });
      if (changes) rows_.push_back(row);
    }
    return rows_;
  }

  void add_rows(const Records& records, std::span<const std::uint32_t> rows) {
    if (rows.empty()) return;
    picked_.clear();
    picked_.append(records, rows);
    builder_.add(picked_);
  }

  void add_records(const Records& records) {
    allowance_ -= std::min(allowance_, records.size());
    add_rows(records, changing_rows(records));
  }

  bool wants(const FileRef& ref) const {
    return ref.to > start_ && ref.from < through_ && builder_.has_room_for(ref.from);
  }

  bool would_stand(const SensorTotals& totals, Instant through) {
    const Track& track = track_of(totals.sensor);
    return !track.is_interrupted_by(through) &&
           track.states.would_stand(totals.channels, totals.bad > 0U);
  }

  // Of a part that ends by `end`.
  bool would_stand(const Bounds& bounds, const SensorBounds& own, Instant end) {
    const std::span<const ChannelBounds> channels = bounds.channels_of(own);
    totals_.resize(channels.size());
    for (std::size_t i = 0; i < channels.size(); ++i) {
      totals_[i].count = channels[i].min <= channels[i].max ? 1 : 0;
      totals_[i].min = channels[i].min;
      totals_[i].max = channels[i].max;
    }
    const Track& track = track_of(own.sensor);
    return !track.is_interrupted_by(end) && track.states.would_stand(totals_, own.omits_bad);
  }

  Selection sensors_to_read(const BoundedRoot& root) {
    Selection sensors = query_.sensors;
    if (!root.bounds) return sensors;
    std::erase_if(*sensors, [&](SensorId sensor) {
      const SensorBounds* own = root.bounds->find(sensor);
      return own == nullptr || would_stand(*root.bounds, *own, root.file.to);
    });
    return sensors;
  }

  // The others are taken to have reached their last stamp here, so that any record which is met
  // later but lies among theirs is seen to be out of order.
  Selection sensors_to_read(const BoundedBatches& part) {
    Selection sensors = query_.sensors;
    std::erase_if(*sensors, [&](SensorId sensor) {
      Track& track = track_of(sensor);
      track.skipping = false;
      if (!part.bounds) return false;
      const SensorBounds* own = part.bounds->find(sensor);
      if (own == nullptr) return true;
      const TimeSpan stamps = own->coverage->stamps;
      if (!stamps.meets(start_, through_)) return true;
      track.skipping = stamps.least > track.last.stamp.instant &&
                       would_stand(*part.bounds, *own, stamps.greatest);
      if (track.skipping) track.last = position_through(stamps.greatest);
      return track.skipping;
    });
    return sensors;
  }

  // No totals can settle a threshold whose state is not known. One slice tells most of them.
  Result<> add_first_slice() {
    const auto add = [this](const FileRef&, Block& block) -> Result<bool> {
      const Instant end = std::min(block.end_of_slice_at(start_ + 1ns), through_);
      TRY(block.scan(start_, end, query_.sensors, [this](const Records& records) {
        add_records(records);
        return true;
      }));
      start_ = end;
      return false;
    };
    TRY(tree_.walk([this](const FileRef& ref) { return wants(ref); }, add));
    return {};
  }

  void end_block(const FileRef& block) {
    if (allowance_ == 0) through_ = std::min(through_, block.to);
  }

  Result<> add_file(const FileRef& ref, const Selection& sensors) {
    if (!wants(ref) || sensors->empty()) return {};
    return tree_.open(ref, [&](TreeFile& file) -> Result<> {
      if (ref.level > 0) return add_index(file, sensors);
      TRY(Block(file).scan(start_, through_, sensors, [this](const Records& records) {
        add_records(records);
        return true;
      }));
      end_block(ref);
      return {};
    });
  }

  Result<> add_index(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    const auto by_child = TRY(read_totals_by_child(index, sensors));
    StripReader strips(tree_, children);
    for (std::size_t i = 0; i < children.size(); ++i) {
      if (!wants(children[i])) continue;
      if (children[i].level == 0 && have_strips(by_child[i])) {
        TRY(add_strips(by_child[i], strips));
        end_block(children[i]);
        continue;
      }
      Selection deeper(std::in_place);
      for (const SensorTotals& totals : by_child[i]) {
        if (!would_stand(totals, children[i].to)) deeper->push_back(totals.sensor);
      }
      deeper->erase(std::unique(deeper->begin(), deeper->end()), deeper->end());
      TRY(add_file(children[i], deeper));
    }
    return {};
  }

  // Those of one block: by sensor, and then in order of time.
  Result<> add_strips(const std::vector<SensorTotals>& all, StripReader& strips) {
    const auto matters = [this](const SensorTotals& totals) {
      const TimeSpan stamps = totals.strip->stamps;
      return stamps.meets(start_, through_) && !would_stand(totals, stamps.greatest);
    };
    for (const SensorTotals& totals : all) {
      if (matters(totals)) strips.expect(totals);
    }
    for (const SensorTotals& totals : all) {
      if (!matters(totals)) continue;
      strip_.clear();
      TRY(strips.read(totals, start_, through_, strip_));
      add_records(strip_);
    }
    return {};
  }

  Tree& tree_;
  const RangeQuery& query_;
  Instant start_;
  Instant through_;
  PageBuilder builder_;
  std::size_t allowance_;
  std::vector<Track> tracks_;  // For each of the query's sensors.
  std::vector<std::uint32_t> rows_;
  Records picked_;
  Records strip_;
  std::vector<Aggregate> totals_;  // Only their bounds.
};

Result<SharePage> tree_page(Sources& sources, RangeQuery query,
                            const Interruptions& interruptions) {
  const std::vector<BoundedRoot> roots =
      TRY(bounded_roots(sources, start_of(query), query.to, query.sensors));
  const std::vector<SharePage> shares =
      TRY(in_sensor_shares<SharePage>(sources, *query.sensors, [&](Selection sensors, Tree& tree) {
        RangeQuery part = query;
        part.sensors = std::move(sensors);
        return ChangeScan(tree, part, interruptions).in_tree(roots);
      }));
  for (const SharePage& share : shares) query.to = std::min(query.to, share.through);
  // A share that was cut short fills a page, so this one ends no later than that share does.
  PageBuilder builder(query);
  for (const SharePage& share : shares) builder.add(share.page.records);
  SharePage whole{builder.finish(), query.to};
  for (const auto& [page, through] : shares) {
    whole.page.cut_short |= page.cut_short && page.records.stamp.back() <= query.to;
  }
  return whole;
}

}  // namespace

bool asks_for_changes(const RangeQuery& query) {
  return query.sensors && has_thresholds(query.channels);
}

Result<RangeAnswer> changes_in(Sources& sources, BatchReader& reader, const RangeQuery& query,
                               const Interruptions& interruptions) {
  if (!reader.may_block()) return would_block();
  const Instant base = sources.tree.base().at();
  const bool in_tree = start_of(query) < base;
  RangeQuery part = query;
  part.to = std::min(query.to, in_tree ? base : sources.through);
  const auto [page, through] =
      TRY(in_tree ? tree_page(sources, part, interruptions)
                  : ChangeScan(sources.tree, part, interruptions).in_log(sources, reader));
  RangeAnswer answer{SharedBytes(encoded(page.records))};
  if (page.cut_short) {
    answer.next = position_of(page.records, page.records.size() - 1);
  } else if (through < query.to) {
    answer.next = position_through(through);
  }
  return answer;
}

}  // namespace freezeframe::storage
