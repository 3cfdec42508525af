#include "history/block_writer.h"

#include <numeric>

#include "base/check.h"
#include "history/late_part.h"
#include "history/page.h"

namespace freezeframe::storage {
namespace {

// An archive's batches may each span all of its time, and every page then reads them all. Such
// pages are made large, so that there are few: up to about 60 MB of columns and 32 MB of values.
constexpr std::size_t overlap_records_max = 1 << 20;
constexpr std::size_t overlap_values_max = 32 << 20;

constexpr std::size_t small_record_bytes = 64;

std::size_t records_straddling(const std::vector<BatchRef>& batches, Instant instant) {
  std::size_t records = 0;
  for (const BatchRef& batch : batches) {
    if (batch.stamps.meets(instant, instant)) records += batch.saved;
  }
  return records;
}

}  // namespace

BlockWriter::BlockWriter(const HistoryShape& shape, Checkpoint& checkpoint)
    : shape_(shape), checkpoint_(checkpoint) {
  file_.contents.from = checkpoint.at;
}

// A slice repeats the picture before it, so it grows with the number of sensors.
std::size_t BlockWriter::slice_size() const {
  return std::max(shape_.slice_records,
                  shape_.slice_records_per_sensor * checkpoint_.latest.rows().size());
}

// If the picture's records are large, a slice's own must still take about as much room.
std::size_t BlockWriter::saved_slice_size() const {
  const std::size_t carried = checkpoint_.latest.rows().values.size();
  const std::size_t matching = carried > page_values_max ? carried / small_record_bytes : 0;
  return std::max(slice_size(), std::min(matching, overlap_records_max));
}

void BlockWriter::add_all(Instant to, Records sorted) {
  add_slices(std::move(sorted), saved_slice_size());
  if (slices_.empty()) add_slice();
  checkpoint_.at = to;
}

Result<> BlockWriter::add_saved(Instant to, const std::vector<BatchRef>& batches,
                                BatchReader& reader, const Tell& tell) {
  CHECK(to >= checkpoint_.at && slices_.empty(), "a block is one span, from its checkpoint on");
  RangeQuery query{checkpoint_.at, to};
  for (bool more = true; more;) {
    const std::size_t overlap =
        std::min(records_straddling(batches, start_of(query)), overlap_records_max);
    const std::size_t carried = checkpoint_.latest.rows().values.size();
    const std::size_t size = saved_slice_size();
    // A page is at most one slice, which is mostly overhead if it has few records of each sensor.
    const std::size_t values_max =
        overlap > size ? overlap_values_max
                       : std::clamp(shape_.block_bytes / 4, page_values_max, overlap_values_max);
    query.records_max = std::max(size, overlap);
    PageBuilder builder(query, std::max(values_max, carried), std::move(rows_));
    TRY(builder.add_saved(batches, reader));
    RangePage page = builder.finish();
    more = page.cut_short;
    if (more) query.after = position_of(page.records, page.records.size() - 1);
    tell(page.records);
    add_slices(std::move(page.records), size);
    if (more && bytes_ >= 2 * shape_.block_bytes) {
      RARE_PATH("a block ends early");
      query.to = query.after->stamp.instant;
    }
  }
  if (slices_.empty()) add_slice();
  checkpoint_.at = query.to;
  return {};
}

void BlockWriter::add_slices(Records sorted) { add_slices(std::move(sorted), 0); }

void BlockWriter::add_slices(Records sorted, std::size_t size_min) {
  const auto size = [&] { return std::max(slice_size(), size_min); };
  if (sorted.size() <= size()) {
    rows_ = std::move(sorted);
    if (!rows_.empty()) add_slice();
    return;
  }
  rows_ = {.layouts = sorted.layouts};
  for (std::size_t first = 0, last = 0; first < sorted.size(); first = last) {
    last = std::min(first + size(), sorted.size());
    rows_.clear();
    rows_.append(sorted, first, last);
    add_slice();
  }
}

void BlockWriter::add_slice() {
  file_.contents.slice_starts.push_back(slices_.empty() ? checkpoint_.at : rows_.stamp[0]);
  file_.contents.slice_digests.push_back(checkpoint_.digest);

  const std::uint32_t own = rows_.size();
  checkpoint_.digest += digest_of(rows_, beginning_of_time, end_of_time);
  rows_.append(checkpoint_.latest.rows(), 0, checkpoint_.latest.rows().size());
  checkpoint_.latest.offer(rows_, end_of_time);

  // A counting sort by sensor. It is stable, and starts with the carried rows.
  const std::vector<SensorId>& sensors = checkpoint_.latest.rows().sensor;
  std::vector<std::uint32_t> places(rows_.size());
  std::vector<std::uint32_t> ends(sensors.size());
  for (std::size_t row = 0, guess = 0; row < rows_.size(); guess = places[row++] + 1) {
    places[row] = place_of(sensors, rows_.sensor[row], guess);
    ++ends[places[row]];
  }
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<std::uint32_t> order(rows_.size());
  for (std::uint32_t row = own; row < rows_.size(); ++row) order[ends[places[row]]++] = row;
  for (std::uint32_t row = 0; row < own; ++row) order[ends[places[row]]++] = row;

  Slice slice;
  if (!slices_.empty()) slice.runs.reserve(slices_.back().runs.size() * 17 / 16);
  for (std::size_t place = 0, start = 0; place < sensors.size(); start = ends[place++]) {
    put_runs(slice, std::span(order).subspan(start, ends[place] - start), own);
    slice.ends.emplace_back(sensors[place], slice.runs.size());
  }
  bytes_ += slice.runs.size();
  slices_.push_back(std::move(slice));
}

void BlockWriter::put_runs(Slice& slice, std::span<const std::uint32_t> rows, std::size_t own) {
  while (!rows.empty()) {
    const std::uint32_t layout = rows_.layout[rows[0]];
    std::size_t count = 1;
    while (count < std::min(rows.size(), run_records_max) && rows_.layout[rows[count]] == layout) {
      ++count;
    }
    codec_.put(slice.runs, rows_, rows.first(count), layout, rows[0] >= own);
    rows = rows.subspan(count);
  }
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

ByteSpan BlockWriter::Slice::runs_of(SensorId least, SensorId greatest) const {
  const auto sensor = &std::pair<SensorId, std::size_t>::first;
  const auto start_of = [&](auto place) {
    return runs.data() + (place == ends.begin() ? 0 : std::prev(place)->second);
  };
  return {start_of(std::ranges::lower_bound(ends, least, {}, sensor)),
          start_of(std::ranges::upper_bound(ends, greatest, {}, sensor))};
}

void BlockWriter::put_bands() {
  const std::vector<SensorId>& sensors = checkpoint_.latest.rows().sensor;
  std::vector<std::size_t> sizes(sensors.size());
  for (const Slice& slice : slices_) {
    std::size_t place = 0;
    std::size_t start = 0;
    for (const auto& [sensor, end] : slice.ends) {
      place = place_of(sensors, sensor, place);
      sizes[place++] += end - std::exchange(start, end);
    }
  }
  for (std::size_t first = 0, last = 0; first < sensors.size(); first = last) {
    std::size_t size = sizes[last++];
    while (last < sensors.size() && size + sizes[last] <= shape_.band_bytes) size += sizes[last++];
    file_.contents.bands.push_back(sensors[first]);
    for (const Slice& slice : slices_) {
      const ByteSpan tile = slice.runs_of(sensors[first], sensors[last - 1]);
      file_.bytes().insert(file_.bytes().end(), tile.begin(), tile.end());
      file_.end_part();
    }
  }
}

Result<FileRef> BlockWriter::save(const Folder& folder) {
  Bytes late;
  put_late_part(late, rejected_, reasons_);
  return save(folder, late, rejected_span_);
}

Result<FileRef> BlockWriter::save(const Folder& folder, ByteSpan last_part, TimeSpan rejected) {
  file_.contents.to = checkpoint_.at;
  file_.contents.layouts = rows_.layouts;
  file_.bytes().reserve(bytes_ + bytes_ / 32 + 4096);
  put_bands();
  slices_.clear();
  file_.bytes().insert(file_.bytes().end(), last_part.begin(), last_part.end());
  file_.end_part();
  return file_.save(folder, 0, rejected);
}

}  // namespace freezeframe::storage
