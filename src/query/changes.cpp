// Pages of a range that has thresholds: only the records that may change one of them. A file, or a
// section of the log, in which a sensor's least and greatest values leave each threshold as it
// stands is not read.
//
// A page knows nothing of those before it, so it also has each sensor's first values. The reader
// works out the events, and any record too many does no harm.
#include "query/changes.h"

#include <set>

#include "history/reading/page.h"
#include "history/reading/totals_view.h"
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

std::vector<PickedChannel> channels_tested_by(std::span<const Threshold> thresholds) {
  std::set<std::uint32_t> channels;
  for (const Threshold& threshold : thresholds) channels.insert(threshold.channel);
  std::vector<PickedChannel> picks;
  picks.reserve(channels.size());
  for (const std::uint32_t channel : channels) picks.push_back({channel});
  return picks;
}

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
      const ChannelRun& wanted = run_for(query.channels, sensor);
      const auto [tested, is_new] = tested_.try_emplace(&wanted);
      if (is_new) tested->second = channels_tested_by(wanted.thresholds);
      Track track{ThresholdStates(wanted.thresholds), tested->second};
      if (const auto found = interruptions.find(sensor); found != interruptions.end()) {
        track.interruptions = found->second;
      }
      tracks_.push_back(std::move(track));
    }
  }

  Result<SharePage> in_tree(const std::vector<BoundedRoot>& roots) {
    TRY(add_first_slice());
    for (const BoundedRoot& root : roots) {
      if (wants(root.file)) TRY(add_file(root.file, sensors_to_read(root)));
    }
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
    std::span<const PickedChannel> tested;
    std::span<const Instant> interruptions;  // Those not yet passed.
    RangePosition last = position_through(beginning_of_time);
    bool in_order = true;
    bool skipping = false;  // Through the section at hand.

    bool is_interrupted_by(Instant instant) const {
      return !interruptions.empty() && interruptions.front() <= instant;
    }
  };

  // What an index says of one sensor in one child, or in one strip of it.
  struct Listed {
    Track* track = nullptr;
    SensorId sensor{};
    std::uint32_t layout = 0;
    std::optional<Strip> strip;
    bool omits_bad = false;
    std::size_t first_bounds = 0;  // It has some for each channel that is tested.
  };
  struct Listing {
    std::vector<std::vector<Listed>> by_child;
    std::vector<ChannelBounds> bounds;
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

  Result<> add_rows_of(const SensorRun& run, Instant after, Instant through) {
    decoded_.clear();
    TRY(codec_.get_range(run, after, through, decoded_));
    add_rows(decoded_, changing_rows(decoded_));
    return {};
  }

  // Only the tested channels are decoded, unless their least or greatest would change a threshold.
  // The run's layout is one of `decoded_`.
  Result<> add_run(const SensorRun& run) {
    Track& track = track_of(run.sensor);
    TRY(codec_.get_columns(run, decoded_.layouts, columns_,
                           {through_, track.tested, false, start_}));
    if (columns_.count == 0) return {};
    const std::size_t first = std::max(columns_.first_own(), columns_.count_through(start_));
    if (first >= columns_.count) return {};
    allowance_ -= std::min(allowance_, columns_.count - first);
    Instant after = start_;
    if (!track.states.all_known()) TRY(add_rows_of(run, start_, after = columns_.stamp(first)));
    const Layout& layout = *columns_.layout;
    const auto bounds_of = [&](std::size_t /*nth*/, std::uint32_t channel) {
      std::size_t offset = 0;
      for (const Field& field : std::span(layout).first(channel)) offset += field.size;
      const auto [type, size] = layout[channel];
      Aggregate values;
      values.add(type, &columns_.values[offset * columns_.count + first * size], size,
                 columns_.count - first);
      return ChannelBounds{values.min, values.max};
    };
    if (would_stand(track, layout.size(), false, columns_.stamp(columns_.count - 1), bounds_of))
      return {};
    return add_rows_of(run, after, through_);
  }

  Result<> add_block(Block& block, const Selection& sensors, Instant end) {
    std::vector<std::uint32_t> layouts;
    for (const Layout& layout : block.contents().layouts)
      layouts.push_back(decoded_.intern(layout));
    const Instant through = std::exchange(through_, end);
    const auto add = [&](SensorRun run, std::size_t /*slice*/) -> Result<> {
      if (run.layout >= layouts.size()) return fail(ErrorCode::damaged, "a run has no layout");
      run.layout = layouts[run.layout];
      return add_run(run);
    };
    TRY(block.scan_stored(block.contents().bands_of(sensors),
                          {block.slice_at(start_), block.slice_at(end) + 1}, sensors, add));
    through_ = through;
    return {};
  }

  bool wants(const FileRef& ref) const {
    return ref.to > start_ && ref.from < through_ && builder_.has_room_for(ref.from);
  }

  // Of a part that ends by `end`, and has so many channels. `bounds_of(nth, channel)` gives those
  // of the nth that is tested.
  template <class BoundsOf>
  bool would_stand(const Track& track, std::size_t channels, bool omits_bad, Instant end,
                   BoundsOf bounds_of) {
    if (track.is_interrupted_by(end)) return false;
    if (totals_.size() < channels) totals_.resize(channels);
    for (std::size_t nth = 0; nth < track.tested.size(); ++nth) {
      const std::uint32_t channel = track.tested[nth].channel;
      if (channel >= channels) return false;
      const auto [min, max] = bounds_of(nth, channel);
      totals_[channel].count = min <= max ? 1 : 0;
      totals_[channel].min = min;
      totals_[channel].max = max;
    }
    return track.states.would_stand(std::span(totals_).first(channels), omits_bad);
  }

  bool would_stand(const Listing& listing, const Listed& own, Instant end) {
    return would_stand(
        *own.track, decoded_.layouts[own.layout].size(), own.omits_bad, end,
        [&](std::size_t nth, std::uint32_t) { return listing.bounds[own.first_bounds + nth]; });
  }

  bool would_stand(const Bounds& bounds, const SensorBounds& own, Instant end) {
    const std::span<const ChannelBounds> channels = bounds.channels_of(own);
    return would_stand(track_of(own.sensor), channels.size(), own.omits_bad, end,
                       [&](std::size_t, std::uint32_t channel) { return channels[channel]; });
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
      TRY(add_block(block, query_.sensors, end));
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
      Block block(file);
      TRY(add_block(block, sensors, through_));
      end_block(ref);
      return {};
    });
  }

  Result<Listing> listing_of(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    Listing listing{std::vector<std::vector<Listed>>(children.size())};
    TRY(for_each_totals(index, sensors, [&](const TotalsView& totals) -> Result<> {
      if (!wants(children[totals.child])) return {};
      Track& track = track_of(totals.sensor);
      listing.by_child[totals.child].push_back({&track, totals.sensor,
                                                decoded_.intern(*totals.layout), totals.strip,
                                                totals.bad > 0U, listing.bounds.size()});
      for (const PickedChannel& pick : track.tested) {
        if (pick.channel < totals.channels.size())
          listing.bounds.push_back(totals.bounds_of(pick.channel));
      }
      return {};
    }));
    return listing;
  }

  Result<> add_index(TreeFile& index, const Selection& sensors) {
    const std::vector<FileRef>& children = index.contents().children;
    const Listing listing = TRY(listing_of(index, sensors));
    StripReader strips(tree_, children);
    for (std::uint32_t child = 0; child < children.size(); ++child) {
      if (!wants(children[child])) continue;
      const std::vector<Listed>& all = listing.by_child[child];
      const auto has_strip = [](const Listed& own) { return own.strip.has_value(); };
      if (children[child].level == 0 && std::ranges::all_of(all, has_strip)) {
        TRY(add_strips(listing, child, strips));
        end_block(children[child]);
        continue;
      }
      Selection deeper(std::in_place);
      for (const Listed& own : all) {
        if (!would_stand(listing, own, children[child].to)) deeper->push_back(own.sensor);
      }
      deeper->erase(std::unique(deeper->begin(), deeper->end()), deeper->end());
      TRY(add_file(children[child], deeper));
    }
    return {};
  }

  // Those of one block: by sensor, and then in order of time.
  Result<> add_strips(const Listing& listing, std::uint32_t child, StripReader& strips) {
    const auto matters = [&](const Listed& own) {
      const TimeSpan stamps = own.strip->stamps;
      return stamps.meets(start_, through_) && !would_stand(listing, own, stamps.greatest);
    };
    for (const Listed& own : listing.by_child[child]) {
      if (matters(own)) strips.expect(child, *own.strip);
    }
    for (const Listed& own : listing.by_child[child]) {
      if (!matters(own)) continue;
      TRY(strips.scan_stored(child, *own.strip, own.sensor, [&](SensorRun& run) {
        run.layout = own.layout;
        return add_run(run);
      }));
    }
    return {};
  }

  Tree& tree_;
  const RangeQuery& query_;
  Instant start_;
  Instant through_;
  PageBuilder builder_;
  std::size_t allowance_;
  std::map<const ChannelRun*, std::vector<PickedChannel>> tested_;
  std::vector<Track> tracks_;  // For each of the query's sensors.
  std::vector<std::uint32_t> rows_;
  Records picked_;
  RunCodec codec_;
  RunColumns columns_;
  Records decoded_;
  std::vector<Aggregate> totals_;  // Only their bounds.
};

Result<SharePage> tree_page(Sources& sources, RangeQuery query,
                            const Interruptions& interruptions) {
  const std::vector<BoundedRoot> roots =
      TRY(bounded_roots(sources, start_of(query), query.to, query.sensors));
  const auto scan = [&](Selection sensors, Tree& tree) {
    RangeQuery part = query;
    part.sensors = std::move(sensors);
    return ChangeScan(tree, part, interruptions).in_tree(roots);
  };
  const std::vector<SharePage> shares = TRY(in_sensor_shares<SharePage>(
      sources, *query.sensors, scan,
      sensors_in_a_share(sources.tree.base(), start_of(query), query.to)));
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
