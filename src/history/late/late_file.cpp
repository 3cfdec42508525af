#include "history/late/late_file.h"

#include "base/check.h"
#include "history/blocks/block_writer.h"

namespace freezeframe::storage {
namespace {

// A tag takes as long to load as several records do.
constexpr std::uint64_t weight_of_a_tag = 16;

// So a file of the usual full weight has at most 32 MB of values, however well they compress.
constexpr std::size_t bytes_per_weight = 128;

// A picture with late records reads one of these besides a block, so it has thinner slices, in
// fewer bands.
HistoryShape late_shape(HistoryShape shape) {
  shape.format = BlockFormat::first;  // No scan reads these.
  shape.slice_records = std::max<std::size_t>(shape.slice_records / 4, 1);
  shape.slice_records_per_sensor = std::max<std::size_t>(shape.slice_records_per_sensor / 2, 1);
  shape.band_bytes *= 16;
  return shape;
}

void put_tags(const LateEntries& entries, Records& records, std::vector<LateDetails::Tag>& tags) {
  std::map<LateDetails::Tag, std::uint32_t> known;
  auto last = known.end();
  for (std::size_t row = 0; row < entries.size(); ++row) {
    const LateDetails::Tag tag{entries.logged[row], entries.reasons[row], records.flags[row]};
    if (last == known.end() || last->first != tag) last = known.try_emplace(tag, tags.size()).first;
    if (last->second == tags.size()) tags.push_back(tag);
    records.flags[row] = last->second;
  }
}

Result<> take_tags(const LateDetails& details, LateEntries& entries) {
  entries.reasons.resize(entries.size());
  entries.logged.resize(entries.size());
  for (std::size_t row = 0; row < entries.size(); ++row) {
    std::uint32_t& flags = entries.records.flags[row];
    if (flags >= details.tags.size()) return fail(ErrorCode::damaged, "a record has no tag");
    const LateDetails::Tag& tag = details.tags[flags];
    entries.reasons[row] = tag.reason;
    entries.logged[row] = tag.logged;
    flags = tag.flags;
  }
  return {};
}

}  // namespace

std::uint64_t weight_of(const LateEntries& entries) {
  return std::max(entries.size(), entries.records.values.size() / bytes_per_weight);
}

Result<LateRef> write_late_file(const Folder& folder, const HistoryShape& shape,
                                const LateEntries& entries) {
  CHECK(!entries.empty(), "a file of the late log has entries");
  LateRef ref{.shown = entries.shows(0)};
  Records records = entries.records;
  // A block cannot hold other instants. Only a broken clock gives one, and the view hides it.
  for (Instant& time : records.stamp) {
    time = nearest_stampable(time);
  }
  LateDetails details;
  put_tags(entries, records, details.tags);
  for (const LateDetails::Tag& tag : details.tags) ref.logged.cover({tag.logged, tag.logged});
  ref.weight = weight_of(entries) + weight_of_a_tag * details.tags.size();

  OutlineBuilder outline;
  outline.add_keys(records);
  for (std::size_t row = 0; ref.shown && row < records.size(); ++row) {
    outline.add_time(records.sensor[row], records.stamp[row]);
  }
  details.outline = outline.finish();

  const TimeSpan times{records.stamp.front(), records.stamp.back()};
  const HistoryShape thin = late_shape(shape);
  Checkpoint checkpoint{.at = times.least - 1ns};
  BlockWriter block(thin, checkpoint);
  block.add_all(times.greatest, records);
  ref.file = TRY(block.save(folder, serialize(details), times));
  ref.file.from = end_of_time;
  ref.file.to = beginning_of_time;
  return ref;
}

Result<std::shared_ptr<const LateDetails>> LateFile::details(bool may_block) {
  std::shared_ptr<const LateDetails> details = cache_.find(ref_.file.name);
  if (details) return details;
  if (!may_block) return would_block();
  TRY(tree_.open(ref_.file, [&](TreeFile& file) -> Result<> {
    const ByteSpan bytes = TRY(Block(file).last_part());
    details = cache_.add(ref_.file.name, TRY(deserialize<LateDetails>(bytes)));
    return {};
  }));
  return details;
}

Result<> LateFile::scan(Instant after, Instant through, const Selection& selection,
                        const Take& take) {
  const std::shared_ptr<const LateDetails> known = TRY(details());
  // An error of the taker's must not be blamed on this file.
  Result<bool> more = true;
  TRY(tree_.open(ref_.file, [&](TreeFile& file) -> Result<> {
    LateEntries entries;
    TRY(Block(file).scan(after, through, selection, [&](const Records& rows) -> Result<bool> {
      if (rows.empty()) return true;
      entries.records = rows;
      TRY(take_tags(*known, entries));
      more = take(entries);
      return more.value_or(false);
    }));
    return {};
  }));
  TRY(std::move(more));
  return {};
}

Result<LateEntries> LateFile::latest(Instant at, const Selection& selection) {
  const std::shared_ptr<const LateDetails> known = TRY(details());
  LateEntries entries;
  TRY(tree_.open(ref_.file, [&](TreeFile& file) -> Result<> {
    entries.records = TRY(Block(file).picture(at, selection));
    return take_tags(*known, entries);
  }));
  return entries;
}

}  // namespace freezeframe::storage
