#include "history/blocks/block_writer.h"

#include "base/check.h"
#include "history/blocks/prefetch.h"
#include "history/late/late_part.h"

namespace freezeframe::storage {
namespace {

// An archive's batches may each span all of its time, and every pass then reads them all. So a pass
// takes at least this much, and holds at most twice as much.
constexpr Amount pass_size{1 << 20, 32 << 20};

constexpr std::size_t small_record_bytes = 64;

// A try at cutting a slice looks at every sensor.
constexpr std::size_t tries_per_slice = 16;

// A run of 512 sampled values takes a third less for each than one of 64.
std::size_t run_length_for(const HistoryShape& shape, const Records& picture) {
  constexpr std::size_t longer_for_counts = 8;
  const std::size_t longer_for_others = shape.format == BlockFormat::first ? 1 : 2;
  std::size_t sum = 0;
  for (const std::uint32_t layout : picture.layout)
    sum += std::ranges::any_of(picture.layouts[layout], is_counts, &Field::type)
               ? longer_for_counts
               : longer_for_others;
  return shape.slice_records_per_sensor * sum / std::max<std::size_t>(picture.size(), 1);
}

}  // namespace

BlockWriter::BlockWriter(const HistoryShape& shape, Checkpoint& checkpoint)
    : shape_(shape),
      checkpoint_(checkpoint),
      run_length_(run_length_for(shape, checkpoint.latest.rows())),
      slicer_(checkpoint.latest.rows()) {
  file_.contents.version = raw(shape.format);
  file_.contents.from = checkpoint.at;
}

// A slice repeats the picture before it, so it grows with the number of sensors. If the picture's
// records are large, a slice's own must still take about as much room.
Amount BlockWriter::slice_size() const {
  const Amount carried = slicer_.in_picture();
  const std::size_t matching =
      carried.bytes > page_values_max ? carried.bytes / small_record_bytes : 0;
  return {std::max({shape_.slice_records, run_length_ * carried.records,
                    std::min(matching, pass_size.records)}),
          std::max(std::clamp(shape_.block_bytes / 4, page_values_max, pass_size.bytes),
                   carried.bytes)};
}

void BlockWriter::add_all(Instant to, const Records& records) {
  to_ = to;
  slicer_.add(records);
  finish();
}

Result<> BlockWriter::add_saved(Instant to, const std::vector<BatchRef>& batches,
                                BatchReader& reader) {
  CHECK(to >= checkpoint_.at && slices_.empty(), "a block is one span, from its checkpoint on");
  to_ = to;
  std::vector<const BatchRef*> by_least_stamp;
  by_least_stamp.reserve(batches.size());
  for (const BatchRef& batch : batches) by_least_stamp.push_back(&batch);
  std::ranges::stable_sort(by_least_stamp, {},
                           [](const auto* batch) { return batch->stamps.least; });
  for (Instant reached = checkpoint_.at; reached < to_;) {
    reached = TRY(add_pass(reached, by_least_stamp, reader));
    add_full_slices(reached);
  }
  finish();
  return {};
}

// Adds as many of the records after that instant as fit in memory. Returns how far it got.
Result<Instant> BlockWriter::add_pass(Instant after, const std::vector<const BatchRef*>& batches,
                                      BatchReader& reader) {
  Instant through = to_;
  Amount when_tried;
  Amount when_trimmed;
  for (const BatchRef* batch : batches) {
    if (!batch->stamps.meets(after, through)) continue;
    Amount slice = slice_size();
    const Amount try_every{slice.records / tries_per_slice, slice.bytes / tries_per_slice};
    if (slicer_.waiting().reaches(slice) && slicer_.waiting().reaches(when_tried + try_every)) {
      add_full_slices(std::max(after, batch->stamps.least - 1ns));
      when_tried = slicer_.waiting();
      if (to_ < batch->stamps.least) break;
      slice = slice_size();
    }
    TRY(slicer_.add(*batch, reader, after, through));

    // More than this is kept only if it has one stamp.
    const Amount kept{std::max({pass_size.records, slice.records, when_trimmed.records}),
                      std::max({pass_size.bytes, slice.bytes, when_trimmed.bytes})};
    if (!slicer_.waiting().reaches(kept + kept)) continue;
    through = std::max(after + 1ns, slicer_.cut(kept, through).stamps.greatest);
    slicer_.drop_after(through);
    when_tried = when_trimmed = slicer_.waiting();
  }
  return std::min(through, to_);
}

// Every record up to that instant has been added.
void BlockWriter::add_full_slices(Instant through) {
  for (Amount size = slice_size(); slicer_.waiting().reaches(size); size = slice_size()) {
    const Slicer::Cut cut = slicer_.cut(size, through);
    if (!cut.amount.reaches(size)) return;
    add_slice(cut);
    if (bytes_ >= 2 * shape_.block_bytes && cut.stamps.greatest < to_) {
      RARE_PATH("a block ends early");
      to_ = cut.stamps.greatest;
      slicer_.drop_after(to_);
    }
  }
}

void BlockWriter::finish() {
  while (slices_.empty() || slicer_.waiting().records > 0)
    add_slice(slicer_.cut(slice_size(), end_of_time));
  checkpoint_.at = to_;
  checkpoint_.latest = Latest(slicer_.picture());
}

// In order of first use in the block, which no batching can change.
std::uint32_t BlockWriter::index_of(const Layout& layout) {
  std::vector<Layout>& layouts = file_.contents.layouts;
  const std::size_t index = std::ranges::find(layouts, layout) - layouts.begin();
  if (index == layouts.size()) layouts.push_back(layout);
  return index;
}

void BlockWriter::add_slice(const Slicer::Cut& cut) {
  file_.contents.slice_starts.push_back(slices_.empty() ? checkpoint_.at : cut.stamps.least);
  file_.contents.slice_digests.push_back(checkpoint_.digest);
  // The usual runs of a crowded group must stay cheap, to write and for a picture.
  trial_.set_longer(shape_.format == BlockFormat::second &&
                    2 * shape_.slice_records_per_sensor * cut.ends.size() > shape_.slice_records);
  Slice slice;
  slice.runs.reserve(slices_.empty() ? cut.amount.bytes : slices_.back().runs.size() * 17 / 16);
  slice.ends.reserve(cut.ends.size());
  sensors_.resize(cut.ends.size());
  const Layout* layout = nullptr;
  std::uint32_t layout_index = 0;
  std::size_t last_size = 0;
  checkpoint_.digest += slicer_.take(cut, [&](const RunColumns& run, std::size_t number) {
    if (std::exchange(layout, run.layout) != run.layout) layout_index = index_of(*layout);
    SensorState& state = sensors_[number];
    const std::size_t start = slice.runs.size();
    // These have left the cache, and can come while the run is packed.
    state.tally.prefetch_channels();
    if (number + 1 < sensors_.size()) sensors_[number + 1].tally.prefetch_strip();
    if (number + 2 < sensors_.size()) prefetch_bytes(&sensors_[number + 2], sizeof(SensorState));
    prefetch_bytes(slice.runs.data() + start, std::min(last_size, slice.runs.capacity() - start));
    codec_.put(slice.runs, run, layout_index, trial_, shape_.format);
    slice.ends.emplace_back(run.sensor, slice.runs.size());
    state.sensor = run.sensor;
    last_size = slice.runs.size() - start;
    state.size += last_size;
    state.tally.add(run, slices_.size(), last_size, shape_.slice_records);
  });
  bytes_ += slice.runs.size();
  slices_.push_back(std::move(slice));
  if (run_length_ == 0) run_length_ = run_length_for(shape_, slicer_.picture());
}

Result<> BlockWriter::add_rejected(const std::vector<BatchRef>& batches, BatchReader& reader) {
  for (const BatchRef& batch : batches) {
    const BatchContent& content = *TRY(reader.read(batch));
    rejected_.append(content.rejected, 0, content.rejected.size());
    reasons_.insert(reasons_.end(), content.reasons.begin(), content.reasons.end());
    rejected_span_.cover(batch.rejected);
  }
  return {};
}

ByteSpan BlockWriter::Slice::runs_through(SensorId sensor) {
  const auto end = [this] { return runs.data() + (given == 0 ? 0 : ends[given - 1].second); };
  const std::uint8_t* start = end();
  while (given < ends.size() && ends[given].first <= sensor) ++given;
  // The next band's tile is likely to be as long.
  prefetch_bytes(end(), std::min(end() - start, runs.data() + runs.size() - end()));
  return {start, end()};
}

void BlockWriter::put_band(std::span<SensorState> sensors) {
  file_.contents.bands.push_back(sensors.front().sensor);
  const std::uint64_t offset = file_.size();
  for (Slice& slice : slices_) {
    const ByteSpan tile = slice.runs_through(sensors.back().sensor);
    file_.bytes().insert(file_.bytes().end(), tile.begin(), tile.end());
    file_.end_part();
  }
  const std::vector<ByteSpan> tiles = file_.last_parts(slices_.size());
  std::vector<SensorTotals> all;
  for (SensorState& state : sensors) state.tally.finish({tiles, offset}, all);
  for (const SensorTotals& totals : all) bounds_.add(totals);
  totals_.add_band(all);
}

Result<FileRef> BlockWriter::save(const Folder& folder) {
  Bytes late;
  put_late_part(late, rejected_, reasons_);
  return save(folder, late, rejected_span_);
}

Result<FileRef> BlockWriter::save(const Folder& folder, ByteSpan last_part, TimeSpan rejected) {
  file_.contents.to = checkpoint_.at;
  std::erase_if(sensors_, [](const SensorState& state) { return state.size == 0; });
  std::ranges::sort(sensors_, {}, &SensorState::sensor);
  for (auto first = sensors_.begin(), last = first; first != sensors_.end(); first = last) {
    std::size_t size = last++->size;
    while (last != sensors_.end() && size + last->size <= shape_.band_bytes) size += last++->size;
    put_band({first, last});
    TRY(file_.write_some(folder));
  }
  slices_.clear();
  file_.bytes().insert(file_.bytes().end(), last_part.begin(), last_part.end());
  file_.end_part();
  return file_.save(folder, 0, rejected);
}

}  // namespace freezeframe::storage
