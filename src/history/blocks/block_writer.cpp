#include "history/blocks/block_writer.h"

#include <bit>

#include "base/check.h"
#include "history/late/late_part.h"

namespace freezeframe::storage {
namespace {

// A slice grows with a large picture only up to this.
constexpr Amount slice_size_max{1 << 20, 32 << 20};

constexpr std::size_t small_record_bytes = 64;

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

Instant roundest_in(Instant least, Instant greatest) {
  const std::int64_t low = least.time_since_epoch().count() - 1;
  const std::int64_t high = greatest.time_since_epoch().count();
  const std::uint64_t step = std::bit_floor(static_cast<std::uint64_t>(low ^ high));
  return Instant(Duration(high & ~static_cast<std::int64_t>(step - 1)));
}

BlockWriter::BlockWriter(const HistoryShape& shape, Checkpoint& checkpoint)
    : shape_(shape),
      checkpoint_(checkpoint),
      slicer_(checkpoint.latest.rows(), shape.block_bytes * 5 / 4) {
  CHECK(checkpoint.digest, "a block starts from a digest");
  file_.contents.version = raw(shape.format);
  file_.contents.from = checkpoint.at;
}

void BlockWriter::add_all(Instant to, const Records& records) {
  slicer_.add(records);
  cut_slices(to);
}

// An archive's batches may each span all of its time, so a block has a limit of its own.
Result<> BlockWriter::add_saved(Instant to, const std::vector<BatchRef>& batches,
                                BatchReader& reader) {
  const Instant after = checkpoint_.at;
  CHECK(to >= after, "a block is one span, from its checkpoint on");
  const Amount limit{shape_.block_bytes / 6 + 1, 3 * shape_.block_bytes};
  std::vector<const BatchRef*> by_least_stamp;
  double weight = 0;
  for (const BatchRef& batch : batches) {
    if (!batch.stamps.meets(after, to)) continue;
    by_least_stamp.push_back(&batch);
    weight += static_cast<double>(batch.weight());
  }
  std::ranges::stable_sort(by_least_stamp, {},
                           [](const auto* batch) { return batch->stamps.least; });
  Amount kept = limit;  // More is kept only if it has one stamp.
  double added = 0;
  for (const BatchRef* batch : by_least_stamp) {
    if (batch->stamps.least > to) break;
    added += static_cast<double>(batch->weight());
    TRY(slicer_.add(*batch, reader, after, to, added / weight));
    if (!slicer_.waiting().reaches(kept + Amount{kept.records / 4, kept.bytes / 4})) continue;
    to = slicer_.cut(limit).stamps.greatest;
    slicer_.drop_after(to);
    kept = {std::max(limit.records, slicer_.waiting().records),
            std::max(limit.bytes, slicer_.waiting().bytes)};
  }
  if (slicer_.waiting().reaches(limit)) {
    RARE_PATH("a block ends early");
    const Amount least{limit.records - limit.records / 3, limit.bytes - limit.bytes / 3};
    to = roundest_in(slicer_.cut(least).stamps.greatest, slicer_.cut(limit).stamps.greatest);
    slicer_.drop_after(to);
  }
  cut_slices(to);
  return {};
}

// A slice repeats the picture before it, so it grows with the number of sensors. If the picture's
// records are large, a slice's own must still take about as much room.
Amount BlockWriter::slice_size(std::size_t run_length) const {
  const Amount carried = slicer_.in_picture();
  const std::size_t matching =
      carried.bytes > page_values_max ? carried.bytes / small_record_bytes : 0;
  return {std::max({shape_.slice_records, run_length * carried.records,
                    std::min(matching, slice_size_max.records)}),
          std::max(std::clamp(shape_.block_bytes / 4, page_values_max, slice_size_max.bytes),
                   carried.bytes)};
}

void BlockWriter::cut_slices(Instant to) {
  std::vector<Instant>& starts = file_.contents.slice_starts;
  records_ = slicer_.waiting().records;
  std::size_t run_length = run_length_for(shape_, checkpoint_.latest.rows());
  while (starts.empty() || slicer_.waiting().records > 0) {
    Slicer::Cut cut = slicer_.cut(slice_size(run_length));
    starts.push_back(starts.empty() ? checkpoint_.at : cut.stamps.least);
    slicer_.take(std::move(cut));
    if (run_length == 0) run_length = run_length_for(shape_, slicer_.picture());
  }
  checkpoint_.at = to;
  checkpoint_.latest = Latest(slicer_.picture());
}

// In order of first use in the block, which no batching can change.
std::uint32_t BlockWriter::index_of(const Layout& layout) {
  std::vector<Layout>& layouts = file_.contents.layouts;
  const std::size_t index = std::ranges::find(layouts, layout) - layouts.begin();
  if (index == layouts.size()) layouts.push_back(layout);
  return index;
}

Result<> BlockWriter::add_rejected(const std::vector<BatchRef>& batches, BatchReader& reader) {
  for (const BatchRef& batch : batches) {
    const auto view = TRY(reader.view(batch));
    const BatchContent& content = view->rest();
    rejected_.append(content.rejected, 0, content.rejected.size());
    reasons_.insert(reasons_.end(), content.reasons.begin(), content.reasons.end());
    rejected_span_.cover(batch.rejected);
  }
  return {};
}

// Each run is hashed, packed and added up while it is in the cache, and goes straight to the file.
Result<> BlockWriter::put_runs(const Folder& folder) {
  const std::size_t slices = file_.contents.slice_starts.size();
  // The usual runs of a crowded group must stay cheap, to write and for a picture.
  trial_.set_longer(shape_.format == BlockFormat::second &&
                    2 * shape_.slice_records_per_sensor * slicer_.sensors() > shape_.slice_records);
  std::vector<DigestSum> digests(slices);
  Band band;
  SensorTally tally;
  const Layout* layout = nullptr;
  std::uint32_t layout_index = 0;
  const auto end_slices_before = [&](std::size_t slice) {
    band.bounds.resize(band.members.size() * slices + slice + 1, band.runs.size());
  };
  const auto put_run = [&](const RunColumns& run, std::size_t slice, ValueRope::Lookahead& next) {
    next.fetch_part();
    if (std::exchange(layout, run.layout) != run.layout) layout_index = index_of(*layout);
    end_slices_before(slice);
    digests[slice] += digest_of(run);
    next.fetch_part();
    const std::size_t start = band.runs.size();
    codec_.put(band.runs, run, layout_index, trial_, shape_.format);
    next.fetch_part();
    tally.add(run, slice, band.runs.size() - start, shape_.slice_records);
  };
  const auto end_sensor = [&](SensorId sensor) {
    end_slices_before(slices);
    band.members.push_back({sensor, std::exchange(tally, {})});
    if (band.runs.size() > shape_.band_bytes) put_band(band, band.members.size() - 1);
    if (band.runs.size() > shape_.band_bytes) put_band(band, 1);
    return file_.write_some(folder);
  };
  TRY(slicer_.give_runs(put_run, end_sensor));
  put_band(band, band.members.size());

  DigestSum& digest = *checkpoint_.digest;
  const std::uint64_t records_before = digest.records;
  for (const DigestSum& of_slice : digests) {
    file_.contents.slice_digests.push_back(digest);
    digest += of_slice;
  }
  CHECK(digest.records - records_before == records_,
        "P4: a block has other records than its batches had");
  return {};
}

// Of its first so many members, which then leave it.
void BlockWriter::put_band(Band& band, std::size_t members) {
  if (members == 0) return;
  const std::size_t slices = file_.contents.slice_starts.size();
  file_.contents.bands.push_back(band.members.front().sensor);
  const std::uint64_t offset = file_.size();
  for (std::size_t slice = 0; slice < slices; ++slice) {
    for (std::size_t at = slice; at < members * slices; at += slices) {
      file_.bytes().insert(file_.bytes().end(), band.runs.data() + band.bounds[at],
                           band.runs.data() + band.bounds[at + 1]);
    }
    file_.end_part();
  }
  const std::vector<ByteSpan> tiles = file_.last_parts(slices);
  std::vector<SensorTotals> all;
  for (Band::Member& member : std::span(band.members).first(members))
    member.tally.finish({tiles, offset}, all);
  for (const SensorTotals& totals : all) bounds_.add(totals);
  totals_.add_band(all);

  const auto drop_first = [](auto& items, std::size_t count) {
    items.erase(items.begin(), items.begin() + static_cast<std::ptrdiff_t>(count));
  };
  const std::size_t size = band.bounds[members * slices];
  drop_first(band.runs, size);
  drop_first(band.bounds, members * slices);
  drop_first(band.members, members);
  for (std::size_t& bound : band.bounds) bound -= size;
}

Result<FileRef> BlockWriter::save(const Folder& folder) {
  Bytes late;
  put_late_part(late, rejected_, reasons_);
  return save(folder, late, rejected_span_);
}

Result<FileRef> BlockWriter::save(const Folder& folder, ByteSpan last_part, TimeSpan rejected) {
  file_.contents.to = checkpoint_.at;
  TRY(put_runs(folder));
  file_.bytes().insert(file_.bytes().end(), last_part.begin(), last_part.end());
  file_.end_part();
  return file_.save(folder, 0, rejected);
}

}  // namespace freezeframe::storage
