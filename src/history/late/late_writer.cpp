#include "history/late/late_writer.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "base/check.h"
#include "history/late/late_index.h"
#include "history/reading/page.h"
#include "wire/amendment_keys.h"

namespace freezeframe::storage {
namespace {

// Whatever their number, a file's entries must fit in memory a few times over.
constexpr std::size_t file_values_max = 32 << 20;

// So that the log, which waits meanwhile, is soon rewritten again.
constexpr std::size_t blocks_at_once = 16;
constexpr std::size_t indexes_at_once = 16;

// Of each kind. Their sizes double from one to the next, and new entries may be merged with them.
constexpr std::size_t newest_files_unindexed = 8;

// Every entry of the file that could have expired by now is gone if this has not changed since the
// file was written. Zero while all of them must stay.
std::uint64_t sieve_for(const LateRef& file, const Base& base) {
  if (file.logged.greatest > base.horizon) return 0;
  const Instant kept_for =
      file.shown ? file.times().greatest
                 : std::min(file.times().greatest, file.logged.greatest + hidden_lead_max);
  const Instant last = std::max(file.logged.greatest, kept_for + 1ns);
  return checksum(serialize(common(base.kept, {{beginning_of_time, last}}))) | 1;
}

bool is_due(const LateRef& file, const Base& base) { return sieve_for(file, base) != file.sieve; }

// Entries that are kept for a picture, taken from the latest back.
class StandIns {
 public:
  void add(Instant stamp, Instant revision) {
    if (revision < first_revision()) steps_.push_back({stamp, revision});
  }

  // The first revision that has one which is stamped after that instant.
  Instant first_revision(Instant after = Instant::min()) const {
    const auto end = std::ranges::partition_point(
        steps_, [after](const Step& step) { return step.stamp > after; });
    return end == steps_.begin() ? end_of_time : end[-1].revision;
  }

 private:
  struct Step {
    Instant stamp;
    Instant revision;
  };
  std::vector<Step> steps_;  // Both fall.
};

// Where any row that has given way to this record is stamped, within `tolerance_max`.
Instant place_of_rows_for(const Records& records, std::size_t row) {
  const Instant time(records.time[row].time_since_epoch());
  const Instant stamp = records.stamp[row];
  const Duration reach = same_report_corrected_within + tolerance_max;
  return time > stamp - reach && time < stamp + reach ? time : stamp;
}

}  // namespace

Result<> LateWriter::add(std::vector<BatchRef> batches) {
  std::ranges::sort(batches, {}, [](const BatchRef& batch) {
    return std::tuple(batch.reach, batch.stream, batch.number);
  });
  BatchReader reader;
  LateEntries entries;
  for (const BatchRef& batch : batches) {
    const auto view = TRY(reader.view(batch));
    const BatchContent& content = view->rest();
    entries.append(content.rejected, content.reasons, batch.reach);
    if (entries.size() >= 2 * shape_.late_file_weight ||
        entries.records.values.size() >= file_values_max) {
      TRY(add_new(std::exchange(entries, {})));
    }
  }
  return add_new(std::move(entries));
}

Result<> LateWriter::add(const LateRef& file) {
  LateEntries entries;
  TRY(LateFile(sources_.tree, file, sources_.caches->late)
          .scan(beginning_of_time, end_of_time, {}, [&](const LateEntries& some) {
            entries.append(some);
            return true;
          }));
  entries.keep_where([&](std::size_t row) { return entries.logged[row] <= next_.late.through; });
  return add_new(std::move(entries));
}

Result<> LateWriter::add_from_blocks() {
  RARE_PATH("late: entries move out of the blocks");
  const auto wanted = [this](const FileRef& ref) {
    return ref.to > next_.late.through && ref.rejected != TimeSpan();
  };
  Instant through = next_.at();
  for (std::size_t blocks = 0; blocks < blocks_at_once; ++blocks) {
    LateEntries entries;
    const bool passed_all =
        TRY(sources_.tree.walk(wanted, [&](const FileRef& ref, Block& block) -> Result<bool> {
          TRY(block.late(entries.records, entries.reasons));
          through = ref.to;
          return false;
        }));
    if (passed_all) {
      next_.late.through = next_.at();
      break;
    }
    entries.logged.assign(entries.size(), through);
    TRY(add_new(std::move(entries)));
    next_.late.through = through;
  }
  return {};
}

Result<> LateWriter::add_new(LateEntries entries) {
  if (entries.empty()) return {};
  TRY(drop_repeats(entries));
  const std::vector<std::uint32_t> hidden =
      entries.rows_where([&](std::size_t row) { return !entries.shows(row); });
  if (!hidden.empty()) TRY(store(entries.only(hidden), false));
  entries.keep_where([&](std::size_t row) { return entries.shows(row); });
  return entries.empty() ? Result<>() : store(std::move(entries), true);
}

// Gives the entries of those sensors that may have one of the keys.
Result<> LateWriter::scan_for(const KeySet& keys, std::span<const LateRef> files,
                              const LateFile::Take& take) {
  for (const LateRef& ref : files) {
    // Its entries would have expired, and a repeat of one of those is always taken.
    if (ref.logged.greatest <= next_.horizon && is_left_alone(ref)) continue;
    LateFile file(sources_.tree, ref, sources_.caches->late);
    const Selection sensors = TRY(file.details())->outline.sensors_with(keys);
    if (sensors->empty()) continue;
    TRY(ref.is_index() ? scan_for(keys, TRY(children_of(sources_.tree, ref)), take)
                       : file.scan(beginning_of_time, end_of_time, sensors, take));
  }
  return {};
}

Result<> LateWriter::drop_repeats(LateEntries& entries) {
  const KeySet keys = KeySet::of(entries.records);
  std::vector<bool> seen(keys.size());
  std::set<std::tuple<std::size_t, Instant, Instant>> conflicts;
  const auto note = [&](const LateEntries& stored) {
    keys.match(stored.records, [&](std::size_t row, std::size_t place) {
      if (stored.stands_for_its_key(row)) {
        seen[place] = true;
      } else if (overlaps_) {
        conflicts.emplace(place, stored.logged[row], stored.records.stamp[row]);
      }
    });
    return true;
  };
  TRY(scan_for(keys, next_.late.files, note));
  entries.keep_where([&](std::size_t row) {
    const std::size_t place = *keys.place_of(position_of(entries.records, row).key);
    if (!entries.stands_for_its_key(row)) {
      const Instant time = nearest_stampable(entries.records.stamp[row]);
      return !conflicts.contains({place, entries.logged[row], time});
    }
    const bool is_repeat = seen[place];
    seen[place] = true;
    if (is_repeat) RARE_PATH("late: a repeat is dropped");
    return !is_repeat;
  });
  return {};
}

Result<> LateWriter::take_file(std::size_t place, LateEntries& into) {
  const LateRef ref = next_.late.files[place];
  TRY(LateFile(sources_.tree, ref, sources_.caches->late)
          .scan(beginning_of_time, end_of_time, {}, [&](const LateEntries& entries) {
            into.append(entries);
            return true;
          }));
  next_.late.files.erase(next_.late.files.begin() + static_cast<std::ptrdiff_t>(place));
  dropped_.push_back(ref.file);
  return {};
}

// A trickle would make a tiny file at each step. So the newest files are taken in while they are no
// more than twice as large, and each entry is rewritten only a few times. What has outlived its
// logging stamp is there for a hold, and is kept apart.
Result<> LateWriter::store(LateEntries entries, bool shown) {
  const bool old = std::ranges::max(entries.logged) <= next_.horizon;
  std::uint64_t weight = weight_of(entries);
  for (std::size_t place = next_.late.files.size(); place-- > 0;) {
    const LateRef& file = next_.late.files[place];
    if (file.shown != shown || file.carried || (file.sieve != 0) != old || is_left_alone(file))
      continue;
    const bool small = !file.is_index() && file.file.size < file_values_max / 4 &&
                       (old ? file.weight <= shape_.late_file_weight / 16
                            : file.weight <= 2 * weight + shape_.late_file_weight / 64 &&
                                  file.weight + weight <= shape_.late_file_weight);
    if (!small && !old) break;
    if (!small) continue;
    weight += file.weight;
    TRY(take_file(place, entries));
    weight = std::max(weight, weight_of(entries));  // 0.2.0 weighed its files by number alone.
  }
  sort_and_thin(entries);
  return write(entries, false);
}

// They are always merged, since each puts an end to the one that was carried before it.
Result<> LateWriter::store_carried() {
  if (carried_.empty()) return {};
  LateEntries entries = std::exchange(carried_, {});
  for (std::size_t place = next_.late.files.size(); place-- > 0;) {
    const LateRef& file = next_.late.files[place];
    if (file.carried && !is_left_alone(file)) TRY(take_file(place, entries));
  }
  sort_and_thin(entries);
  TRY(write(entries, false));  // Those that a new hold needs.
  return write(std::exchange(carried_, {}), true);
}

Result<> LateWriter::write(const LateEntries& sorted, bool carried) {
  if (sorted.empty()) return {};
  LateRef ref = TRY(write_late_file(sources_.tree.folder(), shape_, sorted));
  ref.sieve = sieve_for(ref, next_);
  ref.carried = carried;
  const auto details = TRY(LateFile(sources_.tree, ref, sources_.caches->late).details());
  for (const Outline::Times& times : details->outline.times) cover(next_.late.times, times);
  next_.late.files.push_back(ref);
  return {};
}

// A picture in a kept span may show an entry from before the span, at a revision from the span's
// start on. So such an entry stays unless a later one of its sensor is in every revision that it
// is. An amendment may give way, so it stands in only for other amendments, and only for those that
// its rival would be after too. A record also stays for as long as a row that it may have
// displaced.
void LateWriter::sort_and_thin(LateEntries& entries) {
  if (const auto order = range_order(entries.records); !std::ranges::is_sorted(order)) {
    entries = entries.only(order);
  }
  if (std::ranges::min(entries.logged) > next_.horizon) return;
  std::vector<std::uint32_t> kept;
  std::vector<std::uint32_t> carried;
  std::vector<std::uint32_t> expired;
  struct Later {
    StandIns own;
    StandIns rows;
    StandIns wide_rows;  // Those whose rivals can only be before the span.
  };
  boost::unordered_flat_map<std::pair<SensorId, const Hold*>, Later> later_entries;
  const auto fate_of = [&](std::size_t row) -> std::vector<std::uint32_t>& {
    const Instant time = entries.records.stamp[row];
    if (next_.keeps_entry(entries.logged[row], time, entries.shows(row))) return kept;
    if (!entries.shows(row)) return expired;
    const Instant rows_at = place_of_rows_for(entries.records, row);
    const auto next_span = std::ranges::lower_bound(next_.kept, time, {}, &Hold::from);
    // An amendment at the end of a hold may have given way to it.
    if (next_span != next_.kept.begin() &&
        next_span[-1].to >= std::min(time, rows_at) - tolerance_max)
      return kept;
    const Hold& span = *next_span;
    const Instant revision = std::max(entries.logged[row], span.from);
    const Key key = position_of(entries.records, row).key;
    Later& later = later_entries[{key.sensor, &span}];
    if (gives_way(key)) {
      const Instant reach = time + same_report_corrected_within;
      if (revision >= std::min({later.own.first_revision(), later.rows.first_revision(),
                                later.wide_rows.first_revision(reach)}))
        return expired;
      if (!gives_way_widely(key)) {
        later.rows.add(time, revision);
      } else if (reach <= span.from) {
        later.wide_rows.add(time, revision);
      }
    } else {
      const Instant needed_through = rows_at > time ? rows_at + tolerance_max : Instant::min();
      if (revision >= later.own.first_revision(needed_through)) return expired;
      later.own.add(time, revision);
    }
    return &span == &next_.kept.back() ? carried : kept;
  };
  for (auto row = static_cast<std::uint32_t>(entries.size()); row-- > 0;) {
    fate_of(row).push_back(row);
  }
  if (!expired.empty()) on_expired_(entries.only(expired));
  std::ranges::reverse(carried);
  carried_.append(entries, carried);
  std::ranges::reverse(kept);
  if (kept.size() < entries.size()) entries = entries.only(kept);
}

Result<> LateWriter::open_indexes_past_horizon() {
  std::vector<LateRef>& files = next_.late.files;
  for (auto file = files.begin(); file != files.end();) {
    if (!file->is_index() || file->logged.least > next_.horizon || is_left_alone(*file)) {
      ++file;
      continue;
    }
    RARE_PATH("late: an index gives way to its children");
    std::vector<LateRef> children = TRY(children_of(sources_.tree, *file));
    std::ranges::transform(children, children.begin(), as_a_root);
    dropped_.push_back(file->file);
    file = files.insert(files.erase(file), children.begin(), children.end());
  }
  return {};
}

// The first full set of one level that follow each other, among the files of that kind.
std::vector<std::size_t> LateWriter::places_to_index(bool shown) const {
  const std::vector<LateRef>& files = next_.late.files;
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < files.size(); ++place) {
    const LateRef& file = files[place];
    if (file.shown == shown && file.logged.least > next_.horizon && file.sieve == 0 &&
        !file.carried && !is_left_alone(file))
      places.push_back(place);
  }
  places.resize(places.size() - std::min(places.size(), newest_files_unindexed));
  std::vector<std::size_t> alike;
  for (const std::size_t place : places) {
    if (!alike.empty() && files[alike[0]].file.level != files[place].file.level) alike.clear();
    alike.push_back(place);
    if (alike.size() == shape_.fanout) return alike;
  }
  return {};
}

Result<> LateWriter::index() {
  std::vector<LateRef>& files = next_.late.files;
  for (std::size_t written = 0; written < indexes_at_once; ++written) {
    std::vector<std::size_t> places = places_to_index(true);
    if (places.empty()) places = places_to_index(false);
    if (places.empty()) break;
    RARE_PATH("late: files are put under an index");
    std::vector<LateRef> children;
    children.reserve(places.size());
    for (const std::size_t place : places) children.push_back(files[place]);
    files[places[0]] = TRY(write_late_index(sources_.tree, sources_.caches->late, children));
    for (; places.size() > 1; places.pop_back())
      files.erase(files.begin() + static_cast<std::ptrdiff_t>(places.back()));
    // Otherwise the cache would fill with what no rewriting needs any more.
    sources_.caches->late.keep_only([&](FileName name) {
      return std::ranges::none_of(children,
                                  [=](const LateRef& child) { return child.file.name == name; });
    });
  }
  return {};
}

Result<> LateWriter::sift() {
  TRY(open_indexes_past_horizon());
  std::vector<LateRef>& files = next_.late.files;
  for (;;) {
    const auto due = std::ranges::find_if(
        files, [&](const LateRef& file) { return is_due(file, next_) && !is_left_alone(file); });
    if (due == files.end()) return store_carried();
    RARE_PATH("late: a file is sifted");
    const bool shown = due->shown;
    LateEntries entries;
    TRY(take_file(due - files.begin(), entries));
    TRY(store(std::move(entries), shown));
  }
}

// A file that was written again may have the same bytes, and so the same name.
std::vector<FileRef> LateWriter::dropped() const {
  std::vector<FileRef> files;
  for (const FileRef& ref : dropped_) {
    if (next_.keeps(ref) || std::ranges::count(files, ref.name, &FileRef::name) > 0) continue;
    files.push_back(ref);
  }
  return files;
}

}  // namespace freezeframe::storage
